package agent

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agenda"
	"github.com/forktree/forktree/internal/plan/delta"
	"github.com/forktree/forktree/internal/plan/follow"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/plan/site"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/plan/weight"
)

// planner is the role of one node in each site: it gathers the nodes' reports for a
// site.Planner, sends them its orders, and reports to the lead.
type planner struct {
	*Agent
	schedule
	born, since time.Duration
	nodes       map[string]*nodeState
	decisions   *site.Planner
	distances   distances
	testimony   testimony
	usualHeldUp int // at the last step
	// After a long stall, reports that waited to be read pass for new until then.
	doubtUntil time.Duration

	uplink    uplink
	leadStamp uint64
	reporting schedule

	agenda        agenda.Agenda
	live          []*nodeState   // at the last step
	compared      [2]plan.Report // scratch space for takeReport
	summaries     delta.Sender[plan.SiteSummary]
	summariesTo   string
	summarizedAll bool
	plans         delta.Receiver[plan.SitePlan]
}

type nodeState struct {
	site.Node
	via     []string // the way that its last report came
	heardAt time.Duration
	reports delta.Receiver[plan.NodeReport]
	orders  delta.Sender[plan.Order]
	pace    pace
}

func newPlanner(a *Agent, now time.Duration) *planner {
	p := &planner{
		Agent: a, born: now, since: now, uplink: uplink{Follower: follow.New(tuning.FleetSlack), agent: a, role: plan.Lead},
		nodes: map[string]*nodeState{}, decisions: site.New(a.policy, a.random, a.member.decisions.LastOrders()),
		testimony: testimony{witnesses: map[string]time.Duration{}},
		distances: distances{Agent: a, known: map[string]time.Duration{}, contacts: map[string]string{}, unanswered: map[string]int{}},
	}
	p.tempo = siteTempo(len(a.fleet.Nodes(a.site)), 0)
	p.uplink.setCandidates(a.fleet.Leads(), a.fleet.Relays())
	p.agenda.SetFunctions(a.functions)
	for _, fn := range a.functions {
		if a.member.agenda.IsAwake(now, fn.Name) {
			p.agenda.Wake(now, fn.Name)
		}
	}
	return p
}

func (p *planner) hearReport(now time.Duration, from sender, report *plan.Report) {
	n := p.nodes[from.node]
	if n == nil {
		n = &nodeState{Node: site.Node{Name: from.node, Heat: p.member.decisions.Typical(), HeatAt: now - time.Minute}}
		n.Entries, p.nodes[from.node] = &n.reports, n
	}
	complete, pressing := p.takeReport(now, n, report)
	if !complete {
		p.askAgain(now, from, plan.ReportTable, report.Delta)
		return
	}
	if n.Report == nil || pressing || report.Next < n.Report.Next {
		p.reportSoon(now)
	}
	latest := *report
	latest.Functions = nil // each step fills in its own
	if n.Report != nil {
		latest.Functions = n.Report.Functions
	}
	n.Report, n.heardAt, n.via = &latest, now, from.via
	if report.Heat != nil {
		n.Heat, n.HeatAt = *report.Heat, now
	}
	p.within(now, p.tempo.stepsFor(report.Next))
}

func (p *planner) hearPlan(now time.Duration, from sender, message *plan.Plan) {
	if lead, _ := p.uplink.hear(now, from, p.overdueAfter(message.Beat)); !lead {
		return
	}
	p.leadStamp = message.HoldStamp
	p.takePlans(now, from, message)
	for _, next := range message.Functions {
		if pressing, changed := p.decisions.HearPlan(next); pressing {
			p.hurry(now)
		} else if changed {
			p.within(now, p.tempo.steps)
		}
	}
}

// stepDown ends the open scale-outs. Those of a planner that dies are taken
// over from its members' reports instead.
func (p *planner) stepDown(now time.Duration) {
	for _, fn := range p.functions {
		p.log(p.decisions.Forget(now, fn.Name, "planning went back to "+p.Planner()+", which asks anew"))
	}
	p.member.decisions.ForgetScaleOuts()
	p.testimony.tellAt = now
	p.testify(now, nil)
}

func (p *planner) reportSoon(now time.Duration) {
	p.hurry(now)
	p.reporting.hurry(now)
}

// greetLead tells a new lead all that it needs.
func (p *planner) greetLead(now time.Duration) {
	p.distances.tellAt = now
	p.reportSoon(now)
}

func (p *planner) step(now time.Duration) {
	p.noteStall(now)
	functions := p.agenda.Load(now)
	p.tempo, p.reporting.tempo = siteTempo(len(p.fleet.Nodes(p.site)), functions), fleetTempo(len(p.fleet.Sites()), functions)
	live, period := p.callRoll(now)
	warm := len(live) == len(p.fleet.Nodes(p.site)) || !p.warmingUp(now)
	if !warm {
		period = tuning.SitePeriod
	}
	p.ran(now, period)

	in := site.Input{
		View: p.view(now), Since: p.since, Draining: p.draining, Doubtful: now < p.doubtUntil, Summarize: warm && p.reportIsDue(now, period),
	}
	readings := make([]weight.Reading, len(live))
	for i, n := range live {
		in.Nodes, readings[i] = append(in.Nodes, &n.Node), n.Heat.Weight
	}
	p.usualHeldUp = weight.Usual(readings, len(p.fleet.Nodes(p.site)))
	out := site.Output{Orders: make([][]plan.Order, len(live))}
	if warm {
		out = p.decide(in, live)
	} else {
		p.setLive(now, nil)
	}
	p.log(out.Events)
	p.testify(now, out.Events)
	for i, n := range live {
		p.sendOrders(now, period, n, out.Orders[i])
	}
	p.distances.probe(now)
	p.distances.check(now, out.Spill)
	if in.Summarize {
		steps := (p.reporting.tempo.messages + period - 1) / period // until the next report
		p.reportToLead(now, steps*period, len(live))
		if p.agenda.Backlog(now) && !in.Doubtful {
			p.within(now, tuning.FleetPeriod)
			p.reporting.within(now, tuning.FleetPeriod)
		}
	} else if warm && len(p.functions) > tuning.FewIdle && p.due > p.reporting.due+tuning.FleetSlack/2 {
		p.due = p.reporting.due + tuning.FleetSlack/2 // or steps for idle functions would put the report off too long
	}
}

// noteStall allows for this node having been held up, so that its members only seem to be silent.
func (p *planner) noteStall(now time.Duration) {
	if p.overdue(now, p.late.grace()+tuning.SiteSlack/2) {
		p.since = now
	}
	if p.overdue(now, p.late.rest()+tuning.IdlePeriod) {
		p.doubtUntil = now + tuning.IdlePeriod + tuning.SiteSlack
	}
}

// warmingUp says that some nodes may have yet to find this planner.
func (p *planner) warmingUp(now time.Duration) bool {
	return now < p.since+p.late.grace()+tuning.PlannerWarmUp
}

// callRoll returns the nodes that are reporting, and the period that the busiest of them calls for.
// While it warms up, it calls back those that have gone over to a stand-in.
func (p *planner) callRoll(now time.Duration) (live []*nodeState, period time.Duration) {
	period = tuning.IdlePeriod
	ownRank := p.fleet.Rank(p.self)
	for rank, name := range p.fleet.Nodes(p.site) {
		n := p.nodes[name]
		switch {
		case n != nil && n.Report != nil && now <= n.heardAt+p.overdueAfter(n.Report.Beat)+tuning.SiteSlack:
			live, period = append(live, n), min(period, p.tempo.stepsFor(n.Report.Next))
			if n.Report.Heat != nil { // it is as new as all else that the node has said, however seldom that reports
				n.HeatAt = now
			}
		case rank < ownRank: // it would never follow this one
		case p.warmingUp(now) && !p.lag.behind(now):
			p.send(now, name, &plan.Message{Orders: &plan.Orders{Beat: plan.Beat{Next: tuning.SitePeriod, Grace: p.late.grace()}}})
		}
	}
	return live, period
}

// reportIsDue is also true of a planner that goes idle. The lead expects it sooner than its next step, and would give the site up.
func (p *planner) reportIsDue(now, period time.Duration) bool {
	r := &p.reporting
	return now+tuning.MinGap >= r.due || r.last > 0 && period > r.due-r.last
}

func (p *planner) reportToLead(now, period time.Duration, nodes int) {
	p.reporting.ran(now, period)
	if lead := p.uplink.Leader(); lead != p.summariesTo {
		p.summariesTo = lead
		p.summaries.Restart()
	}
	p.summarizedAll = p.summarizedAll || !p.agenda.Unvisited()
	report := &plan.SiteReport{
		Beat: p.beat(now, period, p.leadStamp, room.PlannerToLead), Nodes: nodes, Catalog: p.lag.own, Behind: p.lag.behind(now),
		RoundTrips: p.distances.news(now), Unreachable: p.distances.unreachable, Partial: !p.summarizedAll,
	}
	report.Delta, report.Functions = p.summaries.Take(now)
	p.uplink.report(now, &plan.Message{SiteReport: report})
}
