package site

import (
	"testing"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/standby"
)

func TestStandbyIsPlannedWithinANodesMemory(t *testing.T) {
	for freeMemory, want := range map[int64]bool{900: false, 1200: true} {
		node := &Node{Name: "a", Heat: heat.Report{Room: 8, FreeRoom: 8, FreeMemory: freeMemory}, Report: &plan.Report{
			StandbyBytes: 2000,
			Functions: []plan.NodeReport{
				{Local: plan.Local{Function: "held", Copy: plan.Whole, Standby: standby.Idle}}, {Local: plan.Local{Function: "lacked"}},
			},
		}}
		st := &step{Planner: New(plan.Default{}, nil, nil), Input: Input{
			Nodes: []*Node{node}, View: plan.View{Site: "s", Fleet: plan.NewFleet(map[string]string{"a": "s"}), Holds: oneHold{}},
		}}
		var surveys []*survey
		for _, name := range []string{"held", "lacked"} {
			surveys = append(surveys, st.survey(&plan.Function{Name: name, Quota: 8, ImageBytes: 600}))
		}
		offered := false
		st.standbySites(surveys)[memory].Improve(func(standby.Copy) bool { offered = true; return true })
		if offered != want {
			t.Errorf("with %d bytes free for images of 600, a second one is offered: %v", freeMemory, offered)
		}
	}
}
