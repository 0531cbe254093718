package site

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// Spread over more nodes than its smallest function has instances, a chain makes most of its calls by a hop, and its callers
// hold their instances meanwhile. So it is gathered on a few nodes, where a buyer takes one hop for all its calls.
// One that needs the site's room or cores is left spread. journal/decisions/near-calls.md has the evidence.

const (
	// leastNear keeps one node's death from stopping a chain in its site.
	leastNear = 2
	// A chain's instances may take nearRoom of a near node's room, and nearCores of its cores. The node and the
	// kernel take as much again as they do or more, and requests slow down once half of the cores are busy.
	nearRoom, nearCores = 0.8, 0.125
	// nearAhead is how soon the cores must suffice: further nodes may need images and rights first.
	nearAhead = time.Second
	// hopCost is what a call's hop takes on rented machines, in seconds: 1 ms of cores, and 3 to 4 ms of each of two callers' instances.
	hopCost = 8e-3
)

// A gathering is what a planner remembers of a chain.
type gathering struct {
	nodes      []string // the near ones
	width      demand.Steady
	steadyFrom time.Duration // since when it has been busy, and has needed no more nodes
}

// A nearness is one function's part of a gathering.
type nearness struct {
	nodes   []*surveyed // that should run it, the best first
	lacking []*surveyed // near nodes that are worth a copy
	busy    bool        // the chain is
}

// gatherChains takes the surveys once their crowds are weighed.
func (p *step) gatherChains(surveys []*survey) {
	if !p.policy.Automatic() {
		return
	}
	p.near = map[*survey]nearness{}
	wanted := 0
	for _, s := range surveys {
		wanted += btoi(s.want > 0 && plan.FunctionOf(s.fn.Name) == s.fn.Name)
	}
	for _, chain := range chainsOf(surveys) {
		p.gather(chain, wanted > len(chain))
	}
}

// chainsOf groups the functions that want instances by who calls whom. Each group begins with a caller.
func chainsOf(surveys []*survey) (chains [][]*survey) {
	var left []*survey
	for _, s := range surveys {
		if s.want > 0 && plan.FunctionOf(s.fn.Name) == s.fn.Name {
			left = append(left, s)
		}
	}
	for {
		first := slices.IndexFunc(left, func(s *survey) bool { return len(s.fn.Calls) > 0 })
		if first < 0 {
			return chains
		}
		chain := []*survey{left[first]}
		left = slices.Delete(left, first, first+1)
		for i := 0; i < len(chain); i++ {
			left = slices.DeleteFunc(left, func(s *survey) bool {
				linked := slices.Contains(s.fn.Calls, chain[i].fn.Name) || slices.Contains(chain[i].fn.Calls, s.fn.Name)
				if linked {
					chain = append(chain, s)
				}
				return linked
			})
		}
		if len(chain) > 1 {
			chains = append(chains, chain)
		}
	}
}

func (p *step) gather(chain []*survey, besideOthers bool) {
	g := p.gatherings[chain[0].fn.Name]
	ranked := p.rankForChain(chain, g.nodes)
	width := g.width.Update(p.Now, float64(p.widthFor(chain, ranked)), tuning.RebalanceEvery)
	busy := slices.ContainsFunc(chain, (*survey).isBusy)
	if width > len(g.nodes) || !busy {
		g.steadyFrom = p.Now
	}
	// In a ramp, other functions may soon want the site, and the gathering would end before an image had paid for its load.
	lasting := !besideOthers || p.Now > max(g.steadyFrom, p.surgedAt)+tuning.StandbyCalm
	g.nodes = nil
	if width <= len(ranked) && width < len(p.Nodes) && !p.crowdedBeside(chain) {
		for _, i := range ranked[:width] {
			g.nodes = append(g.nodes, p.Nodes[i].Name)
		}
		for _, s := range chain {
			p.near[s] = s.nearest(ranked, width, busy, lasting)
		}
	}
	p.gatherings[chain[0].fn.Name] = g
}

// crowdedBeside says that other busy functions want a good part of the site, so that no node has cores to spare for a whole chain.
func (p *step) crowdedBeside(chain []*survey) bool {
	others, room := 0, 0
	for _, s := range p.busyFunctions {
		others += s.want * btoi(!slices.Contains(chain, s))
	}
	for _, n := range p.Nodes {
		room += n.Heat.Room
	}
	return float64(others) > tuning.CrowdedShare*float64(room)
}

// rankForChain returns the indices of the nodes that have room for all of a chain's functions. Those that are near stay so. Then come
// those that run or hold the most of it, and ties fall differently for each chain.
func (p *step) rankForChain(chain []*survey, near []string) (ranked []int) {
	fits, has := make([]int, len(p.Nodes)), make([]int, len(p.Nodes))
	for _, s := range chain {
		for _, n := range s.members {
			fits[n.index] += btoi(n.room > 0 && !n.Stalled && n.Refusal == "" && !n.sheds())
			has[n.index] += btoi(n.equipped()) + btoi(n.Ready > 0)
		}
	}
	for i := range p.Nodes {
		if fits[i] == len(chain) {
			ranked = append(ranked, i)
		}
	}
	turn := crc32.ChecksumIEEE([]byte(chain[0].fn.Name))
	seniority := func(i int) uint { return uint(slices.Index(near, p.Nodes[i].Name)) } // the others wrap round to last
	slices.SortFunc(ranked, func(a, b int) int {
		return cmp.Or(cmp.Compare(seniority(a), seniority(b)), has[b]-has[a], cmp.Compare(p.Nodes[a].place()^turn, p.Nodes[b].place()^turn))
	})
	return ranked
}

// widthFor is how many of the ranked nodes a chain needs. It takes as many as can each have all of its functions.
func (p *step) widthFor(chain []*survey, ranked []int) int {
	fewest, instances, cores := math.MaxInt, 0.0, 0.0
	for _, s := range chain {
		count := min(s.want, s.total(func(n *surveyed) int { return n.Rights }))
		fewest, instances = min(fewest, count), instances+float64(count)
		cores += max(s.presentLoad(), s.entry.Forecast(nearAhead)*s.service.Seconds()) * s.coresEach
	}
	for used, i := range ranked {
		h := &p.Nodes[i].Heat
		if instances, cores = instances-nearRoom*float64(h.Room), cores-nearCores*h.Cores; instances <= 0 && cores <= 0 {
			return max(leastNear, fewest, used+1)
		}
	}
	return len(p.Nodes)
}

// nearest stands the next of the ranked nodes in for a near one that lacks the image.
func (s *survey) nearest(ranked []int, width int, busy, lasting bool) nearness {
	near := nearness{busy: busy}
	hops := s.entry.Forecast(demand.NearFuture) * tuning.Horizon.Seconds() / float64(width)
	// A chain that has just woken needs the cores for its starts.
	mayCopy := busy && s.Now > s.quietAt+tuning.OnsetSettles && lasting
	for place, i := range ranked {
		switch n := s.member(s.Nodes[i].Name); {
		case len(near.nodes) == width:
			return near
		case n.fast():
			near.nodes = append(near.nodes, n)
		case place < width && mayCopy && !n.equipped() && n.Heat.IdleCPU > tuning.ContestedCores && hops*hopCost > s.predict(n).Costs:
			near.lacking = append(near.lacking, n)
		}
	}
	return near
}

// gatherInstances gives the near nodes as much of the demand as their rights allow. assignInstances spreads the rest.
// Each node of a busy chain runs every function, unless that room or those rights are wanted.
func (s *survey) gatherInstances() {
	near := s.near[s]
	if len(near.nodes) == 0 {
		return
	}
	want := min(s.want, s.coresAllow((*surveyed).runs))
	if s.startTime >= pool.SlowStart { // such a start costs more than the hops that it would save
		s.raiseTargets(s.members, want, (*surveyed).lasting)
	}
	least := btoi(near.busy && len(s.shortOfRoom) == 0 && s.plan.Owed == 0)
	claims := make([]share.Claim, len(near.nodes))
	want -= s.total(func(n *surveyed) int { return n.target })
	for i, n := range near.nodes {
		limit := min(n.limit(), n.mostInstances()+1)
		claims[i] = share.Claim{Floor: max(n.target, min(limit, least)), Cap: limit}
		want += n.target
	}
	for i, count := range share.Divide(want, claims) {
		near.nodes[i].target = count
	}
}

func (s *survey) isGathered() bool { return len(s.near[s].nodes) > 0 }

func (s *survey) isFar(n *surveyed) bool {
	return s.isGathered() && !slices.Contains(s.near[s].nodes, n)
}

// nearRights is what each near node needs of the function's rights. They take long to move, so they go ahead of the demand.
func (s *survey) nearRights() int {
	nodes := len(s.near[s].nodes)
	return (max(2*s.want, s.prepare) + nodes - 1) / nodes
}

// stray returns a node that should give up an instance of a gathered function, so that a near one can have its right. Rights
// in use never move otherwise. The function does without that instance meanwhile, so it must have another, and start quickly.
func (s *survey) stray() *surveyed {
	near := s.near[s]
	fits := slices.ContainsFunc(near.nodes, func(n *surveyed) bool { return n.Rights < min(n.vacant, n.mostInstances()+1, s.nearRights()) })
	if !near.busy || !fits || s.startTime >= pool.SlowStart || s.total((*surveyed).lasting) < 2 ||
		slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Rights > n.Live || n.Leaving > 0 }) {
		return nil
	}
	far := s.where(func(n *surveyed) bool { return n.Ready > 0 && s.isFar(n) })
	if len(far) == 0 {
		return nil
	}
	return far[0]
}
