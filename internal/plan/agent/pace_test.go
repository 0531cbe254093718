package agent

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

func TestALargeSiteSendsFewerMessagesWhileNothingChanges(t *testing.T) {
	for _, c := range []struct{ nodes, perSecond int }{{20, 40}, {136, 5}} {
		w := newBusyFleet(1, c.nodes, 1)
		for _, n := range w.nodes {
			n.rate = 10
		}
		w.run(t, 2*settleTime)
		member := w.nodes[5]
		member.turns = []busyTurn{}
		w.run(t, time.Second)
		orders, reports := 0, 0
		for _, turn := range member.turns {
			if orders += len(turn.letters); turn.seen.Heat != nil {
				reports++
			}
		}
		if min(orders, reports) < c.perSecond-1 || max(orders, reports) > c.perSecond+1 || member.Planner() != w.nodes[0].self {
			t.Errorf("among %d nodes, one sent %s %d reports in a second, and got %d orders", c.nodes, member.Planner(), reports, orders)
		}
	}
}

func TestNewsReachesASteadyNodeAtOnce(t *testing.T) {
	for offset := range 3 { // of the steps between two of its orders
		w := newBusyFleet(1, 136, 1)
		for _, n := range w.nodes {
			n.rate = 10
		}
		w.run(t, 2*settleTime)
		planner, changed := w.nodes[0], w.nodes[7]
		changed.Wake(w.now) // so that the planner steps at the usual period
		w.run(t, time.Duration(4+offset)*tuning.SitePeriod)
		steady := w.nodes[100]
		was := steady.member.decisions.LastOrders()[0].Instances
		planner.planner.nodes[steady.self].pace.sent[0].Instances = was + 1 // as if it had been told otherwise
		steady.turns = []busyTurn{}
		w.run(t, tuning.SitePeriod+time.Millisecond)
		heard := 0
		for _, turn := range steady.turns {
			heard += len(turn.letters)
		}
		if heard == 0 {
			t.Errorf("%d steps on, a changed order waited", offset)
		}
	}
}

// A planner that went by other figures between reports would move rights to and fro.
func TestHeatIsAsNewAsItsNodesLastReport(t *testing.T) {
	w := newBusyFleet(1, 136, 1)
	w.run(t, settleTime)
	p := w.nodes[0].planner
	for _, n := range p.live {
		if n.HeatAt < p.last {
			t.Fatalf("at the step of %v, the heat of %s counted as of %v", p.last, n.Name, n.HeatAt)
		}
	}
}

func TestNoNodeOfALargeFleetIsTheWitnessOfManySites(t *testing.T) {
	w := newBusyFleet(160, 1, 8)
	w.run(t, settleTime)
	sites := map[string]int{}
	for _, n := range w.nodes {
		for _, witness := range n.planner.chooseWitnesses() {
			sites[witness]++
		}
	}
	for _, n := range w.nodes {
		if got := sites[n.self]; got > tuning.Witnesses+1 || got == 0 && !n.Leads() {
			t.Errorf("%s is the witness of %d sites", n.self, got)
		}
	}
}
