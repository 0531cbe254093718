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
		got := Hold{Instances: instances, Nodes: nodes}.pinned(here)
		if got == nil || !maps.Equal(got, want) {
			t.Errorf("%d instances were dealt as %v, want %v", instances, got, want)
		}
	}
}

func TestHoldThatNamesNodesIsNotMetByInstancesElsewhere(t *testing.T) {
	hold := Hold{Instances: 4, Nodes: []string{"a", "b"}}
	s := &survey{
		planner: &planner{Agent: &Agent{policy: DefaultPolicy()}}, siteFunction: &siteFunction{}, fn: &Function{Quota: 4},
		hold: hold, pins: hold.pinned(func(string) bool { return true }),
	}
	for name, ready := range map[string]int{"a": 4, "b": 0} {
		s.members = append(s.members, &surveyed{nodeState: &nodeState{name: name}, NodeReport: &NodeReport{Local: Local{Ready: ready}}})
	}
	if got := s.summary().Ready; got != 2 {
		t.Errorf("with all four on one of its two nodes, %d count as ready", got)
	}
}
