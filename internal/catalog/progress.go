package catalog

import "context"

// FleetRevision says how far View has followed all but the ledger.
func (c *Catalog) FleetRevision() int64 {
	revision, _ := c.cache.revision(&c.cache.fleet)
	return revision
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
