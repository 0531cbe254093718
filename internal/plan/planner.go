package plan

import (
	"time"

	"github.com/forktree/forktree/internal/plan/follow"
	"github.com/forktree/forktree/internal/plan/heat"
)

// plannerWarmUp is how long a new planner waits for the rest of its site to
// report before it decides anything. Members give up on the old one at about
// the same moment.
const plannerWarmUp = 60 * time.Millisecond

// planner is the role of one node in each site. This file has its messages;
// the site_*.go files have its decisions.
type planner struct {
	*Agent
	schedule
	since     time.Duration
	nodes     map[string]*nodeState
	states    map[string]*siteFunction
	distances distances
	// After a long stall, reports that waited to be read pass for new until then.
	doubtUntil time.Duration
	standbyAt  time.Duration // when standby copies may next be ordered

	uplink    uplink
	leadStamp uint64
	reporting schedule
}

type nodeState struct {
	name    string
	via     []string // the way that its last report came
	report  *Report
	heardAt time.Duration
	heat    heat.Report
	heatAt  time.Duration
}

func newPlanner(a *Agent, now time.Duration) *planner {
	p := &planner{
		Agent: a, since: now, uplink: uplink{Follower: follow.New(fleetSlack), agent: a, role: Lead},
		nodes: map[string]*nodeState{}, states: map[string]*siteFunction{},
		distances: distances{Agent: a, known: map[string]time.Duration{}, contacts: map[string]string{}, unanswered: map[string]int{}},
	}
	p.uplink.setCandidates(a.fleet.leads, a.fleet.relays)
	return p
}

func (p *planner) function(name string) *siteFunction {
	f := p.states[name]
	if f != nil {
		return f
	}
	f = &siteFunction{ordered: map[string]*ordered{}, placed: map[string]placement{}, activeAt: -never}
	// Until the lead is heard from, carry on with what the last planner said.
	if last := p.member.function(name).order; last.Routes != nil {
		f.plan = SitePlan{Outlook: last.Outlook, Spill: last.Routes.Sites}
	}
	p.states[name] = f
	return f
}

func (p *planner) hearReport(now time.Duration, from sender, report *Report) {
	n := p.nodes[from.node]
	if n == nil {
		n = &nodeState{name: from.node, heat: p.member.typical(), heatAt: now - time.Minute}
		p.nodes[from.node] = n
	}
	if n.report == nil || report.Next < n.report.Next || pressing(n.report, report) {
		p.reportSoon(now)
	}
	for i := 0; n.report != nil && i < min(len(n.report.Functions), len(report.Functions)); i++ {
		if is := &report.Functions[i]; is.Rights > n.report.Functions[i].Rights {
			p.function(is.Function).rightsCameAt = now
		}
	}
	n.report, n.heardAt, n.via = report, now, from.via
	if report.Heat != nil {
		n.heat, n.heatAt = *report.Heat, now
	}
	p.within(now, report.Next)
}

// pressing reports whether a node has gained an image, or refused one.
func pressing(before, after *Report) bool {
	for i := range min(len(before.Functions), len(after.Functions)) {
		was, is := &before.Functions[i], &after.Functions[i]
		if was.Capacity == 0 && is.Capacity > 0 || was.Slow && !is.Slow || was.Refusal == "" && is.Refusal != "" {
			return true
		}
	}
	return false
}

func (p *planner) hearPlan(now time.Duration, from sender, plan *Plan) {
	if lead, _ := p.uplink.hear(now, from, plan.Next); !lead {
		return
	}
	p.leadStamp = plan.HoldStamp
	for _, sp := range plan.Functions {
		f := p.function(sp.Function)
		if sp.Outlook.Floor != f.plan.Outlook.Floor || len(sp.Import) > len(f.plan.Import) || len(sp.Doors) > len(f.plan.Doors) {
			p.hurry(now)
		}
		if sp.Outlook != f.plan.Outlook || len(sp.Give) > 0 || len(sp.Spill) != len(f.plan.Spill) {
			p.within(now, sitePeriod)
		}
		if len(sp.Give) > 0 {
			f.leaving, f.recalled, f.retained = sp.Give, sp.Recall, sp.Retain
		}
		f.plan = sp
	}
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
	if p.last > 0 && now > p.due+siteSlack/2 {
		p.since = now // this node was held up, so its members only seem to be silent
	}
	if p.last > 0 && now > p.due+idlePeriod {
		p.doubtUntil = now + idlePeriod + siteSlack
	}
	period := idlePeriod
	var live []*nodeState
	for _, name := range p.fleet.nodes[p.site] {
		n := p.nodes[name]
		switch {
		case n != nil && now <= n.heardAt+n.report.Next+siteSlack:
			live = append(live, n)
			period = min(period, n.report.Next)
		case now < p.since+plannerWarmUp:
			// Call back those that have gone over to a stand-in.
			p.send(now, name, &Message{Orders: &Orders{Beat: Beat{Next: sitePeriod}}})
		}
	}
	warm := len(live) == len(p.fleet.nodes[p.site]) || now >= p.since+plannerWarmUp
	if !warm {
		period = sitePeriod
	}
	p.ran(now, period)

	orders := make([]Orders, len(live))
	var surveys []*survey
	if warm {
		for _, fn := range p.functions {
			s := p.survey(now, fn, live)
			s.decide(orders)
			surveys = append(surveys, s)
		}
		p.planStandby(now, surveys, live, orders)
	}
	for i, n := range live {
		orders[i].Beat = p.holds.beat(now, period, n.report.HoldStamp)
		p.send(now, n.name, &Message{Orders: &orders[i]}, n.via...)
	}
	p.distances.probe(now)
	p.distances.check(now, surveys)
	if warm && now+minGap >= p.reporting.due {
		p.reportToLead(now, max(period, fleetPeriod), len(live), surveys)
	}
}

func (p *planner) reportToLead(now, period time.Duration, nodes int, surveys []*survey) {
	p.reporting.ran(now, period)
	report := &SiteReport{
		Beat: p.holds.beat(now, period, p.leadStamp), Nodes: nodes,
		RoundTrips: p.distances.news(now), Unreachable: p.distances.unreachable,
	}
	for _, s := range surveys {
		report.Functions = append(report.Functions, s.summary())
	}
	p.uplink.report(now, &Message{SiteReport: report})
}
