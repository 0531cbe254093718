package site

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// keptForOthers is the unused instances on each of another site's nodes that enlarge no client's share at a full quota.
// That site may be keeping them from the very same client, and no more can be started.
const keptForOthers = 2

// routes returns each member's table.
func (s *survey) routes() []route.Table {
	common, places := s.commonRoutes()
	var ring ring
	if len(common.Peers) > tuning.PeersOffered {
		ring = newRing(common.Peers, places)
	}
	// A node's share is of what the site can carry, or of all its requests if those are more.
	instances := max(1, len(common.Peers), s.total(func(n *surveyed) int { return n.Ready }))
	requests := max(float64(instances)/s.service.Seconds(), s.entry.Once+s.imported.Once)
	tables := make([]route.Table, len(s.members))
	for i, n := range s.members {
		tables[i] = *common
		if ring.peers != nil {
			tables[i].Peers = ring.around(n.place(), (n.Entry.Once+n.Imported.Once)/requests)
		}
		if n.Lost {
			tables[i].Further = s.plan.Further
		}
	}
	return tables
}

// commonRoutes says who has room for the nodes' overflow, and how much of that must leave the site.
// It also returns the place of each peer in the ring.
func (s *survey) commonRoutes() (_ *route.Table, places []uint32) {
	t := &route.Table{Sites: s.plan.Spill, Expecting: s.plan.Expecting, Export: 1, Senders: s.Fleet.Size()}
	t.Planned = slices.ContainsFunc(t.Sites, func(site route.Site) bool { return site.Weight > route.Standby })
	excess, spare := s.entry.Sub(s.awaited).Forecast(0)*s.service.Seconds(), 0.0
	// A request sent to a node without instances makes it fork one, so such nodes
	// are offered only if there are no others.
	running := s.total(func(n *surveyed) int { return n.Ready })
	slowRequests := s.claimed > 0 || s.service > pool.SlowRequest
	if slowRequests || s.startTime >= pool.SlowStart {
		t.NextInstance = s.nextInstance()
	}
	t.SlowRequests = s.service > pool.SlowRequest || slices.ContainsFunc(s.members, (*surveyed).heldBySlowRequests)
	full := s.plan.Outlook.Running() >= s.plan.Outlook.FleetHeld
	for _, other := range t.Sites {
		unused := max(0, other.Unused-keptForOthers*len(other.Nodes)*btoi(full))
		t.Startable += unused * btoi(slowRequests && s.policy.Automatic())
	}
	for _, n := range s.members {
		t.Expecting = t.Expecting || n.receiving()
		t.Startable += max(0, min(n.Limit, n.mostInstances())-(n.Ready-n.unneeded)) * btoi(slowRequests && n.fast() && s.policy.Automatic())
		if n.Capacity == 0 {
			continue
		}
		own := n.Entry.Once * s.service.Seconds()
		capacity := tuning.Utilization * float64(n.Capacity) * n.worth() * s.fn.Derating()
		excess -= capacity
		spare += max(0, capacity-own)
		if instances := max(n.Ready, min(n.target, n.Capacity), btoi(running == 0)); instances > 0 {
			carries := tuning.Utilization * n.worth() * float64(instances)
			t.Peers = append(t.Peers, route.Peer{Node: n.Name, Weight: roundWeight(max(carries/10, carries-own) * n.Heat.Weight.Share()), Free: n.Free * btoi(t.SlowRequests)})
			places = append(places, n.place())
		}
	}
	if s.plan.Outlook.LanesEach > 0 {
		t.Startable = 0
	}
	if len(s.fn.Calls) > 0 { // sites that are all near their limit would swap requests, which have little time to spare
		excess = min(excess, plannedExport(t.Sites))
	}
	if len(t.Peers) > 0 {
		t.Export = max(0, excess) / (max(0, excess) + spare + 1e-9)
	}
	t.Expecting = t.Expecting || len(t.Peers)+len(t.Sites) == 0
	return t, places
}

// plannedExport is the load that the lead has found room for.
func plannedExport(sites []route.Site) (load float64) {
	for _, site := range sites {
		load += site.Weight
	}
	return load
}

// heldBySlowRequests is false where those are only the tail of many open ones, whose replies keep coming.
func (n *surveyed) heldBySlowRequests() bool {
	return n.Claimed > 0 && 3*n.Claimed >= min(n.Open, float64(n.Ready))
}

// nextInstance is how soon the site can have one more instance, or 0 if quota, room or cores allow none.
// For slow requests, one that another site starts will do.
func (s *survey) nextInstance() (next time.Duration) {
	o, room := s.plan.Outlook, s.total(func(n *surveyed) int { return max(0, n.room-n.Ready) })
	if s.policy.Automatic() && !s.coresFull && o.LanesEach == 0 && (room > 0 || s.claimed > 0 && o.Running() < o.FleetRoom) && o.Running() < o.FleetHeld {
		next = tuning.ReactionTime + s.startTime
	}
	for _, n := range s.members {
		if n.NextReady > 0 && (next == 0 || n.NextReady < next) {
			next = n.NextReady
		}
	}
	return next
}
