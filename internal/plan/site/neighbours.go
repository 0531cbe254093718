package site

import (
	"math"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// When several functions rise together, one's clones and copies take the room and the cores that another's requests need.
// The rules here change nothing for a function that is the only busy one. journal/decisions/shop-placement.md has the evidence.

// A crowd is the busy functions on one node.
type crowd struct {
	instances float64 // that they are expected to run there
	priority  int     // the highest of those that run there
}

// isBusy leaves out a trickle of requests, which has one instance, and a canary, which is counted with its function.
func (s *survey) isBusy() bool { return s.want > 1 && plan.FunctionOf(s.fn.Name) == s.fn.Name }

// weighCrowds takes the surveys once they are sized. Each is expected to spread evenly over its holders.
func (p *step) weighCrowds(surveys []*survey) {
	p.crowds = slices.Repeat([]crowd{{priority: math.MinInt}}, len(p.Nodes))
	room, wanted := 0, 0
	for _, n := range p.Nodes {
		room += n.Heat.Room
	}
	for _, s := range surveys {
		wanted += s.want * btoi(s.isBusy())
	}
	for _, s := range surveys {
		s.neighboursShare = float64(wanted-s.want*btoi(s.isBusy())) / float64(max(1, room))
		if !s.isBusy() {
			continue
		}
		p.busyFunctions = append(p.busyFunctions, s)
		holders := s.where((*surveyed).equipped)
		for _, n := range holders {
			c := &p.crowds[n.index]
			n.expects = float64(max(s.want, s.prepare)) / float64(len(holders))
			c.instances += n.expects
			if n.Live > 0 {
				c.priority = max(c.priority, s.fn.Priority)
			}
		}
	}
}

// hasBusyNeighbours says that other functions want a good part of the site.
func (s *survey) hasBusyNeighbours() bool {
	return s.neighboursShare > tuning.CrowdedShare
}

// appeal weighs a holder's part of the function's instances. So a function with many holders leaves a node to one that has few,
// and a starved node has as few instances as it has buyers.
func (s *survey) appeal(n *surveyed) float64 {
	if s.neighboursShare == 0 {
		return n.Heat.Weight.Share()
	}
	return n.Heat.Weight.Share() * s.policy.Appeal((s.crowds[n.index].instances-n.expects)/float64(max(1, n.Heat.Room)))
}

// disturbs says that a copy to the node would take cores from the requests of a higher priority.
func (s *survey) disturbs(n *surveyed) bool {
	return s.hasBusyNeighbours() && s.crowds[n.index].priority > s.fn.Priority
}

// isAskedFor says that a scale request, a minimum, a schedule or a canary waits for holders.
func (s *survey) isAskedFor() bool {
	canary := plan.FunctionOf(s.fn.Name) != s.fn.Name
	return canary || s.fn.Staged > 0 || s.pins != nil || s.plan.Outlook.Floor > s.total((*surveyed).lasting)
}

// canWait says that a copy would save the function hops and no requests, since the fleet's holders can carry it.
// It does not wait for the sake of lower priorities.
func (s *survey) canWait() bool {
	matters := func(other *survey) bool { return other != s && other.fn.Priority >= s.fn.Priority }
	return s.hasBusyNeighbours() && s.plan.Holders != plan.TooFew && !s.isAskedFor() && slices.ContainsFunc(s.busyFunctions, matters)
}

// unhurried says that the copy to a node began at a gentle pace, and can go on so.
func (s *survey) unhurried(n *surveyed) bool { return s.placed[n.Name].unhurried && s.canWait() }

// hurryIfSwamped ends the gentle pace for good once requests pile up at full holders. The lead may have been lost with its site.
func (s *survey) hurryIfSwamped() {
	room := float64(s.total(func(n *surveyed) int { return s.counted(n) * btoi(n.fast()) }))
	if room == 0 || (s.open-room)/room*s.service.Seconds() < tuning.ReactionTime.Seconds() {
		return
	}
	for node, p := range s.placed {
		p.unhurried = false
		s.placed[node] = p
	}
}

// disturbingCopies is how many of a site's nodes may be getting one function's image, if another has to bear with that.
func disturbingCopies(nodes int) int { return (nodes + 7) / 8 }

// besideNeighbours narrows the candidates for a copy to those where it disturbs nobody, and adds room enough to repay its cores.
// A function that is short of holders and has no such candidate takes the others, a few at a time.
func (c *choice) besideNeighbours(candidates []heat.Prediction) []heat.Prediction {
	if len(candidates) == 0 || !c.hasBusyNeighbours() || c.isAskedFor() {
		return candidates
	}
	if c.canWait() {
		copying := c.copying()
		if len(copying) >= forecastCopies(len(c.Nodes)) {
			return nil
		}
		candidates = slices.DeleteFunc(candidates, func(p heat.Prediction) bool { return copying[p.Node] })
	}
	harmless := slices.DeleteFunc(slices.Clone(candidates), func(p heat.Prediction) bool {
		return c.disturbs(c.member(p.Node)) || p.Saves < tuning.CrowdedCopyGain*p.Costs
	})
	underWay := len(c.joiners) + len(c.where((*surveyed).receiving))
	if len(harmless) == 0 && c.plan.Holders != plan.Ample && underWay < disturbingCopies(len(c.Nodes)) {
		return candidates
	}
	return harmless
}

// copying returns the nodes that an image is on its way to, of this function or a busy one.
func (c *choice) copying() map[string]bool {
	nodes := map[string]bool{}
	for _, j := range c.joiners {
		nodes[j.Name] = true
	}
	for _, s := range append([]*survey{c.survey}, c.busyFunctions...) {
		for _, n := range s.where((*surveyed).receiving) {
			nodes[n.Name] = true
		}
	}
	return nodes
}

// limitStarts leaves a node cores for a higher priority's requests. A server's restore keeps one busy for as long as it takes.
func (s *survey) limitStarts() {
	if s.startTime < tuning.SitePeriod || s.startsSlowly() {
		return
	}
	for _, n := range s.where(s.disturbs) {
		n.runnable = min(n.runnable, float64(n.Ready)+max(1, math.Floor(tuning.CrowdedStartCores*n.Heat.Cores)))
	}
}
