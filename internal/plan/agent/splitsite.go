package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A site that is cut in two has a planner in each part. The lead plans with one of them, and only advises the other.

// adviceOnly is for a site's second planner, which must not repeat the first's work.
func adviceOnly(plans []plan.SitePlan) []plan.SitePlan {
	advice := make([]plan.SitePlan, len(plans))
	for i, p := range plans {
		p.Outlook.Floor = 0
		advice[i] = plan.SitePlan{Function: p.Function, Outlook: p.Outlook, Spill: p.Spill, Expecting: p.Expecting}
	}
	return advice
}

// offerSplitParts lets other sites sell through the nodes that follow a site's second planner.
// Those are cut from the rest of their site, and the plans know nothing of them.
func (l *lead) offerSplitParts(now time.Duration, plans [][]plan.SitePlan) {
	if len(l.planners) == len(l.sites) {
		return
	}
	for _, part := range l.planners {
		if slices.Contains(l.sites, &part.Site) || part.Report.Behind || !part.onTime(now) {
			continue
		}
		for _, summary := range part.Report.Functions {
			for i, site := range l.sites {
				at := slices.IndexFunc(plans[i], func(p plan.SitePlan) bool { return p.Function == summary.Function })
				if at < 0 || site.Name == part.Name || len(summary.Serving) == 0 {
					continue
				}
				p, roundTrip := &plans[i][at], cmp.Or(site.RoundTrips[part.Name], tuning.UnknownRoundTrip)
				p.Spill = append(p.Spill, route.Site{Nodes: summary.Serving, Weight: route.Standby, RoundTrip: roundTrip})
				p.Outlook.Unservable = false
			}
		}
	}
}

// floorSplitPart has the nodes that follow a site's second planner spend their own rights on what the counted
// nodes' rights cannot cover of a floor. No plan moves those rights, and a lead among them adds all that it reclaims.
func (l *lead) floorSplitPart(now time.Duration, part *plannerState, advice []plan.SitePlan) {
	if part.Report.Behind || !part.onTime(now) {
		return
	}
	view := l.view(now)
	for _, summary := range part.Report.Functions {
		at := slices.IndexFunc(advice, func(p plan.SitePlan) bool { return p.Function == summary.Function })
		if hold := view.Hold(summary.Function); at >= 0 && len(hold.Nodes) == 0 {
			outlook := &advice[at].Outlook
			uncovered := view.Function(summary.Function).Floor(hold) - outlook.FleetHeld
			outlook.Floor = max(0, min(uncovered, summary.Rights, summary.Spendable))
		}
	}
}
