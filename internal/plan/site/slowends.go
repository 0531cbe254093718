package site

import (
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// No request is cut short for a priority, so room that a slow function has taken cannot be had back in time
// for a ramp. Such functions leave higher priorities up to half of each node, though those are idle.

// endsSlowly must be called in each step. It goes by the requests that are open as well as those that have ended.
func (s *survey) endsSlowly() bool {
	lingering := s.total(func(n *surveyed) int { return min(n.Lingering, n.Ready) })
	if s.service > tuning.SlowEnd || 2*lingering > s.total(func(n *surveyed) int { return n.Ready }) {
		s.claims.slowUntil = max(s.claims.slowUntil, s.Now+tuning.Horizon)
	}
	return s.Now < s.claims.slowUntil
}

// quotaAbove is the instances that higher priorities could come to run on each node.
func (p *step) quotaAbove(priority int) int {
	total := 0
	for _, fn := range p.Deployed {
		total += fn.Quota * btoi(fn.Priority > priority)
	}
	return (total + p.Fleet.Size() - 1) / p.Fleet.Size()
}

// confineSlowEnders sets the most instances that each slow function may have on a node.
func (p *step) confineSlowEnders(surveys []*survey) {
	slow, slowLive := map[*survey]bool{}, make([]int, len(p.Nodes))
	for _, s := range surveys {
		if s.endsSlowly() && s.live() > 0 {
			slow[s] = true
			for _, n := range s.members {
				slowLive[n.index] += n.Live
			}
		}
	}
	above := map[int]int{}
	for _, s := range surveys {
		// Requests can fill a node long before the first of them shows how long they take.
		untried := !s.timed && s.plan.Outlook.Service == 0
		if !slow[s] && !untried || !p.policy.Automatic() {
			continue
		}
		if _, known := above[s.fn.Priority]; !known {
			above[s.fn.Priority] = p.quotaAbove(s.fn.Priority)
		}
		asked := max(s.fn.Floor(s.hold), s.fn.Staged) // is not confined
		for _, n := range s.members {
			lent := n.Heat.Room - min(above[s.fn.Priority], n.Heat.Room/2)
			switch {
			case lent == n.Heat.Room:
			case slow[s] && 2*asked*len(slow) <= lent*p.Fleet.Size():
				n.confinedTo = max(lent-slowLive[n.index]+n.Live, lent/len(slow), n.kept(), s.pins[n.Name], 1)
				n.room, n.vacant = min(n.room, n.confinedTo), min(n.vacant, n.confinedTo)
			case asked <= lent:
				n.confinedTo = max(lent, n.Live)
			}
		}
	}
}

// confined says that the function is known to end slowly, and has less room for that.
func (s *survey) confined() bool {
	return s.Now < s.claims.slowUntil && s.total(func(n *surveyed) int { return n.confinedTo }) > 0
}

// confine narrows the node's allotment.
func (n *surveyed) confine() {
	if a := n.allotment; n.confinedTo > 0 {
		room := min(a.Room, n.confinedTo)
		n.allotment = allot.Allotment{Room: room, Capped: true, Extra: a.Limit(n.confinedTo) - room, MayTake: a.MayTake, Outranked: a.Outranked}
	}
}
