package site

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/plan/pool"
)

// A node with one right runs only the larger side of a split. So during a split, a node that could run two
// instances has two rights or none. journal/decisions/canary.md has the evidence.

// pairUp chooses the nodes that are to have rights: those that run most, as far as the rights reach.
func (s *survey) pairUp() {
	if !s.fn.Split || s.pins != nil {
		return
	}
	nodes := s.where(func(n *surveyed) bool { return n.fast() && min(n.vacant, n.room, n.mostInstances()) >= 2 })
	rights := 0
	for _, n := range nodes {
		rights += n.Rights
	}
	if rights < 2 {
		return
	}
	slices.SortStableFunc(nodes, func(a, b *surveyed) int {
		return cmp.Or(min(b.Live, 2)-min(a.Live, 2), min(b.Rights, 2)-min(a.Rights, 2), b.Bound-a.Bound)
	})
	for place, n := range nodes {
		n.paired, n.unpaired = place < rights/2, place >= rights/2
	}
}

// loner returns a node whose instance should end, so that its right can join another. The function does
// without it meanwhile, so it must start quickly, and no other instance or right may be on its way.
func (s *survey) loner() *surveyed {
	at := slices.IndexFunc(s.members, func(n *surveyed) bool { return n.unpaired && n.Live > 0 && !n.Tied })
	if at < 0 || s.startTime >= pool.SlowStart || slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.Leaving > 0 || n.Live != n.Ready }) {
		return nil
	}
	return s.members[at]
}
