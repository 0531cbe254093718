package plan

import (
	"cmp"
	"slices"
	"time"
)

const (
	// leadWarmUp is how long a new lead waits for the other sites to report.
	leadWarmUp = 250 * time.Millisecond
	// cutOff is the distance between sites that cannot reach each other. Any other
	// site is nearer, but the pair is still tried when there is no other.
	cutOff = time.Minute
	// unknownRoundTrip stands in for one that has not been measured.
	unknownRoundTrip = 50 * time.Millisecond
)

// lead is the role of one node in the fleet. This file has its messages; the
// fleet_*.go files have its decisions.
type lead struct {
	*Agent
	schedule
	since    time.Duration
	planners []*plannerState // sorted by site
	states   map[string]*fleetFunction
	// After a long stall, reports that waited to be read pass for new until then.
	doubtUntil time.Duration

	// The live sites as of the last step, and the distances between them.
	sites      []*plannerState
	roundTrips [][]time.Duration
	distances  [][]time.Duration // the same, or cutOff
	nearest    [][]int           // for each site, the others by distance
	remeasure  time.Duration
}

type plannerState struct {
	node, site string
	via        []string // the way that its last report came
	report     *SiteReport
	heardAt    time.Duration
	roundTrips map[string]time.Duration
}

func newLead(a *Agent, now time.Duration) *lead {
	return &lead{Agent: a, since: now, states: map[string]*fleetFunction{}}
}

func (l *lead) hearReport(now time.Duration, from sender, site string, report *SiteReport) {
	at, found := slices.BinarySearchFunc(l.planners, from.node, func(p *plannerState, node string) int {
		return cmp.Or(cmp.Compare(p.site, site), cmp.Compare(p.node, node))
	})
	if !found {
		l.planners = slices.Insert(l.planners, at, &plannerState{node: from.node, site: site})
	}
	p := l.planners[at]
	if p.report == nil || report.Next < p.report.Next {
		l.within(now, sitePeriod)
	}
	if p.report != nil && !slices.Equal(p.report.Unreachable, report.Unreachable) {
		l.remeasure = now
	}
	p.report, p.heardAt, p.via = report, now, from.via
	if len(report.RoundTrips) > 0 {
		if len(report.RoundTrips) > len(p.roundTrips) {
			l.remeasure = min(l.remeasure, now+fleetSlack)
		}
		p.roundTrips = report.RoundTrips
	}
	l.within(now, report.Next)
}

// step reports whether any planner is left.
func (l *lead) step(now time.Duration) bool {
	if l.last > 0 && now > l.due+idlePeriod {
		l.doubtUntil = now + idlePeriod + fleetSlack
	}
	if stalled := l.last > 0 && now > l.due+fleetSlack/2; stalled {
		for _, p := range l.planners {
			p.heardAt += now - max(l.due, p.heardAt)
		}
	}
	l.planners = slices.DeleteFunc(l.planners, func(p *plannerState) bool {
		return now > p.heardAt+p.report.Next+fleetSlack
	})
	period := idlePeriod
	for _, p := range l.planners {
		period = min(period, p.report.Next)
	}
	l.chooseSites(now)
	warm := len(l.sites) >= len(l.fleet.sites) || now >= l.since+leadWarmUp
	if !warm {
		period = fleetPeriod
	}
	l.ran(now, period)

	plans := make([][]SitePlan, len(l.sites))
	if warm {
		for _, fn := range l.functions {
			l.census(now, fn).decide(plans)
		}
	}
	at := 0
	for _, p := range slices.Clone(l.planners) {
		for l.sites[at].site != p.site {
			at++
		}
		plan := &Plan{Beat: l.holds.beat(now, period, p.report.HoldStamp)}
		if l.sites[at] == p {
			plan.Functions = plans[at]
		} else {
			plan.Functions = adviceOnly(plans[at])
		}
		l.send(now, p.node, &Message{Plan: plan}, p.via...)
	}
	return len(l.planners) > 0
}

// adviceOnly is for a site's second planner, which must not repeat the first's work.
func adviceOnly(plans []SitePlan) []SitePlan {
	advice := make([]SitePlan, len(plans))
	for i, p := range plans {
		p.Outlook.Floor = 0
		advice[i] = SitePlan{Function: p.Function, Outlook: p.Outlook, Spill: p.Spill, Expecting: p.Expecting}
	}
	return advice
}

// chooseSites picks one planner to speak for each site: the one that is on
// time, and among those the one that the most nodes follow.
func (l *lead) chooseSites(now time.Duration) {
	standing := func(p *plannerState) int {
		return p.report.Nodes * (1 + 1000*btoi(now < p.heardAt+p.report.Next+siteSlack))
	}
	var sites []*plannerState
	for _, p := range l.planners {
		if last := len(sites) - 1; last < 0 || sites[last].site != p.site {
			sites = append(sites, p)
		} else if standing(p) > standing(sites[last]) {
			sites[last] = p
		}
	}
	if !slices.Equal(sites, l.sites) || now >= l.remeasure {
		l.sites, l.remeasure = sites, now+5*time.Second
		l.measure()
	}
}

func (l *lead) measure() {
	l.roundTrips, l.nearest = make([][]time.Duration, len(l.sites)), make([][]int, len(l.sites))
	l.distances = make([][]time.Duration, len(l.sites))
	for i, from := range l.sites {
		row, distance := make([]time.Duration, len(l.sites)), make([]time.Duration, len(l.sites))
		for j, to := range l.sites {
			if i == j {
				continue
			}
			there, back := from.roundTrips[to.site], to.roundTrips[from.site]
			row[j] = min(cmp.Or(there, back, unknownRoundTrip), cmp.Or(back, there, unknownRoundTrip))
			if distance[j] = row[j]; slices.Contains(from.report.Unreachable, to.site) || slices.Contains(to.report.Unreachable, from.site) {
				distance[j] = cutOff
			}
			l.nearest[i] = append(l.nearest[i], j)
		}
		slices.SortStableFunc(l.nearest[i], func(a, b int) int { return cmp.Compare(distance[a], distance[b]) })
		l.roundTrips[i], l.distances[i] = row, distance
	}
}
