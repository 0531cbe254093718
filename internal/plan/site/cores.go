package site

import (
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// Once the cores are full, requests take longer, which reads as more demand. More instances would then only
// cost their starts, and slow the others further. So demand gets no more than the cores can keep busy.
// A hold, a minimum or a schedule is not limited. journal/decisions/cores.md has the evidence.

// A peak is a figure that rises at once, and falls only after tuning.CoresLinger.
type peak struct {
	value float64
	until time.Duration
}

func (p peak) with(now time.Duration, value float64) peak {
	if value >= p.value || now >= p.until {
		return peak{value, now + tuning.CoresLinger}
	}
	return p
}

// weighCores works out how many instances each node's cores can keep busy.
func (s *survey) weighCores() {
	var used, busy float64
	for _, n := range s.members {
		used, busy = used+n.Usage.Cores, busy+n.busy()
	}
	if busy > 0 {
		// A nearly idle instance's timers would pass for a huge cost of its few requests.
		s.coresEach = min(used/busy, max(1, used/float64(max(1, s.total(func(n *surveyed) int { return n.Ready })))))
	}
	peaks := s.runnable
	s.runnable = map[string]peak{}
	for _, n := range s.members {
		n.runnable = float64(n.room)
		if s.coresEach > 0 && n.Heat.Cores > 0 && s.Now-n.HeatAt < tuning.OrderLasts {
			n.cores = n.availableCores()
			s.runnable[n.Name] = peaks[n.Name].with(s.Now, n.busy()+(n.cores-n.Usage.Cores)/s.coresEach)
			n.runnable = min(n.runnable, s.runnable[n.Name].value)
		}
		n.runnable = max(n.runnable, float64(n.Live))
	}
}

// busy counts slow requests as soon as they are reported, which is before they are measured.
func (n *surveyed) busy() float64 { return max(n.Usage.Busy, min(n.Claimed, float64(n.Ready))) }

// availableCores is what the function uses on the node, and its part of the idle cores. Where others
// have filled those, it still has a claim to some, which it can only win by running instances.
func (n *surveyed) availableCores() float64 {
	nodes, functions := float64(1+n.Heat.Neighbours), 1
	for i := range n.Report.Functions {
		other := &n.Report.Functions[i]
		functions += btoi(other.Function != n.Function && other.Usage.Cores > n.Usage.Cores/2)
	}
	idle := n.Heat.Cores * n.Heat.IdleCPU
	part := max(1/nodes, n.Usage.Cores/max(n.Heat.Cores-idle, n.Usage.Cores, 1e-9))
	return max(n.Usage.Cores+part*idle, tuning.ClaimedCores*n.Heat.Cores/nodes/float64(functions))
}

// coresAllow is the most instances that add answers on the nodes that qualify. It is one at least.
func (s *survey) coresAllow(qualifies func(*surveyed) bool) int {
	total := 0.0
	for _, n := range s.members {
		total += n.runnable * float64(btoi(qualifies(n)))
	}
	return max(1, int(math.Round(total)))
}

// withinCores lowers a node's room to what its cores could run if they did nothing else. The idle
// ones would be no guide to where images should go, since copies use them up.
func (s *survey) withinCores(n *surveyed, room int) int {
	if n.cores == 0 {
		return room
	}
	most := max(n.runnable, n.Heat.Cores/float64(1+n.Heat.Neighbours)/s.coresEach)
	return int(min(float64(room), math.Ceil(most)))
}

// allowance rounds down, or nodes that share a core would each start an instance for it. Their fractions add up to targets.
func (n *surveyed) allowance() pool.Allowance {
	if n.cores == 0 {
		return pool.Allowance{}
	}
	return pool.Allowance{Cores: n.cores, Instances: max(n.target, int(n.runnable))}
}
