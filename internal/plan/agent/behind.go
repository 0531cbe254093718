package agent

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A node without etcd follows the catalog through its peers. Where that fails too, while the
// planning's small messages still pass, it would hold all who follow it to old releases.
// So it plans for no other node while it is behind one, and they go on to the next candidate.
// Whoever has the newest catalog is behind nobody, and a node that is behind still plans for itself.

// catalogLag compares the node's catalog with those of the nodes that report to it.
type catalogLag struct {
	own     plan.CatalogVersion
	reached int64
	offline bool
	awaited int64         // a later revision that another node has reported; 0 if none has
	since   time.Duration // when it first did
}

func (c *catalogLag) observe(seen plan.Observation) {
	if !seen.Offline || seen.Catalog.Epoch != c.own.Epoch || seen.Reached >= c.awaited {
		c.awaited = 0
	}
	c.own, c.reached, c.offline = seen.Catalog, seen.Reached, seen.Offline
}

func (c *catalogLag) hear(now time.Duration, theirs plan.CatalogVersion) {
	if c.offline && c.awaited == 0 && theirs.Epoch == c.own.Epoch && theirs.Revision > c.reached {
		c.awaited, c.since = theirs.Revision, now
	}
}

func (c *catalogLag) behind(now time.Duration) bool {
	return c.awaited > 0 && now > c.since+tuning.CatchUpWait
}
