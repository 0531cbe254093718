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

func TestLowerPriorityYieldsOnlyFullCores(t *testing.T) {
	equal, higher, idle := planShared(0, shared("a", 0)), planShared(1, shared("a", 0)), planShared(1, shared("a", 1))
	yields := func(orders map[string]plan.Order) [2]int {
		return [2]int{orders["f"].Allowance.Yields, orders["report"].Allowance.Yields}
	}
	if yields(equal) != [2]int{} || yields(higher) != [2]int{0, 1} || yields(idle) != [2]int{} {
		t.Errorf("they yield %v as equals, %v on full cores and %v beside an idle one", yields(equal), yields(higher), yields(idle))
	}
	if got, asEqual := higher["f"].Instances, equal["f"].Instances; got <= asEqual || asEqual <= 1 {
		t.Errorf("on cores that a report has filled, a higher priority is to run %d and an equal %d", got, asEqual)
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
