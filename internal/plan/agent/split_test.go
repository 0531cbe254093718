package agent

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

func (w *toyFleet) ready() (instances int) {
	for _, n := range w.nodes {
		instances += n.local.Ready * btoi(!n.dead)
	}
	return instances
}

// The lead, a2, takes a dead node's rights, as it does after fencing it.
func TestRightsThatALeadReclaimsInASplitSiteAreUsed(t *testing.T) {
	const quota = 9
	reclaim := func(split bool) *toyFleet {
		w := toyFleetOf(t, "3 3 3", "a0 a1 a2 b0 b1 b2 c0 c1 c2", quota)
		lead, victim := w.node("a2"), w.node("b0")
		lead.Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: quota, Remaining: time.Hour})
		if w.run(5 * time.Second); !lead.Leads() || w.ready() != quota || victim.local.Rights == 0 {
			t.Fatalf("before any fault:\n%s", w.show())
		}
		w.cut = func(from, to string) bool {
			return split && w.node(from).site == w.node(to).site && (from == lead.self) != (to == lead.self)
		}
		w.run(5 * time.Second)
		victim.dead = true
		w.run(4 * time.Second)
		lead.local.Rights, victim.local.Rights = lead.local.Rights+victim.local.Rights, 0
		w.run(20 * time.Second)
		return w
	}
	if w := reclaim(false); w.ready() != quota {
		t.Fatalf("with no cut:\n%s", w.show())
	}
	w := reclaim(true)
	during, shown := w.ready(), w.show()
	w.cut = nil
	if w.run(5 * time.Second); w.ready() != quota {
		t.Fatalf("after the cut has healed:\n%s", w.show())
	}
	if during != quota {
		t.Errorf("%d of %d instances during the cut:\n%s", during, quota, shown)
	}
}
