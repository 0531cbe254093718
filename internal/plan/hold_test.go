package plan

import (
	"maps"
	"math"
	"testing"
	"time"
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

func TestHoldThatNamesNodesLeavesTheFleetsServiceTimeAlone(t *testing.T) {
	serviceUnder := func(hold Hold) time.Duration {
		agent := &Agent{policy: DefaultPolicy()}
		fn, l := &Function{Name: "f", Quota: 16}, newLead(agent, 0)
		for name, local := range map[string]Local{"a": {Ready: 1, Service: 30 * time.Millisecond}, "b": {Ready: 15, Service: 3 * time.Millisecond}} {
			s := &survey{
				planner: &planner{Agent: agent}, siteFunction: &siteFunction{}, fn: fn, service: local.Service, timed: true,
				hold: hold, pins: hold.pinned(func(node string) bool { return node == name }),
				members: []*surveyed{{nodeState: &nodeState{name: name}, NodeReport: &NodeReport{Local: local}}},
			}
			l.sites = append(l.sites, &plannerState{site: name, report: &SiteReport{Functions: []SiteSummary{s.summary()}}})
		}
		return l.census(0, fn).outlook.Service
	}
	if got, want := serviceUnder(Hold{Instances: 1, Nodes: []string{"a"}}), serviceUnder(Hold{}); got != want {
		t.Errorf("under a hold that names the slow node, the mean service time is %v and not %v", got, want)
	}
}
