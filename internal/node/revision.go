package node

import (
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// refitEvery is how soon a node notices that packages were installed or upgraded.
const refitEvery = 15 * time.Second

// A revision is one that the node may run. It implements rules.Program. The catalog may no longer list it.
type revision struct {
	catalog.Revision
	loop      *loop
	id        snapshot.ID
	described rules.Revision
	fitness   *fitness
}

// A fitness is what the runtime has said of this node and one snapshot.
type fitness struct {
	runtime.Fit
	known   bool
	asked   <-chan runtime.Fit // nil unless an answer is due
	askedAt time.Time
}

// newRevision keeps what the node knows of the snapshot, if the function already has that.
func (l *loop) newRevision(f *function, listed catalog.Revision) *revision {
	m := listed.Snapshot
	r := &revision{Revision: listed, loop: l, id: m.ID(), fitness: &fitness{}}
	r.described = rules.Revision{
		Snapshot: r.id.String(), StoredOn: listed.Stored, Program: r,
		ImageBytes: image.Footprint(m), WireBytes: m.WireBytes, FileBytes: m.FileBytes(), Chunks: m.Chunks(),
	}
	for _, old := range []*revision{f.main, f.canary} {
		if old != nil && old.id == r.id {
			r.fitness = old.fitness
		}
	}
	return r
}

func revisionOf(r *rules.Revision) *revision { return r.Program.(*revision) }

func (r *revision) HoldsFormerSecret() bool {
	return len(r.loop.catalog.View().RotatedSince(r.Spec)) > 0 || r.holdsDeletedSecret()
}

func (r *revision) holdsDeletedSecret() bool {
	return r.Spec.Holds != nil && len(r.loop.catalog.View().DeletedSince(r.Spec)) > 0
}

func (r *revision) Fit() rules.Fit {
	r.askRuntime()
	fit := rules.Fit{Known: r.fitness.known, Err: r.fitness.Err, OwnBytes: r.fitness.CopyBytes, DirtyBytes: r.Spec.DirtyBudgetBytes}
	fit.CostlyForks = r.fitness.CostlyForks
	if r.fitness.ColdOnly || !r.Spec.ClonedAt(r.loop.clock.Now()) || len(r.loop.catalog.View().Lacking(r.Spec)) > 0 {
		fit.Cold, fit.StartTime, fit.OwnBytes = true, r.Spec.Start.Took, r.Spec.Start.Bytes
	}
	return fit
}

// askRuntime renews the fitness now and then. It never waits for the answer.
func (r *revision) askRuntime() {
	l, fit := r.loop, r.fitness
	if fit.asked == nil && time.Since(fit.askedAt) > refitEvery {
		fit.asked, fit.askedAt = l.runtime.Fit(r.Snapshot), time.Now()
	}
	select {
	case answer := <-fit.asked:
		if answer.Err != nil && (fit.Err == nil || fit.Err.Error() != answer.Err.Error()) {
			l.Log.Warn("this node cannot run the snapshot", "function", r.Spec.Name, "why", answer.Err)
			reason := "unfit, and never chosen: " + answer.Err.Error()
			l.events.Add(event.Event{Kind: event.Refused, Function: r.Spec.Name, Snapshot: r.id.String(), Reason: reason})
		}
		fit.Fit, fit.known, fit.asked = answer, true, nil
	default:
		if !fit.known {
			l.changed(r.Spec.Name) // look again soon
		}
	}
}
