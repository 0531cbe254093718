package catalog

import "context"

// FleetRevision is the revision of the last change that View shows, the ledger aside.
func (c *Catalog) FleetRevision() int64 {
	c.cache.mu.Lock()
	defer c.cache.mu.Unlock()
	return c.cache.fleet.changedAt
}

// A Progress says how far View has got, the ledger aside.
type Progress struct {
	Epoch     string
	Changed   int64 // see FleetRevision
	Reached   int64 // View shows every change up to this revision
	Following bool  // etcd itself keeps it up to date
}

// Progress returns how far View has got.
func (c *Catalog) Progress() Progress {
	c.cache.mu.Lock()
	defer c.cache.mu.Unlock()
	return Progress{c.cache.epochs().current(), c.cache.fleet.changedAt, c.cache.fleet.revision, c.following.Load()}
}

// AwaitFleet returns once View has reached another node's FleetRevision.
func (c *Catalog) AwaitFleet(ctx context.Context, revision int64) error {
	for {
		reached, stale := c.cache.revision(&c.cache.fleet)
		if reached >= revision {
			return nil
		}
		select {
		case <-stale:
		case <-ctx.Done():
			return ctx.Err()
		case <-c.Done():
			return c.Err()
		}
	}
}
