package site

import (
	"slices"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// Cores and links are not allotted, since they change hands in a moment. A lower priority
// may use all of them, and stands back while a higher one needs them.

// rankCores sets, for surveys in order of priority, the cores that each can take from lower ones.
func (p *step) rankCores(surveys []*survey) {
	var levels [][]*survey
	for i, s := range surveys {
		if i == 0 || s.fn.Priority != surveys[i-1].fn.Priority {
			levels = append(levels, nil)
		}
		levels[len(levels)-1] = append(levels[len(levels)-1], s)
	}
	for _, equals := range levels {
		p.noteBusiest(equals)
	}
	if len(levels) < 2 {
		return
	}
	below := make([]float64, len(p.Nodes))
	for _, equals := range slices.Backward(levels) {
		used := p.coresUsed(equals)
		for _, s := range equals {
			for _, n := range s.members {
				n.lowerCores = below[n.index]
			}
		}
		for node := range below {
			below[node] += used[node]
		}
	}
}

// noteBusiest tells each of some equals the most that any of them uses of each node's cores.
func (p *step) noteBusiest(equals []*survey) {
	if len(equals) < 2 {
		return
	}
	most := make([]float64, len(p.Nodes))
	for i := range equals {
		for node, used := range p.coresUsed(equals[i : i+1]) {
			most[node] = max(most[node], used)
		}
	}
	for _, s := range equals {
		for _, n := range s.members {
			n.equalsCores = most[n.index] / float64(1+n.Heat.Neighbours)
		}
	}
}

// coresUsed returns what the functions use of each node's machine. One that is shared is taken to be full of nodes like this site's.
func (p *step) coresUsed(surveys []*survey) []float64 {
	used, total := make([]float64, len(p.Nodes)), 0.0
	for _, s := range surveys {
		for _, n := range s.members {
			used[n.index] += n.Usage.Cores
			total += n.Usage.Cores
		}
	}
	for i, n := range p.Nodes {
		if n.Heat.Neighbours > 0 {
			used[i] = total / float64(len(p.Nodes)) * float64(1+n.Heat.Neighbours)
		}
	}
	return used
}

// freeSlots leaves some of a node's link slots to higher priorities that have demand. Without one the function still forks in full.
func (s *survey) freeSlots(n *surveyed) int {
	outranks := func(other *survey) bool { return other.fn.Priority > s.fn.Priority && other.prepare > 0 }
	if slices.ContainsFunc(s.byPriority, outranks) {
		return n.Heat.FreeSlots - int(tuning.KeptSlots*float64(n.Heat.Slots))
	}
	return n.Heat.FreeSlots
}
