package agent

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A pace is what a planner last sent one node.
type pace struct {
	sent []plan.Order  // of that step
	due  time.Duration // of the next message
}

// sendOrders sends a node the orders that are queued for it, unless they can wait for the next step, which is a period away.
func (p *planner) sendOrders(now, period time.Duration, n *nodeState, decided []plan.Order) {
	steady := min(p.tempo.steady, n.Report.Next)
	if n.Report.HoldStamp == p.holds.stamp && steady > tuning.SitePeriod && now+period <= n.pace.due && !bringNews(decided, n.pace.sent) {
		return
	}
	n.pace = pace{decided, now + steady}
	orders := &plan.Orders{Beat: p.beat(now, max(period, steady), n.Report.HoldStamp, room.PlannerToNode), UsualHeldUp: p.usualHeldUp}
	orders.Delta, orders.Functions = n.orders.Take(now)
	p.send(now, n.Name, &plan.Message{Orders: orders}, n.via...)
}

func bringNews(orders, last []plan.Order) bool {
	for i := range min(len(orders), len(last)) {
		if orders[i].IsNews(&last[i]) {
			return true
		}
	}
	return len(orders) != len(last)
}
