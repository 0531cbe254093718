package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/calendar"
)

func TestStatusNamesAFunctionWithNoMinimumThatIsAwaitedAndCannotStart(t *testing.T) {
	view := &catalog.View{
		Members:   []catalog.Member{{Name: "a", Room: 4}, {Name: "b", Room: 4}},
		Functions: map[string]catalog.Function{"shop": {Spec: manifest.Function{Name: "shop", Quota: 1}}},
	}
	for name, c := range map[string]struct {
		state *apiv1.FunctionState
		ready bool
		named bool
	}{
		"buyers wait":                         {&apiv1.FunctionState{Queued: 3}, false, true},
		"a scale request holds instances":     {&apiv1.FunctionState{Held: 2, HoldOrder: 2}, false, true},
		"a hold asks for more than the quota": {&apiv1.FunctionState{Held: 2, HoldOrder: 2}, true, false},
		"a later request has ended a hold":    {&apiv1.FunctionState{HoldOrder: 2}, false, false},
		"buyers wait for another instance":    {&apiv1.FunctionState{Queued: 3}, true, false},
	} {
		failing := &apiv1.FunctionState{LastFailure: "its hook failed"}
		if c.state.HoldOrder > 0 {
			failing.Held, failing.HoldOrder = 1, 1
		}
		fleet := newCensus(view, &apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{
			{Name: "a", Functions: map[string]*apiv1.FunctionState{"shop": failing}},
			{Name: "b", Functions: map[string]*apiv1.FunctionState{"shop": c.state}, Instances: []*apiv1.Instance{{Function: "shop", Ready: c.ready}}},
		}}, time.Time{}, "")
		named := slices.ContainsFunc(fleet.shortfalls(), func(s *apiv1.Shortfall) bool { return !s.Future && strings.Contains(s.Text, "a: its hook failed") })
		if named != c.named {
			t.Errorf("while %s, status says %v", name, fleet.shortfalls())
		}
	}
}

func TestStatusNamesAClaimThatTheLeadFindsUnmet(t *testing.T) {
	view := &catalog.View{
		Members:   []catalog.Member{{Name: "a", Room: 4}},
		Functions: map[string]catalog.Function{"shop": {Spec: manifest.Function{Name: "shop", Quota: 4}}},
	}
	for _, leads := range []bool{false, true} {
		list := newCensus(view, &apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{{
			Name: "a", LeadsPlanners: leads, Functions: map[string]*apiv1.FunctionState{"shop": {Unmet: "is short", UnmetInstances: 1}},
			Instances: slices.Repeat([]*apiv1.Instance{{Function: "other", Ready: true}}, 4),
		}}}, time.Time{}, "").shortfalls()
		if slices.ContainsFunc(list, func(s *apiv1.Shortfall) bool {
			return !s.Future && strings.Contains(s.Text, "shop is short: other functions")
		}) != leads {
			t.Errorf("where that node leads is %v, status says %v", leads, list)
		}
	}
}

func TestWindowIsNotWarnedOfRoomThatDemandWillGiveUp(t *testing.T) {
	now := time.Unix(0, 0)
	window := calendar.Window{ID: "sale", Instances: 10, Start: now.Add(time.Hour), End: now.Add(2 * time.Hour)}
	view := &catalog.View{Members: []catalog.Member{{Name: "a", Room: 12}}, Functions: map[string]catalog.Function{
		"shop":    {Spec: manifest.Function{Name: "shop", Quota: 12}, Windows: []calendar.Window{window}},
		"reports": {Spec: manifest.Function{Name: "reports", Quota: 12}},
	}}
	list := newCensus(view, &apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{{
		Name: "a", Instances: slices.Repeat([]*apiv1.Instance{{Function: "reports", Ready: true}}, 12),
	}}}, now, "shop").shortfalls()
	if slices.ContainsFunc(list, func(s *apiv1.Shortfall) bool { return strings.Contains(s.Text, "window") }) {
		t.Errorf("status says %v", list)
	}
}
