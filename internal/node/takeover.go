package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// hasShare reports whether a snapshot should get any of the function's traffic.
func (f *function) hasShare(id snapshot.ID) bool {
	return id == f.snapshot || f.canary != nil && f.canary.Percent > 0 && id == f.canary.snapshot
}

// findPredecessor notes the latest whole image of a revision that has lost its traffic, for as long as the
// node lacks the main one's. It keeps that image whatever the standby limit, and planners send it the new.
func (f *function) findPredecessor(images []depot.ImageStatus) {
	f.predecessor = snapshot.ID{}
	if f.copy == plan.Whole || f.fit.Err != nil || time.Since(f.changedAt) > takeover.Limit {
		return
	}
	for _, id := range f.retired {
		if slices.ContainsFunc(images, func(s depot.ImageStatus) bool { return s.ID == id && s.Whole }) {
			f.predecessor = id
		}
	}
}

func (f *function) outdated() bool { return f.predecessor != snapshot.ID{} }

// noteArrival records why the main image is on its way. One that only succeeds an idle image is no use of the function.
func (l *loop) noteArrival(f *function, forDemand bool) {
	if !f.outdated() || f.use.Recent(l.now()) {
		f.use.Arriving(l.now(), forDemand)
	}
}

// endOverdue stops// endOverdue stops the revisions that were withdrawn too long ago, even with no successor
// here. The node then forwards the function's requests, or refuses them.
func (l *loop) endOverdue(f *function) {
	f.takeover.StartTime = f.replicaStartTime()
	for _, id := range f.takeover.Step(l.now(), f.pool.Serves(), f.hasShare) {
		l.withdraw(f, id, fmt.Sprintf("its revision was replaced %v ago", f.takeover.Limit().Round(time.Second)))
	}
}

func (l *loop) withdraw(f *function, id snapshot.ID, why string) {
	f.takeover.Stop(id)
	f.pool.Withdraw(id, why)
	f.pool.Recheck()
	l.Log.Warn("a revision stops before its successor runs here", "function", f.name, "snapshot", id.Short(), "why", why)
	l.wake()
}

// loadSuccessor brings the main revision from the node's own disk for as long as another
// runs in its place. Planners order the image only to nodes that do not store it.
func (l *loop) loadSuccessor(f *function, status depot.ImageStatus) {
	coming := status.Total > 0 && !status.Standby
	if f.copy != plan.Stored || coming || !f.fit.fits() {
		return
	}
	// A canary beside the main revision does not count, or an idle image could never be evicted.
	inItsPlace := func(id snapshot.ID) bool { return !f.hasShare(id) || id != f.snapshot && f.pool.ForksFrom(id) }
	if !slices.ContainsFunc(f.pool.Serves(), inItsPlace) || !f.reload.Due(l.now()) {
		return
	}
	l.noteArrival(f, true)
	l.syncPreferences()
	if err := l.fetchMain(f, source.Feed{}); err != nil {
		l.events.Add(event.Event{Kind: event.Refused, Function: f.name, Snapshot: f.snapshot.String(), Reason: err.Error()})
	}
}

// fetchMain asks the depot for the main revision's image. If only the function's other
// revisions are in the way, they go, and it returns nil: the caller asks again anyway. So it
// does while the node finishes another copy.
func (l *loop) fetchMain(f *function, feed source.Feed) error {
	if _, busy := f.takeover.InHand(); busy {
		return nil
	}
	fetch := l.depot.Fetch
	if f.outdated() {
		fetch = l.depot.FetchSuccessor
	}
	err := fetch(f.record.Snapshot, feed)
	if !errors.Is(err, depot.ErrNoMemory) {
		return err
	}
	held := map[snapshot.ID]int64{}
	for _, status := range l.depot.Images() {
		former := slices.Contains(f.retired, status.ID) || f.canary != nil && status.ID == f.canary.snapshot
		if img := l.depot.Peek(status.ID); former && img != nil && !status.Idle {
			held[status.ID] = image.Footprint(img.Manifest()) + f.pool.PrivateBytes(status.ID)
		}
	}
	end, wait := f.takeover.MakeWay(l.now(), image.Footprint(f.record.Snapshot)-l.depot.Available(), held)
	for _, id := range f.pool.Serves() {
		if end && held[id] > 0 {
			l.withdraw(f, id, "the node has no memory for its image beside the main revision's")
		}
	}
	if wait {
		return nil
	}
	return err
}

// loadCanary brings the second revision from the node's own disk whenever it is wanted
// and is not in memory. It never takes the place of the main revision, which serves alone
// here until there is memory for both.
func (l *loop) loadCanary(f *function, main, status depot.ImageStatus) {
	c := f.canary
	if c.copy != plan.Stored || status.Total > 0 || !f.wantsCanary() || !c.reload.Due(l.now()) {
		return
	}
	if !main.Idle || l.depot.Available() >= image.Footprint(f.record.Snapshot)+image.Footprint(c.Snapshot) {
		_ = l.depot.Fetch(c.Snapshot, source.Feed{})
	}
}
