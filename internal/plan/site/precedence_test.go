package site

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/pool"
)

// shared is a node of two cores, on which f has more requests than one instance can serve, and a report runs six.
func shared(name string, idleCores float64) *Node {
	n := swamped(name, 1, 0.3, idleCores)
	report := n.Report.Functions[0]
	report.Function, report.Ready, report.Live, report.Usage = "report", 6, 6, pool.Usage{Cores: 1.7 - idleCores, Busy: 6}
	n.Report.Functions = append(n.Report.Functions, report)
	n.Heat.Room, n.Heat.FreeRoom = 16, 9
	return n
}

// planShared returns the last node's orders, by function.
func planShared(priority int, nodes ...*Node) map[string]plan.Order {
	out := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil).Step(Input{Nodes: nodes, View: plan.View{
		Now: time.Hour, Self: "a", Site: "s", Fleet: plan.NewFleet(map[string]string{"a": "s", "b": "s"}), Holds: oneHold{},
		Functions: []*plan.Function{{Name: "report", Snapshot: "v1", Quota: 16}, {Name: "f", Snapshot: "v1", Quota: 16, Priority: priority}},
	}})
	orders := map[string]plan.Order{}
	for _, order := range out.Orders[len(nodes)-1] {
		orders[order.Function] = order
	}
	return orders
}

func TestHigherPriorityGrowsIntoCoresThatALowerHasFilled(t *testing.T) {
	equal, higher := planShared(0, shared("a", 0)), planShared(1, shared("a", 0))
	if got, asEqual := higher["f"].Instances, equal["f"].Instances; got <= asEqual || asEqual <= 1 {
		t.Errorf("on cores that a report has filled, a higher priority is to run %d and an equal %d", got, asEqual)
	}
}

func TestSlowFunctionLeavesRoomToAnIdleHigherPriority(t *testing.T) {
	for name, test := range map[string]struct {
		service                   time.Duration
		lingering, priority, hold int
		want                      int
	}{
		"quick requests":            {service: time.Second, priority: 1, want: 8},
		"one stuck request":         {service: time.Second, lingering: 1, priority: 1, want: 8},
		"long requests":             {service: 15 * time.Second, priority: 1, want: 4},
		"long ones that are open":   {service: time.Second, lingering: 2, priority: 1, want: 4},
		"none answered yet":         {priority: 1, want: 4},
		"long ones beside an equal": {service: 15 * time.Second, want: 8},
		"long ones under a hold":    {service: 15 * time.Second, priority: 1, hold: 8, want: 8},
	} {
		n := runner("a", 3, 3, 0)
		n.Report.Functions[0].Service, n.Report.Functions[0].Lingering = test.service, test.lingering
		in := input("a", plan.Hold{Instances: test.hold}, map[string]plan.Local{"a": {}})
		in.Nodes, in.Deployed = []*Node{n}, append(in.Functions, &plan.Function{Name: "checkout", Quota: 16, Priority: test.priority})
		order := New(plan.Default{}, rand.New(rand.NewPCG(1, 2)), nil).Step(in).Orders[0][0]
		if got := order.Allotment.Limit(8); got != test.want {
			t.Errorf("with %s it may have %d of 8 places, and not %d", name, got, test.want)
		}
	}
}

func TestLowerPriorityLeavesLinkSlots(t *testing.T) {
	for priority, wantLazy := range []bool{true, false} {
		holder, empty := shared("a", 1), runner("b", 0, 0, 0)
		holder.Heat.Room, holder.Heat.FreeRoom, holder.Heat.Cores = 7, 0, 0
		empty.Report.Functions[0].Copy, empty.Report.Functions[0].Serving = plan.None, false
		empty.Report.Functions[0].Function, empty.HeatAt = "report", time.Hour
		holder.Heat.Slots, holder.Heat.FreeSlots, empty.Heat.Slots, empty.Heat.FreeSlots = 16, 4, 16, 16
		fetch := planShared(priority, holder, empty)["report"].Fetch
		if fetch == nil || len(fetch.Feed.Lazy) > 0 != wantLazy {
			t.Errorf("beside priority %d, with 4 of 16 slots free, the report is to fetch by %+v", priority, fetch)
		}
	}
}
