package agent

import (
	"reflect"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/delta"
	"github.com/forktree/forktree/internal/plan/site"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// Messages carry only the functions that are active or have changed, and each role plans only those on its agenda.
// Activity travels up, in reports and summaries. It comes down as plans and orders that are not Idle, so that every node
// reports a function that is active on any. Being awake is never itself activity, or no function would go idle again.

// Awake returns the functions that every observation should have. The others may wait for an idle period, unless they change.
func (a *Agent) Awake(now time.Duration) []*plan.Function { return a.member.agenda.Urgent(now) }

func (a *Agent) deployed(function string) bool { return a.byName[function] != nil }

// wakeFunction wakes a function in each of the node's roles.
func (a *Agent) wakeFunction(now time.Duration, function string) {
	a.member.agenda.Wake(now, function)
	if a.planner != nil {
		a.planner.agenda.Wake(now, function)
	}
	if a.lead != nil {
		a.lead.agenda.Wake(now, function)
	}
}

func (a *Agent) askAgain(now time.Duration, from sender, table plan.Table, missed delta.Header) {
	a.send(now, from.node, &plan.Message{Resend: &plan.Resend{Table: table, Version: missed.Version}}, from.via...)
}

func (a *Agent) resend(now time.Duration, to string, ask *plan.Resend) {
	switch p, l := a.planner, a.lead; {
	case ask.Table == plan.ReportTable && to == a.Planner():
		if a.member.reports.Missed(ask.Version) {
			a.member.hurry(now)
		}
	case ask.Table == plan.OrderTable && p != nil && p.nodes[to] != nil:
		if p.nodes[to].orders.Missed(ask.Version) {
			p.hurry(now)
		}
	case ask.Table == plan.SummaryTable && p != nil && to == a.Lead():
		if p.summaries.Missed(ask.Version) {
			p.reportSoon(now)
		}
	case ask.Table == plan.PlanTable && l != nil:
		for _, asker := range l.planners {
			if asker.node == to && asker.plans.Missed(ask.Version) {
				l.hurry(now)
			}
		}
	}
}

// trimReport leaves in a report what the planner does not have.
func (m *reporter) trimReport(now time.Duration, report *plan.Report) {
	if leader := m.uplink.Leader(); leader != m.reportsTo {
		m.reportsTo = leader
		m.reports.Restart()
	}
	drifted := 0
	for i := range report.Functions {
		r := &report.Functions[i]
		if r.Active() {
			m.agenda.Wake(now, r.Function)
		}
		switch was := m.reports.Standing(r.Function); {
		case m.agenda.IsAwake(now, r.Function):
			m.reports.Repeat(r.Function, *r)
		case reflect.DeepEqual(r, was):
		case r.IsNews(was) || !m.agenda.Crowded():
			m.reports.Set(r.Function, *r)
		case now >= m.driftAt[r.Function] && drifted < tuning.IdlePerStep:
			m.reports.Set(r.Function, *r)
			m.driftAt[r.Function] = now + m.agenda.Round()
			drifted++
		}
	}
	report.Delta, report.Functions = m.reports.Take(now)
}

// ordersToObey returns a message's orders, and the standing ones whose turn it is to be heard again.
func (m *reporter) ordersToObey(now time.Duration, from sender, message *plan.Orders) []plan.Order {
	fresh := map[string]bool{}
	nameOf := func(o *plan.Order) string { return o.Function }
	complete := m.orders.Apply(message.Delta, message.Functions, nameOf, func(function string, was, is *plan.Order) {
		if was != nil && is != nil && !reflect.DeepEqual(was.Keep, is.Keep) {
			m.agenda.Changed(function) // a lower keep takes effect when it is heard again
		}
		fresh[function] = true
		if is != nil && !is.Idle {
			m.wakeForOrder(now, function)
		}
	})
	if !complete {
		m.askAgain(now, from, plan.OrderTable, message.Delta)
		return message.Functions
	}
	orders := slices.Clip(message.Functions)
	for _, fn := range m.agenda.Take(now) {
		last := m.orders.Get(fn.Name)
		if last != nil && !fresh[fn.Name] && last.Stands() && last.Outlook.HoldOrder >= m.HoldOrder(fn.Name) {
			orders = append(orders, *last)
		}
	}
	return orders
}

// wakeForOrder soon tells the planner what has drifted while the function was idle.
func (m *reporter) wakeForOrder(now time.Duration, function string) {
	if m.agenda.Crowded() && m.deployed(function) && !m.agenda.IsAwake(now, function) {
		m.within(now, tuning.SitePeriod)
	}
	m.agenda.Wake(now, function)
}

// takeReport adds a report to what is known of its node.
func (p *planner) takeReport(now time.Duration, n *nodeState, report *plan.Report) (complete, pressing bool) {
	before, after := &p.compared[0], &p.compared[1]
	before.Functions, after.Functions = before.Functions[:0], after.Functions[:0]
	nameOf := func(r *plan.NodeReport) string { return r.Function }
	complete = n.reports.Apply(report.Delta, report.Functions, nameOf, func(function string, was, is *plan.NodeReport) {
		if is != nil && (is.Active() || is.ScaleOut != nil) {
			p.agenda.Wake(now, function)
		}
		if p.agenda.IsAwake(now, function) || is.IsNews(was) {
			p.agenda.Changed(function)
		}
		if was != nil && is != nil {
			before.Functions, after.Functions = append(before.Functions, *was), append(after.Functions, *is)
		}
	})
	return complete, p.decisions.HearReport(now, before, after)
}

// takePlans adds the lead's message to the standing plans.
func (p *planner) takePlans(now time.Duration, from sender, message *plan.Plan) {
	nameOf := func(p *plan.SitePlan) string { return p.Function }
	complete := p.plans.Apply(message.Delta, message.Functions, nameOf, func(function string, was, is *plan.SitePlan) {
		if is == nil {
			return
		}
		if !is.Idle {
			p.agenda.Wake(now, function)
		}
		if !is.Stands() || is.IsNews(was) {
			p.agenda.Changed(function)
		}
	})
	if !complete {
		p.askAgain(now, from, plan.PlanTable, message.Delta)
	}
}

// decide plans the functions on the agenda. An idle one waits for a step whose summary the lead will get, and can believe.
func (p *planner) decide(in site.Input, live []*nodeState) site.Output {
	now := in.Now
	p.setLive(now, live)
	in.Deployed = p.functions
	if in.Summarize && !in.Doubtful {
		in.Functions = p.agenda.Take(now)
	} else {
		in.Functions = p.agenda.Urgent(now)
	}
	for _, n := range live {
		n.Report.Functions = entriesOf(in.Functions, &n.reports, n.Report.Functions[:0])
	}
	out := p.decisions.Step(in)
	p.out.Decisions += len(in.Functions) * len(live)
	for _, function := range out.Changed {
		p.agenda.Changed(function)
	}
	for i := range out.Summaries {
		p.queueSummary(now, &out.Summaries[i])
	}
	for i, n := range live {
		for j := range out.Orders[i] {
			order := &out.Orders[i][j]
			order.Idle = !p.agenda.IsAwake(now, order.Function)
			queue(&n.orders, order.Function, order, order.Stands())
		}
	}
	return out
}

// setLive takes the nodes that are planned for. The orders of one that drops out would be stale when it is back.
func (p *planner) setLive(now time.Duration, live []*nodeState) {
	if slices.Equal(live, p.live) {
		return
	}
	for _, n := range p.live {
		if !slices.Contains(live, n) {
			n.orders = delta.Sender[plan.Order]{}
		}
	}
	if len(live) < len(p.live) || p.live == nil && len(live) < len(p.fleet.Nodes(p.site)) {
		p.agenda.Pause(now)
	}
	p.live = live
	p.agenda.AllChanged()
}

func (p *planner) queueSummary(now time.Duration, summary *plan.SiteSummary) {
	if summary.Active() {
		p.agenda.Wake(now, summary.Function)
	}
	if p.agenda.IsAwake(now, summary.Function) {
		p.summaries.Repeat(summary.Function, *summary)
	} else if !sameButForDoors(*summary, p.summaries.Standing(summary.Function)) {
		p.summaries.Set(summary.Function, *summary)
	}
}

// sameButForDoors overlooks the doors, which are drawn anew at each visit.
func sameButForDoors(is plan.SiteSummary, was *plan.SiteSummary) bool {
	if was == nil || len(was.Doors) != len(is.Doors) {
		return false
	}
	is.Doors = was.Doors
	return reflect.DeepEqual(&is, was)
}

// takeReport adds a report to what is known of its site, and reports whether that is now all.
func (l *lead) takeReport(now time.Duration, p *plannerState, report *plan.SiteReport) bool {
	if p.Report != nil && p.Report.Partial && !report.Partial {
		l.retryAbsent(p)
	}
	nameOf := func(s *plan.SiteSummary) string { return s.Function }
	return p.summaries.Apply(report.Delta, report.Functions, nameOf, func(function string, was, is *plan.SiteSummary) {
		if is != nil && is.Active() {
			l.agenda.Wake(now, function)
		}
		if l.agenda.IsAwake(now, function) || is.IsNews(was) {
			l.agenda.Changed(function)
		}
	})
}

// retryAbsent puts back on the agenda the functions that chooseFunctions may have left out for this planner's sake.
func (l *lead) retryAbsent(p *plannerState) {
	for _, fn := range l.functions {
		if p.summaries.Get(fn.Name) == nil {
			l.agenda.Changed(fn.Name)
		}
	}
}

// chooseFunctions returns those on the agenda, and puts their summaries in the planners' reports. An idle function waits
// until a new planner has come to it, or its instances and rights in that site would pass for lost.
func (l *lead) chooseFunctions(now time.Duration) []*plan.Function {
	var functions []*plan.Function
	if now < l.doubtUntil {
		functions = l.agenda.Urgent(now)
	} else {
		functions = l.agenda.Take(now)
	}
	functions = slices.DeleteFunc(functions, func(fn *plan.Function) bool {
		if l.holds.Current(now, fn.Name).Instances > 0 || fn.Due > 0 {
			l.agenda.Wake(now, fn.Name)
		}
		awaited := func(p *plannerState) bool { return p.Report.Partial && p.summaries.Get(fn.Name) == nil }
		return !l.agenda.IsAwake(now, fn.Name) && slices.ContainsFunc(l.planners, awaited)
	})
	for _, p := range l.planners {
		p.Report.Functions = entriesOf(functions, &p.summaries, p.Report.Functions[:0])
	}
	return functions
}

// trimPlan leaves in a message what the planner does not have.
func (l *lead) trimPlan(now time.Duration, p *plannerState, message *plan.Plan) {
	for i := range message.Functions {
		next := &message.Functions[i]
		next.Idle = !l.agenda.IsAwake(now, next.Function)
		if next.Stands() && l.agenda.Crowded() && !next.IsNews(p.plans.Standing(next.Function)) {
			continue
		}
		queue(&p.plans, next.Function, next, next.Stands())
	}
	message.Delta, message.Functions = p.plans.Take(now)
}

// queue sends an order or a plan, unless the same one stands.
func queue[T any](to *delta.Sender[T], function string, entry *T, stands bool) {
	if !stands {
		to.Once(function, *entry)
	} else if !reflect.DeepEqual(entry, to.Standing(function)) {
		to.Set(function, *entry)
	}
}

// entriesOf appends a table's entries for the functions.
func entriesOf[T any](functions []*plan.Function, table *delta.Receiver[T], entries []T) []T {
	for _, fn := range functions {
		if entry := table.Get(fn.Name); entry != nil {
			entries = append(entries, *entry)
		}
	}
	return entries
}
