package node

import (
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// canaryDelay is how long a node has had a function's main image before it asks
// for the canary's. In a spike, the links are the main image's until then.
const canaryDelay = 3 * time.Second

// A canary is the second revision of a split, on this node.
type canary struct {
	catalog.Revision
	snapshot snapshot.ID
	holding
	fit fitness
}

// syncRevisions follows a publish, a renewal, a rollback or a change of split.
func (l *loop) syncRevisions(f *function, record catalog.Function) {
	old := f.record
	l.followRelease(f, record)
	f.record = record
	second, split := record.Numbered(record.Canary.Revision)
	renewed := !record.Published.Equal(old.Published) || f.canary != nil && !second.Published.Equal(f.canary.Published)
	if record.Generation == old.Generation && record.Main == old.Main && record.Canary == old.Canary && !renewed {
		if f.canary != nil && split {
			f.canary.Revision = second
		}
		return
	}
	// Whichever of these is still in use is left alone.
	if old.Generation != 0 {
		f.retired = append(f.retired, f.snapshot)
	}
	if f.canary != nil {
		f.retired = append(f.retired, f.canary.snapshot)
	}
	f.snapshot, f.preloaded, f.canary = record.Snapshot.ID(), false, nil
	f.changedAt = time.Now()
	spec := record.Spec
	if split {
		f.canary = &canary{Revision: second, snapshot: second.Snapshot.ID()}
		spec = spec.Alongside(second.Spec)
	}
	f.front.SetSpec(spec)
	l.agent.Wake(l.now())
}

// paceImages holds back the images that arrive beside one that serves.
func (l *loop) paceImages(f *function) {
	if f.copy != plan.Whole && !f.filling {
		status := f.pool.Status()
		heldBack := takeover.HeldBack(time.Since(f.changedAt), status.Ready)
		l.depot.SetUnhurried(f.snapshot, heldBack && status.Serving && !status.Slow && !f.takeover.Urgent(l.now()))
	}
	if id, ok := f.takeover.InHand(); ok {
		l.depot.SetUnhurried(id, false)
	}
	if f.canary != nil {
		l.depot.SetUnhurried(f.canary.snapshot, true)
	}
}

// syncCanary tells the pool whether it can fork the second revision.
func (l *loop) syncCanary(f *function, main depot.ImageStatus, images []depot.ImageStatus, stored []snapshot.ID) {
	if f.copy != plan.Whole || !l.ReserveOnly && !f.use.Recent(l.now()) { // standby is for the main revision alone
		f.wholeAt = time.Time{}
	} else if f.wholeAt.IsZero() {
		f.wholeAt = time.Now()
	}
	c := f.canary
	if c == nil {
		f.pool.SetCanary(nil, 0)
		return
	}
	var from *dispatch.Source
	status := c.holding.update(c.snapshot, images, stored)
	if status.Whole {
		from = memorySource(c.Spec, status)
	}
	l.syncFit(&c.fit, c.Spec, c.Snapshot, c.snapshot)
	f.pool.SetCanary(c.fit.apply(from), c.Percent)
	l.loadCanary(f, main, status)
}

func (f *function) wantsCanary() bool {
	return !f.wholeAt.IsZero() && time.Since(f.wholeAt) > canaryDelay
}

func (c *canary) planned(function string) *plan.Function {
	return &plan.Function{
		Name: plan.CompanionOf(function), Snapshot: c.snapshot.String(), Publishers: c.Stored,
		ImageBytes: image.Footprint(c.Snapshot), WireBytes: c.Snapshot.WireBytes,
	}
}

func (c *canary) local(f *function, live int) plan.Local {
	return plan.CompanionLocal(f.name, c.snapshot.String(), c.copy, c.parents, f.wantsCanary(), live)
}

// fetchCanary carries out an order for a function's companion.
func (l *loop) fetchCanary(order plan.Order) {
	f := l.function(plan.FunctionOf(order.Function))
	if f == nil || f.canary == nil || order.Fetch.Snapshot != f.canary.snapshot.String() || f.canary.copy != plan.None {
		return
	}
	if err := l.depot.FetchSuccessor(f.canary.Snapshot, order.Fetch.Feed); err != nil {
		l.agent.Refuse(l.now(), order.Function, err.Error())
	}
	l.syncImages()
}
