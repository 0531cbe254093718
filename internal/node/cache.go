package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/standby"
)

// replacedStaysCached is the longest that a replaced revision stays in the disk cache, as a base for its successor.
const replacedStaysCached = 10 * time.Minute

// syncCache notes what the disk holds of each function, and tells the depot what it may go on caching.
func (l *loop) syncCache(stored []snapshot.ID) {
	view, cache := l.catalog.View(), l.depot.Cached()
	var wanted, spare []snapshot.ID
	for _, f := range *l.functions.Load() {
		id := f.snapshot
		f.disk = f.use.DiskHolding(l.now(), slices.Contains(stored, id), slices.Contains(cache.Copies, id), cache.Writing == id)
		switch {
		case f.disk == standby.Resident:
		case mayCache(view, f.record.Spec):
			wanted = append(wanted, id)
		default:
			f.disk = standby.Declines
		}
		if f.disk < standby.Idle && time.Since(f.changedAt) < replacedStaysCached && slices.Contains(cache.Copies, f.lastCached) {
			replaced, kept := f.record.RevisionOf(f.lastCached)
			// What secrets a renewed snapshot held is no longer on record.
			renewed := !kept && f.record.Patch != nil && f.record.Patch.Base == f.lastCached && f.record.Spec.Holds == nil
			if renewed || kept && mayCache(view, replaced.Spec) {
				spare = append(spare, f.lastCached)
			}
		}
		if f.disk == standby.Idle {
			f.lastCached = id
		}
	}
	l.depot.KeepCached(wanted, spare)
}

// mayCache is false for a revision whose memory has a secret that has since been changed or deleted.
func mayCache(view *catalog.View, revision manifest.Function) bool {
	if revision.Holds == nil {
		return true
	}
	for name := range revision.Holds.SetAt {
		if _, set := view.Secrets[name]; !set {
			return false
		}
	}
	return len(view.RotatedSince(revision)) == 0
}

// obeyCache starts a copy into the disk cache.
func (l *loop) obeyCache(f *function, order *plan.Cache) {
	if order == nil || order.Snapshot != f.snapshot.String() || f.disk != standby.Lacks {
		return
	}
	var displaced []snapshot.ID
	for _, name := range order.Displaces {
		if other := l.function(name); other != nil {
			displaced = append(displaced, other.snapshot)
		}
	}
	decline := func() { f.use.DeclineCache(l.now()) }
	if err := l.depot.Cache(f.record.Snapshot, order.Feed, displaced, func() { go l.do(decline) }); err != nil {
		decline()
	}
	l.syncImages()
}
