// Package fleet plans between sites: each one's part of a floor, where its excess
// requests go, which sites send it an image, and how quota rights move. It has no I/O
// and no clock, and knows nothing of how messages travel.
package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A Planner remembers the fleet's plans between steps. The node that runs it is the lead.
type Planner struct {
	policy plan.Policy
	states map[string]*function
	loans  map[string]loan // the open ones, by callee

	steppedAt time.Duration
}

// New returns a planner that remembers nothing.
func New(policy plan.Policy) *Planner {
	return &Planner{policy: policy, states: map[string]*function{}, loans: map[string]loan{}}
}

// A Site is the latest that is known of one site.
type Site struct {
	Name       string
	Report     *plan.SiteReport
	RoundTrips map[string]time.Duration // from the last report that had any
}

// summary returns nil if the site does not know the function.
func (s *Site) summary(function string) *plan.SiteSummary {
	for i := range s.Report.Functions {
		if summary := &s.Report.Functions[i]; summary.Function == function {
			return summary
		}
	}
	return nil
}

// Input is all that a step goes by, beside what the planner remembers.
type Input struct {
	plan.View
	Sites []*Site // those that are reporting
	Map   *Map    // of the same sites, in the same order
	// Doubtful says that the lead has been stalled, so that old reports may pass for new.
	Doubtful bool
}

// Step returns, for each site of the input, the plans of its functions.
func (p *Planner) Step(in Input) [][]plan.SitePlan {
	plans := make([][]plan.SitePlan, len(in.Sites))
	for i := range plans {
		plans[i] = make([]plan.SitePlan, 0, len(in.Functions))
	}
	called := map[string]bool{}
	for _, fn := range in.Functions {
		for _, callee := range fn.Calls {
			called[callee] = true
		}
	}
	for _, fn := range in.Functions {
		c := p.census(in, fn)
		c.called, c.chained = called[fn.Name], len(fn.Calls) > 0 || called[fn.Name]
		c.decide(plans, p.loans)
	}
	p.steppedAt = in.Now
	return plans
}

// Forget drops a function's plans.
func (p *Planner) Forget(function string) {
	delete(p.states, function)
	delete(p.loans, function)
}

// A Map holds the distances between sites.
type Map struct {
	roundTrips [][]time.Duration
	distances  [][]time.Duration // the same, or tuning.CutOff
	nearest    [][]int           // for each site, the others by distance
}

// NewMap goes by what the sites have measured. It takes time in the square of their number.
func NewMap(sites []*Site) *Map {
	m := &Map{}
	m.roundTrips, m.nearest = make([][]time.Duration, len(sites)), make([][]int, len(sites))
	m.distances = make([][]time.Duration, len(sites))
	for i, from := range sites {
		row, distance := make([]time.Duration, len(sites)), make([]time.Duration, len(sites))
		for j, to := range sites {
			if i == j {
				continue
			}
			there, back := from.RoundTrips[to.Name], to.RoundTrips[from.Name]
			row[j] = min(cmp.Or(there, back, tuning.UnknownRoundTrip), cmp.Or(back, there, tuning.UnknownRoundTrip))
			if distance[j] = row[j]; slices.Contains(from.Report.Unreachable, to.Name) || slices.Contains(to.Report.Unreachable, from.Name) {
				distance[j] = tuning.CutOff
			}
			m.nearest[i] = append(m.nearest[i], j)
		}
		slices.SortStableFunc(m.nearest[i], func(a, b int) int { return cmp.Compare(distance[a], distance[b]) })
		m.roundTrips[i], m.distances[i] = row, distance
	}
	return m
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
