package node

import (
	"slices"

	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/standby"
)

// standbyBytes is what planners may fill with images.
func (l *loop) standbyBytes() int64 {
	if l.ReserveOnly {
		return 0
	}
	return l.StandbyLimit
}

// syncPreferences tells the depot which images to give up first.
func (l *loop) syncPreferences() {
	now := l.now()
	functions := slices.Clone(*l.functions.Load())
	slices.SortStableFunc(functions, func(a, b *function) int { return standby.Compare(now, &a.use, &b.use) })
	var ranked []depot.Preference
	for _, f := range functions {
		ranked = append(ranked, depot.Preference{ID: f.snapshot, Kept: l.keeps(f)})
		if f.canary != nil {
			ranked = append(ranked, depot.Preference{ID: f.canary.snapshot, Kept: l.ReserveOnly || f.use.Recent(now)})
		}
		for _, id := range f.retired { // they are dropped as soon as nothing needs them
			ranked = append(ranked, depot.Preference{ID: id, Kept: l.ReserveOnly || id == f.predecessor || f.use.Recent(now) && f.copy != plan.Whole})
		}
	}
	l.depot.Prefer(ranked)
}

func (l *loop) keeps(f *function) bool {
	tooLarge := l.tooLarge(f)
	// The depot applies the limit as an image becomes whole, before this loop hears of that.
	return l.ReserveOnly || tooLarge && f.copy != plan.Whole ||
		f.use.Kept(l.now(), f.reserved(), tooLarge)
}

func (l *loop) tooLarge(f *function) bool { return image.Footprint(f.record.Snapshot) > l.StandbyLimit }

// reserved reports whether a schedule or every_site asks for the function's images.
func (f *function) reserved() bool { return f.scheduled.Staged > 0 || f.record.Spec.EverySite }

// preload brings a stored copy into memory, so that a first request does not wait for
// the disk. It tries once, and only within the standby limit unless the image is kept.
func (l *loop) preload(f *function) {
	f.preloaded = true
	if l.tooLarge(f) && !l.ReserveOnly && !f.reserved() && !f.use.Recent(l.now()) {
		return
	}
	f.use.Preloading(l.now())
	l.syncPreferences()
	_ = l.depot.Preload(f.record.Snapshot) // demand can still load it
}

// obeyStandby carries out the standby part of an order.
func (l *loop) obeyStandby(f *function, order plan.Order) {
	f.use.Worth = float64(order.Worth)
	if order.Instances > 0 {
		f.use.Demanded(l.now())
	}
	l.obeyCache(f, order.Cache)
	switch fetch := order.Standby; {
	case order.StopStandby:
		l.depot.CancelStandby(f.snapshot)
		l.depot.StopCaching()
	case fetch != nil && fetch.Snapshot == f.snapshot.String() && !f.filling && f.copy != plan.Arriving && f.copy != plan.Whole:
		l.syncPreferences()
		if err := l.depot.FetchStandby(f.record.Snapshot, fetch.Feed); err != nil {
			f.use.Decline(l.now())
		}
		l.syncImages()
	}
}

// stopStandby leaves the node's link and cores to a copy for demand. One of the same
// image starts again, since the planner's parents for it are better.
func (l *loop) stopStandby() {
	l.depot.StopCaching()
	for _, f := range *l.functions.Load() {
		if f.filling {
			l.depot.CancelStandby(f.snapshot)
		}
	}
}
