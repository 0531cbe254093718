package site

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/fleet"
)

type oneHold plan.Hold

func (h oneHold) Current(time.Duration, string) plan.Hold { return plan.Hold(h) }

// input describes a fleet in which each node's site is the first letter of its name.
func input(site string, hold plan.Hold, locals map[string]plan.Local) Input {
	siteOf := map[string]string{}
	in := Input{Summarize: true, View: plan.View{Site: site, Functions: []*plan.Function{{Name: "f", Quota: 16}}, Holds: oneHold(hold)}}
	for name, local := range locals {
		if siteOf[name], local.Function = name[:1], "f"; siteOf[name] == site {
			in.Nodes = append(in.Nodes, &Node{Name: name, Report: &plan.Report{Functions: []plan.NodeReport{{Local: local}}}})
		}
	}
	in.Fleet = plan.NewFleet(siteOf)
	return in
}

func summarize(in Input) []plan.SiteSummary {
	return New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil).Step(in).Summaries
}

func TestHoldThatNamesNodesIsNotMetByInstancesElsewhere(t *testing.T) {
	in := input("a", plan.Hold{Instances: 4, Nodes: []string{"a0", "a1"}}, map[string]plan.Local{"a0": {Ready: 4}, "a1": {}})
	if got := summarize(in)[0].Ready; got != 2 {
		t.Errorf("with all four on one of its two nodes, %d count as ready", got)
	}
}

func TestHoldThatNamesNodesLeavesTheFleetsServiceTimeAlone(t *testing.T) {
	serviceUnder := func(hold plan.Hold) time.Duration {
		var all fleet.Input
		for _, name := range []string{"a", "b"} {
			in := input(name, hold, map[string]plan.Local{"a0": {Ready: 1, Service: 30 * time.Millisecond}, "b0": {Ready: 15, Service: 3 * time.Millisecond}})
			all.View, all.Sites = in.View, append(all.Sites, &fleet.Site{Name: name, Report: &plan.SiteReport{Functions: summarize(in)}})
		}
		all.Map = fleet.NewMap(all.Sites)
		return fleet.New(plan.Default{}).Step(all)[0][0].Outlook.Service
	}
	if got, want := serviceUnder(plan.Hold{Instances: 1, Nodes: []string{"a0"}}), serviceUnder(plan.Hold{}); got != want || got == 0 {
		t.Errorf("under a hold that names the slow node, the mean service time is %v and not %v", got, want)
	}
}
