package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

func TestOnlyALostNodeIsToldOfEverySiteThatServes(t *testing.T) {
	sellers := []string{"b0", "c0", "d0", "e0", "f0"}
	for _, ownPlanner := range []bool{false, true} {
		w := toyFleetOf(t, "3 1 1 1 1 1", "b0 c0 d0 e0 f0", 10)
		w.node("b0").Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: 10, Nodes: sellers, Remaining: time.Minute})
		lost := w.node("a2")
		lost.local.Lost = true
		w.cut = func(from, to string) bool {
			return ownPlanner && from[0] == to[0] && (from == lost.self || to == lost.self)
		}
		w.run(8 * time.Second)
		var told []string
		for _, site := range slices.Concat(lost.routes.Sites, lost.routes.Further) {
			told = append(told, site.Nodes...)
		}
		if slices.Sort(told); !slices.Equal(told, sellers) {
			t.Errorf("a lost node that follows %s is told of %v", lost.Planner(), told)
		}
		if other := w.node("a1").routes; len(other.Sites) != tuning.StandbySites || len(other.Further) > 0 {
			t.Errorf("its neighbour is told of %v and %v", other.Sites, other.Further)
		}
	}
}
