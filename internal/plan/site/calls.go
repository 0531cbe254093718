package site

import (
	"github.com/forktree/forktree/internal/plan/allot"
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
				}
			}
		}
	}
}
