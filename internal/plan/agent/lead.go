package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agenda"
	"github.com/forktree/forktree/internal/plan/delta"
	"github.com/forktree/forktree/internal/plan/fleet"
	"github.com/forktree/forktree/internal/plan/room"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// lead is the role of one node in the fleet: it gathers the sites' reports for a
// fleet.Planner, and sends them its plans.
type lead struct {
	*Agent
	schedule
	since     time.Duration
	planners  []*plannerState // sorted by site
	decisions *fleet.Planner
	// After a long stall, reports that waited to be read pass for new until then.
	doubtUntil time.Duration

	// The live sites as of the last step, and the distances between them.
	sites     []*fleet.Site
	siteMap   *fleet.Map
	remeasure time.Duration

	agenda agenda.Agenda
}

type plannerState struct {
	fleet.Site
	node    string
	via     []string // the way that its last report came
	heardAt time.Duration

	summaries delta.Receiver[plan.SiteSummary]
	plans     delta.Sender[plan.SitePlan]
}

func newLead(a *Agent, now time.Duration) *lead {
	l := &lead{Agent: a, since: now, decisions: fleet.New(a.policy)}
	l.agenda.SetFunctions(a.functions)
	return l
}

func (l *lead) hearReport(now time.Duration, from sender, site string, report *plan.SiteReport) {
	at, found := slices.BinarySearchFunc(l.planners, from.node, func(p *plannerState, node string) int {
		return cmp.Or(cmp.Compare(p.Name, site), cmp.Compare(p.node, node))
	})
	p := &plannerState{node: from.node, Site: fleet.Site{Name: site}}
	if found {
		p = l.planners[at]
	}
	meetsHold := l.meetsHold(p, report, now)
	if !l.takeReport(now, p, report) {
		l.askAgain(now, from, plan.SummaryTable, report.Delta)
		return
	}
	if !found {
		l.planners = slices.Insert(l.planners, at, p)
	}
	if p.Report == nil || report.Next < p.Report.Next {
		l.within(now, max(tuning.SitePeriod, l.tempo.gap))
	}
	if p.Report != nil && !slices.Equal(p.Report.Unreachable, report.Unreachable) {
		l.remeasure = now
		l.agenda.AllChanged()
	}
	if meetsHold {
		l.hurry(now)
	}
	latest := *report
	latest.Functions = nil // each step fills in its own
	if p.Report != nil {
		latest.Functions = p.Report.Functions
	}
	p.Report, p.heardAt, p.via = &latest, now, from.via
	if len(report.RoundTrips) > 0 {
		if len(report.RoundTrips) > len(p.RoundTrips) {
			l.remeasure = min(l.remeasure, now+tuning.FleetSlack)
		}
		p.RoundTrips = report.RoundTrips
	}
	l.within(now, max(report.Next, l.tempo.steps))
}

// meetsHold reports whether a planner's next report brings some function up to its scale request.
func (l *lead) meetsHold(p *plannerState, next *plan.SiteReport, now time.Duration) bool {
	for i := range next.Functions {
		sum := &next.Functions[i]
		short := l.holds.Current(now, sum.Function).Instances
		if short == 0 || sum.Ready <= p.ready(sum.Function) {
			continue
		}
		for _, other := range l.planners {
			short -= other.ready(sum.Function)
		}
		if short > 0 && sum.Ready-p.ready(sum.Function) >= short {
			return true
		}
	}
	return false
}

func (p *plannerState) ready(function string) int {
	if sum := p.summaries.Get(function); sum != nil {
		return sum.Ready
	}
	return 0
}

// step reports whether any planner is left.
func (l *lead) step(now time.Duration) bool {
	l.noteStall(now)
	l.dropSilent(now)
	l.tempo = fleetTempo(len(l.fleet.Sites()), l.agenda.Load(now))
	period := tuning.IdlePeriod
	for _, p := range l.planners {
		period = min(period, max(p.Report.Next, l.tempo.steps))
	}
	l.chooseSites(now)
	warm := len(l.sites) >= len(l.fleet.Sites()) || now >= l.since+tuning.LeadWarmUp
	if !warm {
		period = tuning.FleetPeriod
		l.agenda.Pause(now)
	}
	l.ran(now, period)

	plans := make([][]plan.SitePlan, len(l.sites))
	if warm {
		view := l.view(now)
		view.Functions = l.chooseFunctions(now)
		if l.agenda.Backlog(now) && now >= l.doubtUntil {
			l.within(now, tuning.FleetPeriod)
		}
		plans = l.decisions.Step(fleet.Input{View: view, Sites: l.sites, Map: l.siteMap, Doubtful: now < l.doubtUntil})
		l.out.Decisions += len(view.Functions) * len(l.sites)
		l.offerSplitParts(now, plans)
	}
	l.sendPlans(now, period, plans)
	return len(l.planners) > 0
}

// noteStall does not count against the planners the time for which this node was held up.
func (l *lead) noteStall(now time.Duration) {
	if l.overdue(now, l.late.rest()+tuning.IdlePeriod) {
		l.doubtUntil = now + tuning.IdlePeriod + tuning.FleetSlack
	}
	if l.overdue(now, l.late.grace()+tuning.FleetSlack/2) {
		for _, p := range l.planners {
			p.heardAt += now - max(l.due, p.heardAt)
		}
	}
}

func (l *lead) dropSilent(now time.Duration) {
	heard := len(l.planners)
	l.planners = slices.DeleteFunc(l.planners, func(p *plannerState) bool {
		return now > p.heardAt+l.overdueAfter(p.Report.Beat)+tuning.FleetSlack
	})
	if len(l.planners) < heard {
		l.agenda.Pause(now)
		l.agenda.AllChanged()
	}
}

// sendPlans takes those of each of the live sites.
func (l *lead) sendPlans(now, period time.Duration, plans [][]plan.SitePlan) {
	at := 0
	for _, p := range slices.Clone(l.planners) {
		for l.sites[at].Name != p.Name {
			at++
		}
		message := &plan.Plan{Beat: l.beat(now, period, p.Report.HoldStamp, room.LeadToPlanner)}
		if l.sites[at] == &p.Site {
			message.Functions = plans[at]
		} else {
			message.Functions = adviceOnly(plans[at])
			l.floorSplitPart(now, p, message.Functions)
		}
		l.listFurther(p, message.Functions)
		l.trimPlan(now, p, message)
		l.send(now, p.node, &plan.Message{Plan: message}, p.via...)
	}
}

// listFurther names every other site that serves, for each function that has a lost node under this planner.
func (l *lead) listFurther(p *plannerState, plans []plan.SitePlan) {
	for _, asking := range p.Report.Functions {
		if !asking.Lost {
			continue
		}
		at := slices.IndexFunc(plans, func(p plan.SitePlan) bool { return p.Function == asking.Function })
		if at < 0 {
			continue
		}
		for _, site := range l.sites {
			for _, s := range site.Report.Functions {
				listed := func(near route.Site) bool { return near.Nodes[0] == s.Serving[0] }
				if s.Function != asking.Function || site.Name == p.Name || len(s.Serving) == 0 || slices.ContainsFunc(plans[at].Spill, listed) {
					continue
				}
				roundTrip := cmp.Or(p.RoundTrips[site.Name], site.RoundTrips[p.Name], tuning.UnknownRoundTrip)
				plans[at].Further = append(plans[at].Further, route.Site{Nodes: s.Serving, Weight: route.Standby, RoundTrip: roundTrip})
			}
		}
	}
}

func (p *plannerState) onTime(now time.Duration) bool {
	return now < p.heardAt+p.Report.Next+p.Report.Grace+tuning.SiteSlack
}

// Reporting counts the nodes whose reports reach this one as the lead.
func (a *Agent) Reporting() (nodes int) {
	if a.lead != nil {
		for _, site := range a.lead.sites {
			nodes += site.Report.Nodes
		}
	}
	return nodes
}

// chooseSites picks one planner to speak for each site: one that is not behind, among
// those one that is on time, and among those the one that the most nodes follow.
func (l *lead) chooseSites(now time.Duration) {
	standing := func(p *plannerState) int {
		return btoi(!p.Report.Behind)<<30 + p.Report.Nodes*(1+1000*btoi(p.onTime(now)))
	}
	var sites []*fleet.Site
	var speaker *plannerState
	for _, p := range l.planners {
		if speaker == nil || speaker.Name != p.Name {
			sites, speaker = append(sites, &p.Site), p
		} else if cmp.Or(standing(p)-standing(speaker), l.fleet.Rank(speaker.node)-l.fleet.Rank(p.node)) > 0 {
			sites[len(sites)-1], speaker = &p.Site, p
		}
	}
	if !slices.Equal(sites, l.sites) {
		l.agenda.AllChanged()
	}
	if !slices.Equal(sites, l.sites) || now >= l.remeasure {
		l.sites, l.siteMap, l.remeasure = sites, fleet.NewMap(sites), now+5*time.Second
	}
}
