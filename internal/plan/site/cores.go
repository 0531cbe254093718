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

// An estimate is of the instances that a node's cores can run. Each reading of it is noisy.
type estimate struct {
	instances float64
	at        time.Duration
}

// highest is for quick starts, where one too many costs little. A wave of them fills the cores only for a moment.
func (e estimate) highest(now time.Duration, reading float64) estimate {
	if reading >= e.instances || now >= e.at+tuning.CoresLinger {
		return estimate{reading, now}
	}
	return e
}

// mean is for slow starts, where one too many takes a core from the requests for seconds.
func (e estimate) mean(now time.Duration, reading float64) estimate {
	kept := math.Exp(float64(e.at-now) / float64(tuning.CoresLinger))
	return estimate{kept*e.instances + (1-kept)*reading, now}
}

// weighCores works out how many instances each node's cores can keep busy.
func (s *survey) weighCores() {
	var used, busy float64
	running := s.total(func(n *surveyed) int { return btoi(n.runs()) })
	for _, n := range s.members {
		used, busy = used+n.Usage.Cores, busy+n.busy()
	}
	if busy > 0 {
		// A nearly idle instance's timers would pass for a huge cost of its few requests.
		s.coresEach = min(used/busy, max(1, used/float64(max(1, s.total(func(n *surveyed) int { return n.Ready })))))
	}
	if s.presentLoad() < float64(s.total((*surveyed).lasting)) {
		s.keptUpAt = s.Now
	}
	earlier, update := s.runnable, estimate.highest
	if s.startsSlowly() {
		update = estimate.mean
	}
	s.runnable = map[string]estimate{}
	for _, n := range s.members {
		n.runnable, n.worthKeeping = float64(n.room), n.Live
		if s.coresEach > 0 && n.Heat.Cores > 0 && s.Now-n.HeatAt < tuning.OrderLasts {
			n.cores = n.Usage.Cores + n.furtherCores(used/float64(len(s.members)))*s.sharesOfCores(n, running)
			s.runnable[n.Name] = update(earlier[n.Name], s.Now, min(n.runnable, n.busy()+(n.cores-n.Usage.Cores)/s.coresEach))
			n.runnable = min(n.runnable, s.runnable[n.Name].instances)
			s.thinOut(n)
		}
	}
}

// sharesOfCores is how many nodes' further cores one may use. On a shared machine, those that can run the function have the others' too.
func (s *survey) sharesOfCores(n *surveyed, running int) float64 {
	if !n.runs() {
		return 1
	}
	return max(1, float64(min(len(s.members), 1+n.Heat.Neighbours))/float64(running))
}

// thinOut ends instances that a stall or a wrong forecast has brought, once they plainly do little but take turns on full cores.
// Should they have been waiting for a host instead, cores fall idle and they come back.
func (s *survey) thinOut(n *surveyed) {
	if n.Heat.IdleCPU > tuning.FullCores {
		if n.Usage.Busy > 0.25 {
			s.calmCoresEach = s.coresEach
		}
		return
	}
	claim := tuning.ClaimedCores * n.Heat.Cores / float64(1+n.Heat.Neighbours)
	if s.Now > s.keptUpAt+tuning.Overrun && n.Usage.Cores > claim && s.coresEach < s.calmCoresEach/tuning.Oversubscribed {
		n.worthKeeping = min(n.Live, int(math.Ceil(tuning.Oversubscribed/2*n.Usage.Cores/s.calmCoresEach)))
		n.runnable = min(n.runnable, float64(n.worthKeeping))
	}
}

// busy counts slow requests as soon as they are reported, which is before they are measured.
func (n *surveyed) busy() float64 { return max(n.Usage.Busy, min(n.Claimed, float64(n.Ready))) }

// furtherCores is what the function could add to those that it uses on the node. A request also takes processor time from
// nodes and from whatever it calls, so all that runs there is taken to grow alike. Where others have filled the
// cores the function still has a claim to some, which it can only win by running instances.
func (n *surveyed) furtherCores(sitesMean float64) float64 {
	used, functions := n.Usage.Cores, 1
	if n.Heat.Neighbours > 0 {
		used = sitesMean // it makes no difference which of them runs an instance
	}
	for i := range n.Report.Functions {
		other := &n.Report.Functions[i]
		functions += btoi(other.Function != n.Function && other.Usage.Cores > used/2)
	}
	idle := n.Heat.Cores * n.Heat.IdleCPU
	idle = max(idle, min(idle+n.lowerCores, n.Heat.Cores-used))
	claim := tuning.ClaimedCores * n.Heat.Cores / float64((1+n.Heat.Neighbours)*functions)
	claim = max(claim, tuning.FairCores*(used+n.equalsCores)/2)
	ample := (idle - tuning.ContestedCores*n.Heat.Cores) / float64(1+n.Heat.Neighbours)
	return max(idle*used/max(n.Heat.Cores-idle, used, 1e-9), ample, claim-used, 1e-3) // 0 would mean unknown
}

// coresAllow is the most instances that add answers on the nodes that qualify. It is one at least.
// A start is not made for a small part of an instance, unless the others have been behind for as long as it takes.
func (s *survey) coresAllow(qualifies func(*surveyed) bool) int {
	runnable, live := 0.0, 0
	for _, n := range s.members {
		if qualifies(n) {
			runnable, live = runnable+n.runnable, live+n.worthKeeping
		}
	}
	allowed := max(1, math.Round(runnable))
	if min(runnable, s.presentLoad()) > allowed*tuning.WorthAStart && s.Now >= s.keptUpAt+s.startTime {
		allowed++
	}
	return max(int(allowed), live)
}

// presentLoad is in busy instances.
func (s *survey) presentLoad() float64 { return s.entry.Add(s.imported).Once * s.service.Seconds() }

// mostInstances is a node's part of coresAllow.
// It is rounded down on shared cores, or each node would start an instance for the same one. Their fractions add up to targets.
func (n *surveyed) mostInstances() int {
	if n.Heat.Neighbours > 0 {
		return max(n.worthKeeping, int(n.runnable))
	}
	return max(n.worthKeeping, int(math.Round(n.runnable)))
}

// withinCores lowers a node's room to what its cores could run if they did nothing else. The idle
// ones would be no guide to where images should go, since copies use them up.
func (s *survey) withinCores(n *surveyed, room int) int {
	if n.cores == 0 {
		return room
	}
	most := max(n.runnable, float64(n.Live), n.Heat.Cores/float64(1+n.Heat.Neighbours)/s.coresEach)
	return int(min(float64(room), math.Ceil(most)))
}

func (n *surveyed) allowance() pool.Allowance {
	if n.cores == 0 {
		return pool.Allowance{}
	}
	return pool.Allowance{Cores: n.cores, Instances: max(n.target, n.mostInstances()*btoi(!n.sheds()), btoi(n.sheds())), Outranks: n.lowerCores >= 1}
}
