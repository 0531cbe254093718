package agent

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

func TestNoNodeKeepsTheWholeQuota(t *testing.T) {
	for name, c := range map[string]struct{ sites, holders string }{
		"the other copy is in its site":    {"3", "a0 a1"},
		"the other copy is in another":     {"3 3", "a0 b0"},
		"the node is all of its site":      {"1 1", "a0 b0"},
		"no other node has the image, yet": {"3", "a0"},
	} {
		for _, quota := range []int{2, 3, 6, toyRoom} {
			for _, quiet := range []time.Duration{0, 3 * time.Second} { // since the deploy, which left every right on a0
				w := toyFleetOf(t, c.sites, c.holders, quota)
				w.run(quiet)
				if quiet == 0 {
					w.node("a0").target = quota // its queue has forked them all
				}
				w.ramps["a"] = toyRamp{from: 5000, to: 5000}
				w.run(3 * time.Second)
				settled := w.show()
				usable := 0
				for _, n := range w.nodes {
					if usable += n.local.Capacity; n.local.Rights == quota {
						t.Errorf("%s: %s has all %d rights:\n%s", name, n.self, quota, settled)
					}
				}
				if w.run(time.Second); usable != quota || w.show() != settled {
					t.Errorf("%s: all %d rights should be usable, and at rest:\n%sand a second later\n%s", name, quota, settled, w.show())
				}
			}
		}
	}
}

func TestOneNodeMayHaveTheWholeQuotaIfAskedOrAlone(t *testing.T) {
	for _, alone := range []bool{false, true} {
		w := toyFleetOf(t, "2 1", "a0 a1 b0", 4)
		if alone {
			w.ramps["a"] = toyRamp{from: 5000, to: 5000}
			w.node("a1").dead, w.node("b0").dead = true, true
		} else {
			w.node("a0").Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: 4, Nodes: []string{"a0"}, Remaining: time.Minute})
		}
		if w.run(3 * time.Second); w.node("a0").local.Ready != 4 {
			t.Errorf("alone: %v\n%s", alone, w.show())
		}
	}
}
