package site

import (
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/demand"
)

// Calls come only once their caller has instances to make them. A function that went by its own traffic
// would start after its caller had, and each level of a chain would add a start's time.

// followCallers adds to each function's demand the calls that its callers' own demand will bring.
func followCallers(surveys []*survey) {
	callers := map[string][]*survey{}
	for _, s := range surveys {
		for _, callee := range s.fn.Calls {
			callers[callee] = append(callers[callee], s)
		}
	}
	var follow func(s *survey)
	follow = func(s *survey) {
		own := callers[s.fn.Name]
		delete(callers, s.fn.Name) // so that a cycle is gone round once
		expected := s.entry
		for _, caller := range own {
			if caller != s {
				follow(caller)
				expected = expected.Add(caller.unmadeCalls(s.fn.Name))
			}
		}
		if expected.Forecast(demand.NearFuture) > s.entry.Forecast(demand.NearFuture) {
			s.entry, s.awaited, s.activeAt = expected, expected.Sub(s.entry), s.Now
		}
	}
	for _, s := range surveys {
		follow(s)
	}
}

// wakeCallees starts a quiet chain all at once. Each link would otherwise wait for the one above to start and call it.
func (p *step) wakeCallees(surveys []*survey) {
	for callee := range p.calleesOf(surveys, (*survey).wakes) {
		p.state(callee).activeAt = p.Now
	}
}

// wakes reports whether requests wait for the function's first instance in the site.
func (s *survey) wakes() bool {
	ready := s.total(func(n *surveyed) int { return n.Ready })
	starting := s.total(func(n *surveyed) int { return n.Live - n.Stopping - n.Streaming })
	return ready == 0 && starting > 0 && s.activeAt == s.Now
}

// unmadeCalls must be called once in each step for each callee. It returns none for a function that is not growing,
// since one that its quota holds down will make no more calls however many requests it refuses.
func (s *survey) unmadeCalls(callee string) demand.Trend {
	var answered, made demand.Trend
	offered := s.entry.Add(s.imported)
	growing := offered.Slope() > 0 || s.awaited.Active()
	for _, n := range s.members {
		if n.Calls != nil {
			answered, made = answered.Add(n.Calls.Answered), made.Add(n.Calls.Made[callee])
		}
		growing = growing || n.Live > n.Ready || n.receiving()
	}
	if s.fanOuts == nil {
		s.fanOuts = map[string]demand.FanOut{}
	}
	fanOut := s.fanOuts[callee]
	fanOut.Learn(s.Now, answered, made)
	s.fanOuts[callee] = fanOut
	if !growing {
		return demand.Trend{}
	}
	return fanOut.Unmade(offered, made)
}

// linkCallees tells each claim those of the other functions that its own can reach.
func linkCallees(surveys []*survey) {
	byName := make(map[string]*survey, len(surveys))
	for _, s := range surveys {
		byName[s.fn.Name] = s
	}
	for _, s := range surveys {
		if len(s.fn.Calls) == 0 {
			continue
		}
		s.claim.Callees = map[*allot.Claim]bool{}
		for queue := []*survey{s}; len(queue) > 0; queue = queue[1:] {
			for _, name := range queue[0].fn.Calls {
				if callee := byName[name]; callee != nil && callee != s && !s.claim.Callees[&callee.claim] {
					s.claim.Callees[&callee.claim], queue = true, append(queue, callee)
					callee.claim.ServesMinimum = callee.claim.ServesMinimum || max(s.fn.Min, s.fn.Due) > 0
					callee.claim.OwesMinimum = callee.claim.OwesMinimum || s.claim.BelowMin
				}
			}
		}
	}
}

// divideSparingCallees keeps an instance's room for each function that an ending instance may yet call. It takes one division to tell which will end.
func (p *step) divideSparingCallees(surveys []*survey, free []allot.Free) *allot.Site {
	lastCalls := p.calleesOf(surveys, (*survey).stops)
	for _, s := range surveys {
		s.claim.LastCalls = lastCalls[s.fn.Name]
	}
	site := divide(surveys, free)
	awaited := p.calleesOf(surveys, func(s *survey) bool { return s.stops() || s.ends() || slices.ContainsFunc(surveys, s.willYieldTo) })
	if len(awaited) == 0 {
		return site
	}
	for _, s := range surveys {
		s.claim.Awaited = awaited[s.fn.Name] && (s.live() > 0 || s.plan.Outlook.Lasting == 0)
		for _, n := range s.members {
			place := &s.claim.Places[n.index]
			place.Allotted, place.Outranked, place.Lent = n.Live, false, false
		}
	}
	return divide(surveys, free)
}

func (s *survey) stops() bool {
	return slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Stopping > 0 })
}

// ends reports whether the function has an instance that is to make way, or that is neither ready nor wanted.
// One whose streams keep their grace does not count, since that may last an hour.
func (s *survey) ends() bool {
	surplus := s.total(func(n *surveyed) int { return n.Live - n.Streaming }) > s.want
	return slices.ContainsFunc(s.members, func(n *surveyed) bool {
		place, live := &s.claim.Places[n.index], n.Live
		if !place.Outranked {
			live -= n.Streaming
		}
		return place.Allotted < live || n.Ready < live && (surplus || n.room < live)
	})
}

// willYieldTo reports whether a floor that waits for images or rights may yet take one of the function's instances.
// The room that it takes meanwhile could not be had back for a callee.
func (s *survey) willYieldTo(other *survey) bool {
	floor, kept := max(other.fn.Min, other.fn.Due), max(s.claim.Min, s.claim.Held)
	if other.fn.Priority > s.fn.Priority && len(other.hold.Nodes) == 0 {
		floor, kept = max(floor, other.fn.Floor(other.hold)), s.claim.Min
	}
	if other == s || s.live() <= kept || other.elsewhere()+other.claim.Total() >= min(floor, other.fn.Quota) {
		return false
	}
	return slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Live > 0 && other.claim.Places[n.index].Most > 0 })
}

// elsewhere is the lasting instances in other sites.
func (s *survey) elsewhere() int { return max(0, s.plan.Outlook.Lasting-s.total((*surveyed).lasting)) }

func (s *survey) drains() bool {
	return slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Live > 0 && n.withinCeiling(1) == 0 })
}

// calleesOf returns the functions downstream of those that qualify. The next step leaves none of them out for being idle.
func (p *step) calleesOf(surveys []*survey, qualifies func(*survey) bool) (callees map[string]bool) {
	var graph chain.Graph
	for _, s := range surveys {
		if len(s.fn.Calls) == 0 || !qualifies(s) {
			continue
		}
		if graph == nil {
			graph, callees = plan.CallGraph(p.Deployed), map[string]bool{}
		}
		for _, callee := range graph.Downstream(s.fn.Name) {
			callees[callee], p.changed = true, append(p.changed, callee)
		}
	}
	return callees
}
