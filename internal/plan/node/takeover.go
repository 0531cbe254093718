package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// hasShare reports whether a snapshot should get any of the function's traffic.
func (f *Function) hasShare(id string) bool {
	return id == f.main.Snapshot || f.isCanary(id) && f.record.Percent > 0
}

// findPredecessor notes the latest whole image of a revision that has lost its traffic, for as long as the
// node lacks the main one's. It keeps that image whatever the standby limit, and planners send it the new.
func (f *Function) findPredecessor() {
	f.predecessor = ""
	if f.main.copy == plan.Whole || f.main.fit.Err != nil || f.node.now > f.changedAt+takeover.Limit {
		return
	}
	for _, id := range f.retired {
		if f.node.Depot.Copies(id).Whole {
			f.predecessor = id
		}
	}
}

func (f *Function) outdated() bool { return f.predecessor != "" }

// noteArrival records why the main image is on its way. One that only succeeds an idle image is no use of the function.
func (f *Function) noteArrival(forDemand bool) {
	if now := f.node.now; !f.outdated() || f.use.Recent(now) {
		f.use.Arriving(now, forDemand)
	}
}

// endOverdue stops the revisions that were withdrawn too long ago, even with no successor
// here. The node then forwards the function's requests, or refuses them. A renewal
// withdraws nothing, so the clones that are running go on, as they do if it fails.
func (f *Function) endOverdue() {
	f.takeover.StartTime = f.main.fit.StartTime
	for _, id := range f.takeover.Step(f.node.now, f.pool.Serves(), f.hasShare) {
		if slices.Contains(f.main.Renewed, id) && f.pool.Uses(id).Ready > 0 {
			continue
		}
		f.withdraw(id, fmt.Sprintf("its revision was replaced %v ago", f.takeover.Limit().Round(time.Second)))
	}
}

func (f *Function) withdraw(id, why string) {
	f.takeover.Stop(id)
	f.pool.Withdraw(id, why)
	f.node.Agent.Wake(f.node.now)
}

// loadSuccessor brings the main revision from the node's own disk for as long as another
// runs in its place. Planners order the image only to nodes that do not store it.
func (f *Function) loadSuccessor() {
	coming := f.main.copies.InMemory && !f.main.copies.Standby
	if f.main.copy != plan.Stored || coming || !f.main.fit.Fits() {
		return
	}
	// A canary beside the main revision does not count, or an idle image could never be evicted.
	inItsPlace := func(id string) bool { return !f.hasShare(id) || id != f.main.Snapshot && f.pool.Uses(id).Source }
	if !slices.ContainsFunc(f.pool.Serves(), inItsPlace) || !f.main.reload.Due(f.node.now) {
		return
	}
	f.noteArrival(true)
	f.node.syncPreferences()
	if err := f.fetchMain(source.Feed{}); err != nil {
		f.log(event.Refused, err.Error())
	}
}

// fetchMain asks the depot for the main revision's image. If only the function's other
// revisions are in the way, they go, and it returns nil: the caller asks again anyway. So it
// does while the node finishes another copy.
func (f *Function) fetchMain(feed source.Feed) error {
	if _, busy := f.takeover.InHand(); busy {
		return nil
	}
	depot, why := f.node.Depot, Demand
	if f.outdated() {
		why = Successor
	}
	err := depot.Fetch(f.record.Main, why, feed)
	if !errors.Is(err, ErrNoMemory) {
		return err
	}
	held := f.heldByOtherRevisions()
	end, wait := f.takeover.MakeWay(f.node.now, f.main.ImageBytes-depot.Available(), held)
	for _, id := range f.pool.Serves() {
		if end && held[id] > 0 {
			f.withdraw(id, "the node has no memory for its image beside the main revision's")
		}
	}
	if wait {
		return nil
	}
	return err
}

// heldByOtherRevisions returns the memory that ending each would free.
func (f *Function) heldByOtherRevisions() map[string]int64 {
	others := slices.Clone(f.retired)
	if f.split() {
		others = append(others, f.canary.Snapshot)
	}
	held := map[string]int64{}
	for _, id := range others {
		if c := f.node.Depot.Copies(id); c.InMemory && !c.Idle {
			held[id] = c.Bytes + f.pool.Uses(id).PrivateBytes
		}
	}
	return held
}
