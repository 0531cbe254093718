package site

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/fleet"
)

func TestASurgeIsCopiedForOnlyAsFarAsTheSiteCanGetRights(t *testing.T) {
	surge := demand.Trend{Once: 2000, Twice: 1000}
	for name, c := range map[string]struct {
		other plan.SiteSummary
		want  float64
	}{
		"the other site is idle":            {plan.SiteSummary{Rights: 8, Room: 64}, 16},
		"it surges too":                     {plan.SiteSummary{Rights: 8, Room: 64, Entry: surge}, 8},
		"its instances use some of its own": {plan.SiteSummary{Rights: 8, Live: 5, Room: 64}, 11},
	} {
		in := input("a", plan.Hold{}, map[string]plan.Local{"a0": {Rights: 8}, "b0": {}})
		in.Now = time.Minute
		all := fleet.Input{View: in.View}
		for i, summary := range []plan.SiteSummary{{Rights: 8, Room: 64, Entry: surge}, c.other} {
			summary.Function = "f"
			report := &plan.SiteReport{Nodes: 1, Functions: []plan.SiteSummary{summary}}
			all.Sites = append(all.Sites, &fleet.Site{Name: in.Fleet.Sites()[i], Report: report})
		}
		all.Map = fleet.NewMap(all.Sites)
		p := New(plan.Default{}, nil, nil)
		p.HearPlan(fleet.New(plan.Default{}).Step(all)[0][0])
		in.Nodes[0].Report.Functions[0].Entry = surge
		s := (&step{Planner: p, Input: in}).survey(in.Functions[0])
		if got, why := s.withSpare(1); got != c.want {
			t.Errorf("while %s, images are copied for %v instances, want %v: %s", name, got, c.want, why)
		}
	}
}
