package agent

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agenda"
	"github.com/forktree/forktree/internal/plan/delta"
	"github.com/forktree/forktree/internal/plan/member"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// reporter is the role that every node plays: it sends a member.Planner's reports to the
// site's planner, and passes that one's orders on.
type reporter struct {
	*Agent
	schedule
	decisions    *member.Planner
	uplink       uplink
	plannerStamp uint64
	alertUntil   time.Duration
	sitesHeldUp  int

	agenda    agenda.Agenda
	reports   delta.Sender[plan.NodeReport]
	reportsTo string
	driftAt   map[string]time.Duration // when each function's drift may next be reported
	orders    delta.Receiver[plan.Order]
}

// UsualHeldUp is the planner's last word on weight.Usual.
func (a *Agent) UsualHeldUp() int { return a.member.sitesHeldUp }

func (m *reporter) wake(now time.Duration) {
	m.alertUntil = now + tuning.StaysAlert
	m.hurry(now)
}

func (m *reporter) stir(now time.Duration) {
	m.alertUntil = now + tuning.StaysAlert
	m.within(now, max(tuning.SitePeriod, m.tempo.messages/3))
}

func (m *reporter) report(now time.Duration, seen plan.Observation) {
	out := m.decisions.Step(m.view(now), seen)
	period := tuning.IdlePeriod
	m.tempo = siteTempo(len(m.fleet.Nodes(m.site)), m.agenda.Load(now))
	if out.Surging || now < m.alertUntil {
		period = m.tempo.messages
	} else if out.Busy || m.rooms.Busy() {
		period = m.tempo.steady
	}
	m.ran(now, period)
	m.out.TestSpeed = append(m.out.TestSpeed, out.TestSpeed...)
	out.Report.Beat = m.beat(now, period, m.plannerStamp, room.NodeToPlanner)
	out.Report.Catalog = seen.Catalog
	m.trimReport(now, out.Report)
	m.uplink.report(now, &plan.Message{Report: out.Report})
}

// hearPlanner reports whether the sender is the node's planner. One that was only late gets
// a single report: a spell of frequent ones from all its members would make it late again.
func (m *reporter) hearPlanner(now time.Duration, from sender, next time.Duration) bool {
	before := m.uplink.Leader()
	planner, anew := m.uplink.hear(now, from, next)
	if anew && from.node != before {
		m.greetPlanner(now)
	} else if anew {
		m.hurry(now)
	}
	return planner
}

// greetPlanner has a new planner hear often from the node for a while, unless there have been too many of them.
func (m *reporter) greetPlanner(now time.Duration) {
	if m.uplink.Backoff(now) > 1 {
		m.hurry(now)
	} else {
		m.wake(now)
	}
}

func (m *reporter) hearOrders(now time.Duration, from sender, orders *plan.Orders) {
	if !m.hearPlanner(now, from, m.overdueAfter(orders.Beat)) {
		return
	}
	m.plannerStamp, m.sitesHeldUp = orders.HoldStamp, orders.UsualHeldUp
	for _, order := range m.ordersToObey(now, from, orders) {
		if order.Routes == nil {
			continue
		}
		if orders.HoldStamp != m.holds.stamp {
			order.Keep = nil // the planner may be working to an older hold
		}
		view := m.view(now)
		if view.Function(order.Function) == nil {
			order.ScaleOut = nil // it ended with its function, and the next of that name must not report it
		}
		if m.decisions.Hear(view, order) {
			m.stir(now)
		}
		order.Allotment = m.decisions.WithinMinimum(view, order)
		m.out.Orders = append(m.out.Orders, order)
	}
}
