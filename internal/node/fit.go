package node

import (
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// refitEvery is how soon a node notices that packages were installed or upgraded.
const refitEvery = 15 * time.Second

// A fitness is what the runtime has said of this node and one snapshot.
type fitness struct {
	runtime.Fit
	snapshot snapshot.ID
	known    bool
	asked    <-chan runtime.Fit // nil unless an answer is due
	askedAt  time.Time
	// cold says that a new instance would be a replica.
	cold bool
}

// apply completes what the node has of a snapshot, or nil, and returns nil if nothing can be started from it.
func (f *fitness) apply(from *dispatch.Source) *dispatch.Source {
	if from == nil || !f.fits() {
		return nil
	}
	from.CopyBytes, from.Concurrency, from.CostlyForks = f.CopyBytes, f.Concurrency, f.CostlyForks
	if f.cold {
		return new(from.AsCold())
	}
	return from
}

func (f *fitness) fits() bool { return f.known && f.Err == nil }

// syncFit never waits: until the first answer the node counts as unfit.
func (l *loop) syncFit(fit *fitness, spec manifest.Function, m snapshot.Manifest, id snapshot.ID) {
	if fit.snapshot != id {
		*fit = fitness{snapshot: id}
	}
	if fit.asked == nil && time.Since(fit.askedAt) > refitEvery {
		fit.asked, fit.askedAt = l.runtime.Fit(m), time.Now()
	}
	select {
	case answer := <-fit.asked:
		if answer.Err != nil && (fit.Err == nil || fit.Err.Error() != answer.Err.Error()) {
			l.Log.Warn("this node cannot run the snapshot", "function", spec.Name, "why", answer.Err)
			l.events.Add(event.Event{Kind: event.Refused, Function: spec.Name, Snapshot: id.String(), Reason: "unfit, and never chosen: " + answer.Err.Error()})
		}
		fit.Fit, fit.known, fit.asked = answer, true, nil
	default:
		if !fit.known {
			l.changed() // look again soon
		}
	}
	fit.cold = fit.ColdOnly || !spec.ClonedAt(l.clock.Now())
}

// setCeilings tells the pools, and the planner through locals.
func (l *loop) setCeilings(locals []plan.Local, freeMemory int64) {
	for i, local := range locals {
		if f := l.function(local.Function); f != nil {
			locals[i].Ceiling, locals[i].Checking = f.ceiling(local.Live, freeMemory), !f.fit.known
			locals[i].MemoryBound, locals[i].InstanceBytes = f.fit.fits() && !l.catalog.CutOff(), f.ownBytes()+f.record.Spec.DirtyBudgetBytes
			if f.fit.known {
				f.knownCeiling.Store(locals[i].Ceiling)
			} else {
				f.knownCeiling.Store(nil)
			}
			if l.drainer.reached(empty) {
				locals[i].Ceiling = new(0)
			}
			f.pool.SetCeiling(locals[i].Ceiling)
			if ceiling := locals[i].Ceiling; l.catalog.CutOff() && (ceiling == nil || *ceiling > local.Rights) {
				locals[i].Ceiling, locals[i].Checking = new(local.Rights), true // a gift would not reach it
			}
		}
	}
}

// ownBytes is the memory that a new instance shares with no other.
func (f *function) ownBytes() int64 {
	if f.fit.cold {
		return f.record.Spec.Start.Bytes
	}
	return f.fit.CopyBytes
}

// ceiling returns the most instances that fitness and memory allow, or nil if
// only the node's room limits them. live instances are already paid for.
func (f *function) ceiling(live int, freeMemory int64) *int {
	ownBytes := f.ownBytes()
	switch {
	case !f.fit.known:
		return &live
	case f.fit.Err != nil:
		return new(0)
	case ownBytes == 0:
		return nil
	}
	if live == 0 && f.copy != plan.Arriving { // the image is absent, or counts as free for being idle
		freeMemory -= image.Footprint(f.record.Snapshot)
	}
	return new(live + int(max(freeMemory, 0)/(ownBytes+f.record.Spec.DirtyBudgetBytes)))
}
