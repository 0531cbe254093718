package node

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/standby"
)

// replacedStaysCached is the longest that a replaced revision stays in the disk cache, as a base for its successor.
const replacedStaysCached = 10 * time.Minute

// A cacheEntry names the function's snapshots that the disk cache may hold, if any.
type cacheEntry struct{ wanted, spare string }

// syncCache notes what the disk holds of the function, and what it may go on holding.
func (f *Function) syncCache() {
	n, copies := f.node, &f.main.copies
	var entry cacheEntry
	f.disk = f.use.DiskHolding(n.now, copies.Stored, copies.Cached, copies.Caching)
	switch {
	case f.disk == standby.Resident:
	case n.Machine.MayCache(f.name, f.main.Snapshot):
		entry.wanted = f.main.Snapshot
	default:
		f.disk = standby.Declines
	}
	lacksSuccessor := f.lastCached != "" && f.disk < standby.Idle && n.now < f.changedAt+replacedStaysCached
	if lacksSuccessor && n.Depot.Copies(f.lastCached).Cached && n.Machine.MayCache(f.name, f.lastCached) {
		entry.spare = f.lastCached
	}
	if f.disk == standby.Idle {
		f.lastCached = f.main.Snapshot
	}
	if entry != f.cache {
		f.cache = entry
		n.stale |= cachedList
	}
}

// obeyCache starts a copy into the disk cache.
func (f *Function) obeyCache(order *plan.Cache) {
	if order == nil || order.Snapshot != f.main.Snapshot || f.disk != standby.Lacks {
		return
	}
	n := f.node
	var displaced []string
	for _, name := range order.Displaces {
		if other := n.deployed(name); other != nil {
			displaced = append(displaced, other.main.Snapshot)
			other.touch()
		}
	}
	if err := n.Depot.Cache(f.record.Main, order.Feed, displaced); err != nil {
		f.DeclineCache(n.now)
	}
	n.sync()
}

// DeclineCache says that a copy into the disk cache has failed, so that planners ask for no other for a while.
func (f *Function) DeclineCache(now time.Duration) {
	f.use.DeclineCache(now)
	f.touch()
}
