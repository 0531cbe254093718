package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/share"
)

const (
	// reactionTime is from a change in demand to the order that answers it.
	reactionTime = 2 * sitePeriod
	// utilization is how busy a site's instances may be before it spills.
	utilization = 0.88
	// rebalanceEvery leaves time for one round of moves to reach the ledger.
	rebalanceEvery = 400 * time.Millisecond
	// scaleOutLimit leaves a margin below the promised 30 s, for a change of planner.
	scaleOutLimit = 20 * time.Second
)

// size works out how many instances the site needs now, and how many it should
// be able to start without moving an image.
func (s *survey) size() {
	load := s.entry.Add(s.imported)
	staffFor := func(ahead, service time.Duration) float64 {
		return s.policy.Staff(load.Forecast(ahead) * service.Seconds())
	}
	room := s.total(func(n *surveyed) int { return n.room })
	s.want = s.steady.Update(s.now, min(staffFor(reactionTime+s.startTime, s.service), float64(room)), s.startTime)
	if s.now-s.activeAt < s.fn.Idle {
		s.want = max(s.want, 1)
	}
	s.prepare = max(s.plan.Prepare, s.plan.Outlook.Floor)
	if s.policy.Automatic {
		rights := s.total(func(n *surveyed) int { return n.Rights })
		s.prepare = max(s.prepare, min(int(math.Ceil(staffFor(s.policy.imageLead(s.meanCores), cmp.Or(s.calmService, s.service)))), rights))
	}
}

// assignInstances gives demand to the nodes that can meet it now. A hold can
// wait, so it is spread over the nodes whose image is still on its way as well.
func (s *survey) assignInstances() {
	// Those that already run more keep the odd instance.
	nodes := s.where((*surveyed).equipped)
	slices.SortStableFunc(nodes, func(a, b *surveyed) int { return cmp.Compare(b.Live, a.Live) })
	raise := func(total int, limit func(*surveyed) int) {
		claims := make([]share.Claim, len(nodes))
		for i, n := range nodes {
			claims[i] = share.Claim{Floor: n.target, Cap: limit(n)}
		}
		for i, count := range share.Divide(total, claims) {
			nodes[i].target = count
		}
	}
	if s.policy.Automatic {
		raise(s.want, func(n *surveyed) int { return n.Limit * btoi(n.fast()) })
		raise(s.want, func(n *surveyed) int { return n.Limit * btoi(n.Serving) })
	}
	if s.pins == nil {
		raise(s.plan.Outlook.Floor, func(n *surveyed) int { return min(n.Live, n.Limit) })
		// The site may have rights enough, but on other nodes, and no ledger to move them.
		if s.total(func(n *surveyed) int { return n.Live }) >= s.plan.Outlook.Floor {
			s.floorMetAt = s.now
		}
		stuck := s.now > max(s.floorMetAt, s.since)+2*rightsPatience
		raise(s.plan.Outlook.Floor, func(n *surveyed) int {
			if s.starved() || stuck {
				return n.Limit
			}
			return n.room
		})
	}
	for _, n := range nodes {
		n.target = max(n.target, s.pins[n.name])
	}
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (s *survey) routes() *route.Table {
	t := &route.Table{Sites: s.plan.Spill, Expecting: s.plan.Expecting, Export: 1}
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
		capacity := max(utilization, s.plan.Level) * float64(n.Capacity) * n.worth()
		excess -= capacity
		spare += max(0, capacity-own)
		if instances := max(n.Ready, min(n.target, n.Capacity), btoi(running == 0)); instances > 0 {
			carries := utilization * n.worth() * float64(instances)
			t.Peers = append(t.Peers, route.Peer{Node: n.name, Weight: max(carries/10, carries-own)})
		}
	}
	if len(t.Peers) > 0 {
		t.Export = max(0, excess) / (max(0, excess) + spare + 1e-9)
	}
	t.Expecting = t.Expecting || len(t.Peers)+len(t.Sites) == 0
	return t
}

// trackScaleOut opens a scale-out when demand calls for more instances than are
// ready, and ends each one with a result.
func (s *survey) trackScaleOut() {
	ready := s.total(func(n *surveyed) int { return n.Ready })
	want := s.want
	if !s.policy.Automatic || !slices.ContainsFunc(s.members, (*surveyed).equipped) {
		want = 0 // the site's requests are served elsewhere
	}
	for _, n := range s.members {
		if echoed := n.ScaleOut; s.scaleOut == nil && echoed != nil && s.lastClosed == "" {
			s.scaleOut, s.openedAt = echoed, s.now-echoed.Age
		}
	}
	if s.scaleOut == nil {
		justFailed := want <= s.failedFor && s.now < s.failedAt+scaleOutLimit
		if want > ready && !justFailed {
			s.scaleOut, s.openedAt = &ScaleOut{ID: fmt.Sprintf("%s-%08x", s.site, s.random.Uint32()), Wanted: want}, s.now
			s.log(event.Event{Kind: event.ScaleOutBegan, Function: s.fn.Name, ScaleOut: s.scaleOut.ID, Wanted: want, Ready: ready})
		}
		return
	}
	open := ScaleOut{s.scaleOut.ID, s.scaleOut.Wanted, s.now - s.openedAt}
	result := event.Event{Kind: event.ScaleOutReady, Function: s.fn.Name, ScaleOut: open.ID, Wanted: open.Wanted, Ready: ready, Took: open.Age}
	switch {
	case s.now < s.doubtUntil && open.Age <= scaleOutLimit:
		s.scaleOut = &open
		return
	case ready >= open.Wanted:
	case ready >= want && want > 0:
		result.Wanted, result.Reason = want, "demand fell meanwhile"
	case want == 0 || open.Age > scaleOutLimit:
		result.Kind, result.Reason = event.ScaleOutFailed, s.obstacle(open.Wanted)
		s.failedFor, s.failedAt = want, s.now
	default:
		s.scaleOut = &open
		return
	}
	s.log(result)
	s.scaleOut, s.lastClosed = nil, open.ID
}

// stepDown ends the open scale-outs. Those of a planner that dies are taken
// over from its members' reports instead.
func (p *planner) stepDown(now time.Duration) {
	for _, fn := range p.functions {
		f := p.function(fn.Name)
		if f.scaleOut != nil {
			p.log(event.Event{
				Kind: event.ScaleOutFailed, Function: fn.Name, ScaleOut: f.scaleOut.ID, Wanted: f.scaleOut.Wanted,
				Took: now - f.openedAt, Reason: "planning went back to " + p.Planner() + ", which asks anew",
			})
		}
		p.member.function(fn.Name).order.ScaleOut = nil
	}
}

func (s *survey) obstacle(wanted int) string {
	if rights := s.total(func(n *surveyed) int { return n.Rights }); rights < wanted {
		return fmt.Sprintf("the function's quota is %d, and the site has %d of those rights", s.fn.Quota, rights)
	}
	if room := s.total(func(n *surveyed) int { return n.room }); room < wanted {
		return fmt.Sprintf("the site's reachable nodes have room for only %d", room)
	}
	for _, n := range s.members {
		if n.Refusal != "" {
			return n.name + ": " + n.Refusal
		}
	}
	if s.want == 0 {
		return "the demand ended first"
	}
	return "the image or the instances were not ready in time"
}
