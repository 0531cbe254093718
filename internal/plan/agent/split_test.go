package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/testenv"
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

// Old nodes do not know the function, and rank the members as if all were alike.
func TestUpgradedNodeAmongOldOnesRunsAFunctionThatTheyCannotRead(t *testing.T) {
	scale := func(old ...string) *toyFleet {
		w := toyFleetOf(t, "3 3", "b0 a2", 16)
		siteOf := map[string]string{}
		for _, n := range w.nodes {
			siteOf[n.self] = n.site
		}
		for _, n := range w.nodes {
			if slices.Contains(old, n.self) {
				n.SetFunctions(nil)
			} else {
				n.SetFleet(plan.NewFleet(siteOf, old...))
			}
		}
		w.node("b0").Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: 4, Nodes: []string{"a2", "b0"}, Remaining: time.Hour})
		w.run(20 * time.Second)
		return w
	}
	if w := scale("a0"); w.node("a2").local.Ready != 2 {
		t.Fatalf("beside one old node:\n%s", w.show())
	}
	w := scale("a0", "a1")
	bug := testenv.KnownBug(t, "J975")
	if w.node("a2").local.Ready != 2 {
		bug.Errorf("beside two old nodes:\n%s", w.show())
	}
}

func TestOldNodeAloneInItsSiteFollowsTheUpgradedLead(t *testing.T) {
	w := toyFleetOf(t, "1 1 1", "a0 b0 c0", 3)
	leads := func() (names []string) {
		w.run(20 * time.Second)
		for _, n := range w.nodes {
			if n.Leads() {
				names = append(names, n.self)
			}
		}
		return names
	}
	old := leads()
	if len(old) != 1 {
		t.Fatalf("while all rank alike, the leads are %v", old)
	}
	for _, n := range w.nodes {
		if n.self != old[0] {
			n.SetFleet(plan.NewFleet(map[string]string{"a0": "a", "b0": "b", "c0": "c"}, old...))
		}
	}
	if bug, now := testenv.KnownBug(t, "J977"), leads(); len(now) != 1 {
		bug.Errorf("the leads are %v", now)
	}
}
