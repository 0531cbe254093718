package sim

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestBuyersAtAFrozenNodeAreCounted(t *testing.T) {
	for _, lasts := range []time.Duration{0, time.Second} {
		o := market{sites: "[4]", room: 16, seconds: 10, functions: []stall{{name: "shop", quota: 64, serviceMS: 5, rps: 1000}}}.world(t).Options
		o.Scenario.Deadline, o.Scenario.Score = 250*time.Millisecond, scenario.Window{From: 4 * time.Second, To: 10 * time.Second}
		o.Scenario.Events = []scenario.Event{{At: 6 * time.Second, For: lasts, Do: scenario.Pause, Target: scenario.AnyNode, Count: 1}}
		w := newWorld(o)
		if err := w.play(t.Context()); err != nil {
			t.Fatal(err)
		}
		// A quarter of the buyers come to it for 100 ms.
		if f := w.report().Functions["shop"]; f.AtDeadNodes < 12 || f.AtDeadNodes > min(45, f.Offered-f.Good) {
			t.Errorf("after a pause of %v, %d of %d lost buyers were at the node", lasts, f.AtDeadNodes, f.Offered-f.Good)
		}
	}
}
