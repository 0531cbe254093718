package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

// The lead brings a site only as many rights as a hold asks of it. Demand on
// other nodes must then do without, however much of it there is.
func TestNamedNodesGetRightsThatDemandUses(t *testing.T) {
	for _, named := range [][]string{{"a0"}, {"a1"}, {"b1"}, {"a0", "a1"}, {"a1", "b0"}} {
		for _, rate := range []float64{0, 50, 500, 1000, 3000, 10000} {
			nameUnderLoad(t, named, rate, rate, "")
			nameUnderLoad(t, named, rate, 0, "")
			nameUnderLoad(t, named, 50, rate, "a")
		}
	}
}

func nameUnderLoad(t *testing.T, named []string, rateA, rateB float64, slowSite string) {
	const quota, asked = 12, 6
	w := toyFleetOf(t, "2 2", "a0 a1 b0 b1", quota)
	w.ramps["a"], w.ramps["b"] = toyRamp{from: rateA, to: rateA}, toyRamp{from: rateB, to: rateB}
	for _, n := range w.nodes {
		if n.ledgerLag = 30 * time.Millisecond; n.site == slowSite {
			n.suffer(t, "slow-down")
		}
	}
	w.run(4 * time.Second)
	w.node("a0").Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: asked, Nodes: named, Remaining: time.Minute})
	w.run(8 * time.Second)
	short := func(node string) bool { return w.node(node).local.Ready < asked/len(named) }
	for range 100 {
		if w.run(20 * time.Millisecond); slices.ContainsFunc(named, short) {
			t.Errorf("%d were asked of %v, at %v and %v requests a second:\n%s", asked, named, rateA, rateB, w.show())
			return
		}
	}
}
