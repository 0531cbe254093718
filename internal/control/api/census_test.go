package api

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

func TestRoomThatALowerPriorityWouldGiveUpCounts(t *testing.T) {
	for priority, want := range map[int]int{-1: 0, 0: 0, 1: 4} {
		view := &catalog.View{
			Members: []catalog.Member{{Name: "a", Room: 6}},
			Functions: map[string]catalog.Function{
				"shop":    {Spec: manifest.Function{Name: "shop", Quota: 6, Priority: priority, Calls: []string{"pricing"}}},
				"pricing": {Spec: manifest.Function{Name: "pricing", Quota: 6}},
				"reports": {Spec: manifest.Function{Name: "reports", Quota: 6, Min: 2}},
			},
		}
		full := &apiv1.NodeStatusResponse{Name: "a", Instances: slices.Repeat([]*apiv1.Instance{{Function: "reports", Ready: true}}, 6)}
		fleet := newCensus(view, &apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{full}}, time.Time{}, "")
		for _, name := range []string{"shop", "pricing"} {
			if got, why := fleet.capacity(view.Functions[name], fleet.now); got != want {
				t.Errorf("with the shop's priority at %d, %s can have %d instances, want %d: %s", priority, name, got, want, why)
			}
		}
	}
}
