package site

import (
	"slices"

	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// routes is the table that every node of the site gets: who has room for its
// overflow, and how much of that must leave the site.
func (s *survey) routes() *route.Table {
	t := &route.Table{Sites: s.plan.Spill, Expecting: s.plan.Expecting, Export: 1, Senders: s.Fleet.Size()}
	t.Planned = slices.ContainsFunc(t.Sites, func(site route.Site) bool { return site.Weight > route.Standby })
	excess, spare := s.entry.Forecast(0)*s.service.Seconds(), 0.0
	// A request sent to a node without instances makes it fork one, so such nodes
	// are offered only if there are no others.
	running := s.total(func(n *surveyed) int { return n.Ready })
	for _, n := range s.members {
		t.Expecting = t.Expecting || n.receiving()
		if n.Capacity == 0 {
			continue
		}
		own := n.Entry.Once * s.service.Seconds()
		capacity := tuning.Utilization * float64(n.Capacity) * n.worth()
		excess -= capacity
		spare += max(0, capacity-own)
		if instances := max(n.Ready, min(n.target, n.Capacity), btoi(running == 0)); instances > 0 {
			carries := tuning.Utilization * n.worth() * float64(instances)
			t.Peers = append(t.Peers, route.Peer{Node: n.Name, Weight: max(carries/10, carries-own)})
		}
	}
	if len(t.Peers) > 0 {
		t.Export = max(0, excess) / (max(0, excess) + spare + 1e-9)
	}
	t.Expecting = t.Expecting || len(t.Peers)+len(t.Sites) == 0
	return t
}
