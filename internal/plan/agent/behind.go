package agent

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A node without etcd follows the catalog through its peers. Where that fails too, while the
// planning's small messages still pass, it would hold all who follow it to old releases.
// So it turns away the nodes that it cannot catch up with, and they go on to the next candidate.
// It still plans for those that know no more than it does, since they lose nothing by that.

// catalogLag compares the node's catalog with those of the nodes that ask it to plan for them.
type catalogLag struct {
	own     plan.CatalogVersion
	reached int64
	offline bool
	awaited int64         // a later revision that another node has named; 0 if none has
	since   time.Duration // when it first did
	namedAt time.Duration // when any later revision last was
}

func (c *catalogLag) observe(seen plan.Observation) {
	if !seen.Offline || seen.Catalog.Epoch != c.own.Epoch || seen.Reached >= c.awaited {
		c.awaited = 0
	}
	c.own, c.reached, c.offline = seen.Catalog, seen.Reached, seen.Offline
}

// admit takes the catalog that another node names, and reports whether to plan for that node.
func (c *catalogLag) admit(now time.Duration, theirs plan.CatalogVersion) bool {
	switch {
	case theirs.Revision == 0 || theirs.Epoch != c.own.Epoch: // it may be ahead too
		return !c.behind(now)
	case !c.offline || theirs.Revision <= c.reached:
		return true
	case c.awaited == 0:
		c.awaited, c.since = theirs.Revision, now
	}
	c.namedAt = now
	return !c.behind(now)
}

// behind reports whether the node has waited too long for a catalog that some node still has.
func (c *catalogLag) behind(now time.Duration) bool {
	return c.awaited > 0 && now > c.since+tuning.CatchUpWait && now <= c.namedAt+tuning.CatchUpWait
}
