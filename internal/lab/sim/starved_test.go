package sim

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestSaleFromNoInstanceLosesNoBuyerOnStarvedCores(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K67")
	lostAt := func(speed float64) float64 {
		o := market{sites: "[3, 3]", room: 4, seconds: 15, functions: []stall{{name: "shop", quota: 24, serviceMS: 20, rps: 500}}}.world(t).Options
		o.Costs.Cores, o.Costs.Speed, o.Scenario.Deadline = 1, speed, 5*time.Second
		w := newWorld(o)
		if err := w.play(t.Context()); err != nil {
			t.Fatal(err)
		}
		return w.report().Functions["shop"].LostPct
	}
	if lost := lostAt(1); lost > 0 {
		t.Fatalf("with a whole core for each node, %.1f%% are lost", lost)
	}
	if lost := lostAt(0.05); lost > 0 {
		bug.Errorf("with a twentieth of a core for each node, %.0f%% are lost", lost)
	}
}
