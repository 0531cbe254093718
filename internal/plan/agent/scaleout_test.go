package agent

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestAutomaticScaleOutDoesNotEndOnReportsOlderThanItself(t *testing.T) {
	w := toyFleetOf(t, "2", "a1", toyRoom)
	planner, holder := w.node("a0"), w.node("a1")
	holder.dead = true
	w.ramps["a"] = toyRamp{from: 1000, to: 1000}
	w.run(2 * time.Second)
	planner.local.Copy = plan.Whole // it has an image but no rights, so its scale-out stays open
	w.run(time.Second)
	open := planner.member.decisions.LastOrders()[0].ScaleOut
	if open == nil {
		t.Fatal("no scale-out is open")
	}

	endsOn := func(echo *plan.ScaleOut) (ready bool) {
		local := holder.local
		local.Ready, local.Live = toyRoom, toyRoom
		planner.Receive(w.now, "a1", &plan.Message{Report: &plan.Report{Functions: []plan.NodeReport{{Local: local, ScaleOut: echo}}}})
		w.now = max(w.now, planner.planner.due)
		planner.planner.step(w.now)
		for _, e := range planner.Take().Events {
			ready = ready || e.Kind == event.ScaleOutReady
		}
		return ready
	}
	if endsOn(nil) || endsOn(&plan.ScaleOut{ID: "an earlier one"}) {
		t.Fatal("it ended on a report that may be of any age")
	}
	if !endsOn(open) {
		t.Error("it did not end on a report that was written after it began")
	}
}

func TestOrderThatComesAfterADeleteLeavesNoScaleOutForTheNextFunction(t *testing.T) {
	w := toyFleetOf(t, "2", "a1", toyRoom)
	w.run(2 * time.Second)
	member := w.node("a1")
	late := member.member.decisions.LastOrders()[0]
	late.ScaleOut = &plan.ScaleOut{ID: "from before", Wanted: 1}
	member.SetFunctions(nil)
	member.Forget(w.now, late.Function)

	member.Receive(w.now, "a0", &plan.Message{Orders: &plan.Orders{Functions: []plan.Order{late}}})
	if kept := member.member.decisions.LastOrders(); len(kept) != 1 || kept[0].ScaleOut != nil {
		t.Errorf("it keeps %+v", kept)
	}
}
