package site

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/heat"
)

// A tenant is a function in a site of six nodes, each with room for 16.
type tenant struct {
	name     string
	priority int
	busy     float64 // instances
	running  []int   // on the first nodes, which are its holders
	holders  plan.Sufficiency
	open     float64 // requests on each holder
	start    time.Duration
	calls    []string
	tight    bool // it has no rights but its instances'
}

// planTenants returns each one's orders, by node.
func planTenants(tenants ...tenant) map[string][]plan.Order {
	const nodes, room, service = 6, 16, 10 * time.Millisecond
	in := Input{View: plan.View{Now: time.Hour, Self: "0", Site: "s", Holds: oneHold{}}}
	siteOf := map[string]string{}
	for i := range nodes {
		report := heat.Report{Room: room, FreeRoom: room, FreeMemory: 1 << 40, Slots: 16, FreeSlots: 16, Cores: 8, IdleCPU: 1}
		in.Nodes = append(in.Nodes, &Node{Name: fmt.Sprint(i), Report: &plan.Report{}, Heat: report, HeatAt: in.Now})
		siteOf[fmt.Sprint(i)] = "s"
	}
	in.Fleet = plan.NewFleet(siteOf)
	p := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil)
	for _, f := range tenants {
		in.Functions = append(in.Functions, &plan.Function{Name: f.name, Snapshot: "v1", Priority: f.priority, Quota: 96, WireBytes: 1e8, Calls: f.calls})
		p.HearPlan(plan.SitePlan{Function: f.name, Holders: f.holders})
		rate := f.busy / service.Seconds() / nodes
		for i, n := range in.Nodes {
			local := plan.Local{Function: f.name, Snapshot: "v1", Rights: room}
			if i < len(f.running) {
				local.Copy, local.Serving, local.Service, local.Limit = plan.Whole, true, service, room
				local.Ready, local.Live, local.Open, local.StartTime = f.running[i], f.running[i], f.open, f.start
			}
			if f.tight {
				local.Rights, local.Limit = local.Live, local.Live
			}
			n.Heat.FreeRoom -= local.Live
			n.Report.Functions = append(n.Report.Functions, plan.NodeReport{Local: local, Entry: demand.Trend{Once: rate, Twice: rate}})
		}
	}
	byFunction := map[string][]plan.Order{}
	for _, order := range slices.Concat(p.Step(in).Orders...) {
		byFunction[order.Function] = append(byFunction[order.Function], order)
	}
	return byFunction
}

func instancesOf(orders []plan.Order) (instances []int) {
	for _, order := range orders {
		instances = append(instances, order.Instances)
	}
	return instances
}

func fetchesOf(orders []plan.Order) (nodes []int, unhurried int) {
	for node, order := range orders {
		if order.Fetch != nil {
			nodes, unhurried = append(nodes, node), unhurried+btoi(order.Unhurried && len(order.Fetch.Feed.Lazy) == 0)
		}
	}
	return nodes, unhurried
}

func TestClonesLeaveANodeToAFunctionThatHasNoOther(t *testing.T) {
	got := instancesOf(planTenants(
		tenant{name: "checkout", busy: 8, running: []int{2}}, tenant{name: "browse", busy: 16, running: []int{0, 0, 0}},
	)["browse"])
	if got[0] > 2 || got[1] < 7 || got[2] < 7 {
		t.Errorf("beside a checkout that only the first node holds, the clones go %v", got)
	}
}

func TestClonesInACrowdedSiteStayWhereTheyAre(t *testing.T) {
	browse := tenant{name: "browse", busy: 7, running: []int{1, 7, 0}}
	if got := instancesOf(planTenants(browse)["browse"]); got[2] < 2 {
		t.Errorf("by itself, the function's clones go %v", got)
	}
	got := instancesOf(planTenants(browse, tenant{name: "queue", busy: 20, running: []int{4, 4, 4, 4, 4, 4}})["browse"])
	if !slices.Equal(got[:3], browse.running) {
		t.Errorf("beside another, the clones move from %v to %v", browse.running, got)
	}
}

func TestCopiesBesideBusyFunctions(t *testing.T) {
	everywhere, onThree := []int{4, 4, 4, 4, 4, 4}, []int{8, 8, 8}
	for name, c := range map[string]struct {
		checkout          []int
		holders           plan.Sufficiency
		copies, unhurried int
	}{
		"one that only saves hops spares a higher priority": {everywhere, plan.Ample, 0, 0},
		"and goes gently to a few of the other nodes":       {onThree, plan.Ample, 2, 2},
		"one for a lost site disturbs one node, gently":     {everywhere, plan.NoMargin, 1, 1},
		"one that saves requests disturbs one node":         {everywhere, plan.TooFew, 1, 0},
		"or goes to all of the others":                      {onThree, plan.TooFew, 3, 0},
	} {
		nodes, unhurried := fetchesOf(planTenants(
			tenant{name: "checkout", priority: 1, busy: 15, running: c.checkout},
			tenant{name: "browse", busy: 45, running: []int{8}, holders: c.holders},
		)["browse"])
		if len(nodes) != c.copies || unhurried != c.unhurried || len(c.checkout) == 3 && slices.Min(nodes) < 3 {
			t.Errorf("%s: nodes %v get a copy, %d of them gently; want %d and %d", name, nodes, unhurried, c.copies, c.unhurried)
		}
	}
}

func TestASwampedSiteHurriesItsCopiesWithoutTheLead(t *testing.T) {
	nodes, unhurried := fetchesOf(planTenants(
		tenant{name: "checkout", priority: 1, busy: 15, running: []int{8, 8, 8}},
		tenant{name: "browse", busy: 45, running: []int{8}, holders: plan.Ample, open: 80},
	)["browse"])
	if len(nodes) == 0 || unhurried > 0 {
		t.Errorf("nodes %v get a copy, %d of them gently", nodes, unhurried)
	}
}

func TestRestoresLeaveCoresToAHigherPriority(t *testing.T) {
	beside := func(priority int) int {
		return planTenants(
			tenant{name: "search", busy: 10, running: []int{2}, start: 80 * time.Millisecond},
			tenant{name: "queue", priority: priority, busy: 20, running: []int{4, 4, 4, 4, 4, 4}},
		)["search"][0].Instances
	}
	if equal, higher := beside(0), beside(1); equal < 10 || higher != 4 {
		t.Errorf("from 2 instances on 8 cores, a node goes to %d beside an equal, and to %d beside a higher priority", equal, higher)
	}
}

func TestTheTailOfManyRequestsIsNotRoutedAsSlow(t *testing.T) {
	for claimed, want := range map[float64]bool{0: false, 0.5: false, 2: true} {
		n := runner("a", 4, 4, time.Millisecond)
		n.Report.Functions[0].Claimed, n.Report.Functions[0].Open = claimed, 4
		out := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil).Step(Input{Nodes: []*Node{n}, View: plan.View{
			Site: "s", Fleet: plan.NewFleet(map[string]string{"a": "s"}), Holds: oneHold{},
			Functions: []*plan.Function{{Name: "f", Snapshot: "v1", Quota: 8}},
		}})
		if got := out.Orders[0][0].Routes.SlowRequests; got != want {
			t.Errorf("with %v of 4 busy instances held by slow requests, SlowRequests is %v", claimed, got)
		}
	}
}
