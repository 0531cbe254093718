package site

import (
	"slices"
	"testing"
	"time"
)

func everywhere() []int { return make([]int, 6) }

func nodesOf(orders []int) (nodes []int) {
	for node, instances := range orders {
		if instances > 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func TestAChainRunsOnTheNodesOfItsSmallestFunction(t *testing.T) {
	orders := planTenants(
		tenant{name: "checkout", busy: 5, running: everywhere(), calls: []string{"pricing"}},
		tenant{name: "pricing", busy: 3, running: everywhere(), calls: []string{"rates"}},
		tenant{name: "rates", busy: 0.5, running: everywhere()},
		tenant{name: "help", busy: 4, running: everywhere()},
	)
	near := nodesOf(instancesOf(orders["rates"]))
	for _, caller := range []string{"checkout", "pricing"} {
		if got := instancesOf(orders[caller]); len(near) != leastNear || !slices.Equal(nodesOf(got), near) {
			t.Errorf("rates runs on %v, and the instances of %s go %v", near, caller, got)
		}
	}
	if got := instancesOf(orders["help"]); len(nodesOf(got)) < 4 {
		t.Errorf("the instances of a function with no calls go %v", got)
	}
}

func TestAChainStaysSpreadWhereThereIsNoRoomToGatherIt(t *testing.T) {
	for why, tenants := range map[string][]tenant{
		"it fills the site": {{name: "checkout", busy: 70, running: everywhere(), calls: []string{"rates"}}},
		"another is busy": {
			{name: "checkout", busy: 6, running: everywhere(), calls: []string{"rates"}}, {name: "browse", busy: 30, running: everywhere()},
		},
	} {
		orders := planTenants(append(tenants, tenant{name: "rates", busy: 0.5, running: everywhere()})...)
		if got := instancesOf(orders["checkout"]); len(nodesOf(got)) < 5 {
			t.Errorf("%s: the checkout's instances go %v", why, got)
		}
	}
}

func TestSlowStartsAreNotMadeAgainToGatherAChain(t *testing.T) {
	running := []int{1, 1, 1, 1, 1, 1}
	got := instancesOf(planTenants(
		tenant{name: "checkout", busy: 5, running: running, start: time.Second, calls: []string{"rates"}},
		tenant{name: "rates", busy: 0.5, running: everywhere()},
	)["checkout"])
	if slices.Contains(got, 0) {
		t.Errorf("instances that ran on %v go %v", running, got)
	}
}

func TestACalleeIsCopiedToItsCallersOnlyIfTheCallsRepayThat(t *testing.T) {
	for busy, want := range map[float64]int{0.01: 0, 2: 1} {
		copies, _ := fetchesOf(planTenants(
			tenant{name: "checkout", busy: 4, running: []int{2, 2}, calls: []string{"rates"}},
			tenant{name: "rates", busy: busy, running: []int{1}},
		)["rates"])
		if got := btoi(slices.Contains(copies, 1)); got != want {
			t.Errorf("with %v instances busy, rates is copied to %v", busy, copies)
		}
	}
}

func TestARightInUseIsRecalledToItsChainsNodes(t *testing.T) {
	for start, want := range map[time.Duration]int{10 * time.Millisecond: 1, time.Second: 0} {
		orders := planTenants(
			tenant{name: "checkout", busy: 3.5, running: []int{2, 1, 1}, start: start, calls: []string{"rates"}, tight: true},
			tenant{name: "rates", busy: 1, running: []int{1, 1}, tight: true},
		)["checkout"]
		if far := orders[2]; far.Give["0"]+far.Give["1"] != want || far.Recall != (want > 0) {
			t.Errorf("with starts of %v, the far node is to give %v, recall %v", start, far.Give, far.Recall)
		}
	}
}

func TestAChainThatHasJustBecomeBusyBesideOtherFunctionsGetsNoCopy(t *testing.T) {
	copies, _ := fetchesOf(planTenants(
		tenant{name: "checkout", busy: 4, running: []int{2, 2}, calls: []string{"rates"}},
		tenant{name: "rates", busy: 2, running: []int{1}},
		tenant{name: "browse", busy: 0.2, running: []int{0, 0, 0, 0, 0, 1}},
	)["rates"])
	if len(copies) > 0 {
		t.Errorf("rates is copied to %v", copies)
	}
}
