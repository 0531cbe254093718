package plan

import (
	"maps"
	"math"
	"testing"
)

func TestHoldIsDealtOverItsNodesInTurn(t *testing.T) {
	nodes := []string{"a", "b", "elsewhere", "a"}
	here := func(node string) bool { return node != "elsewhere" }
	for instances, want := range map[int]map[string]int{
		0: {},
		1: {"a": 1},
		4: {"a": 2, "b": 1},
		6: {"a": 3, "b": 2},
		// A client may ask for any total, and planners deal it out at every step.
		math.MaxInt: {"a": 1<<62 - 1, "b": 1 << 61},
	} {
		got := Hold{Instances: instances, Nodes: nodes}.Pinned(here)
		if got == nil || !maps.Equal(got, want) {
			t.Errorf("%d instances were dealt as %v, want %v", instances, got, want)
		}
	}
}

func TestRequestThatNamesNodesIsNotMetByALaterRequestsCount(t *testing.T) {
	named := Hold{Order: 1, Instances: 1, Nodes: []string{"dead"}}
	for _, later := range []Hold{{Instances: 3}, {Instances: 1, Nodes: []string{"other"}}, named} {
		w := Watch{Hold: named, Quota: 8, Deadline: 1 << 40}
		end, ended := w.Check(1, Outlook{HoldOrder: 2, Placement: later.Placement(), FleetReady: later.Instances, FleetHeld: 8, FleetRoom: 8})
		if !ended || (end.Failure == "") != (later.Order == named.Order) {
			t.Errorf("on the counts for %+v it has ended is %v, as %+v", later, ended, end)
		}
	}
}

func TestRequestThatNamesNodesIsMetUnderItsOrderUnlessARivalWasCounted(t *testing.T) {
	for placement, met := range map[uint32]bool{0: true, Hold{Instances: 3}.Placement(): false} {
		w := Watch{Hold: Hold{Order: 1, Instances: 1, Nodes: []string{"a"}}, Quota: 8, Deadline: 1}
		if end, _ := w.Check(1, Outlook{HoldOrder: 1, Placement: placement, FleetReady: 3, FleetHeld: 8, FleetRoom: 8}); (end.Failure == "") != met {
			t.Errorf("with the placement %d it ended as %+v", placement, end)
		}
	}
}
