package catalog

import "context"

// FleetRevision is the revision of the last change that View shows, the ledger aside.
func (c *Catalog) FleetRevision() int64 {
	c.cache.mu.Lock()
	defer c.cache.mu.Unlock()
	return c.cache.fleet.changedAt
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
