package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// The lead brings a site only as many rights as a hold asks of it. Demand on
// other nodes must then do without, however much of it there is.
func TestNamedNodesGetRightsThatDemandUses(t *testing.T) {
	t.Parallel()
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

// The minimum fills the quota, and the named node's image takes a minute.
func TestRepeatedRequestsDoNotProlongAMinimumsWait(t *testing.T) {
	const quota = 4
	for _, sites := range []string{"3", "2 1"} {
		w := toyFleetOf(t, sites, "a0 a1", quota)
		slow := w.nodes[2]
		slow.suffer(t, "slow-copy")
		w.run(3 * time.Second)
		slow.functions[0].Min = quota
		for until := w.now + tuning.ImagePatience + 3*time.Second; w.now < until; w.run(time.Second) {
			w.node("a0").Hold(w.now, plan.Hold{Function: "f", Order: int64(w.now), Instances: quota, Nodes: []string{slow.self}, Remaining: time.Minute})
		}
		if w.node("a0").local.Ready+w.node("a1").local.Ready != quota {
			t.Errorf("the minimum of %d still waits:\n%s", quota, w.show())
		}
	}
}

// All nodes but the deploying one report the function a second late, as they do their first server.
func TestMinimumThatFillsTheQuotaStartsOnNodesThatReportItLate(t *testing.T) {
	const quota = 8
	w := toyFleetOf(t, "4", "a0", quota)
	w.node("a0").functions[0].Min = quota
	for _, n := range w.nodes[1:] {
		n.local.Function = ""
	}
	w.run(time.Second)
	for _, n := range w.nodes[1:] {
		n.local.Function = "f"
	}
	w.run(3 * time.Second)
	if slices.ContainsFunc(w.nodes, func(n *toyNode) bool { return n.local.Ready == 0 }) {
		t.Errorf("a request that names every node could not be met:\n%s", w.show())
	}
}

// All nodes but the deploying one take two seconds to learn that they fit. A request may name them meanwhile.
func TestMinimumThatFillsTheQuotaStartsOnNodesThatAreStillChecking(t *testing.T) {
	const quota = 8
	for _, sites := range []string{"4", "2 2", "1 3"} {
		for _, named := range []bool{false, true} {
			w := toyFleetOf(t, sites, "a0", quota)
			w.node("a0").functions[0].Min = quota
			names := []string{"a0"}
			for _, n := range w.nodes[1:] {
				n.local.Checking, n.local.Ceiling, names = true, new(0), append(names, n.self)
			}
			if w.run(time.Second); named {
				w.node("a0").Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: quota, Nodes: names, Remaining: time.Minute})
			}
			w.run(time.Second)
			for _, n := range w.nodes {
				n.local.Checking, n.local.Ceiling = false, nil
			}
			w.run(3 * time.Second)
			if slices.ContainsFunc(w.nodes, func(n *toyNode) bool { return n.local.Ready == 0 }) {
				t.Errorf("a node has no instance (named: %t):\n%s", named, w.show())
			}
		}
	}
}

func TestNewMinimumWaitsOnlySoLongForANode(t *testing.T) {
	const quota = 8
	for fault, patience := range map[string]time.Duration{"unaware": tuning.FitPatience, "kill": tuning.FitPatience, "slow-copy": tuning.ImagePatience} {
		for _, sites := range []string{"2", "1 1"} {
			w := toyFleetOf(t, sites, "a0", quota)
			first, other := w.nodes[0], w.nodes[1]
			if first.functions[0].Min = quota; fault == "unaware" {
				other.local.Function = ""
			} else {
				other.suffer(t, fault)
			}
			if w.run(2 * time.Second); first.local.Ready == 0 {
				t.Errorf("%s: nothing runs meanwhile:\n%s", fault, w.show())
			}
			// A node that is getting the image is left one right.
			if w.run(patience); first.local.Ready != quota-btoi(fault == "slow-copy") {
				t.Errorf("%s: the minimum still waits:\n%s", fault, w.show())
			}
		}
	}
}
