package site

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// size works out how many instances the site needs now, and how many it should
// be able to start without moving an image.
func (s *survey) size() {
	load := s.entry.Add(s.imported)
	staffFor := func(ahead, service time.Duration) float64 {
		return demand.Staff(load.Forecast(ahead) * service.Seconds())
	}
	room := s.total(func(n *surveyed) int { return n.room })
	ahead := tuning.ReactionTime + s.startTime
	busy := demand.Busy(s.foresight.Rate(s.Now, load, ahead), s.service, ahead, s.open, s.claimed)
	present := demand.Busy(load.Once, s.service, ahead, s.open, s.claimed)
	if s.startsSlowly() {
		busy, present = busy/tuning.SlowStartFill, present/tuning.SlowStartFill
	}
	if s.claimed > 0 || s.startTime >= pool.SlowStart {
		s.own = busy
		if s.imported.Once > 0 {
			s.own *= s.entry.Once / (s.entry.Once + s.imported.Once)
		}
	}
	busy = max(busy, s.own+s.plan.Overflow)
	need := demand.Staff(busy + s.plan.Reserve)
	if s.plan.Most > 0 {
		need = min(need, float64(s.plan.Most))
	}
	allowed := s.coresAllow(func(*surveyed) bool { return true })
	need, s.coresFull = min(need, float64(allowed)), allowed < room && allowed <= s.total((*surveyed).lasting)
	if !s.sized && s.startsSlowly() { // a new planner cannot tell how lately they were needed
		need = max(need, float64(s.total((*surveyed).lasting)))
	}
	s.need = min(need, float64(room))
	if s.plan.Reserve > 0 {
		s.reserve = max(0, s.need-demand.Staff(busy))
	}
	s.sized, s.want = true, s.steady.Update(s.Now, s.need, s.startTime)
	s.noteBusy(min(present, s.need))
	if s.Now-s.activeAt < s.fn.Idle {
		s.want = max(s.want, 1)
	}
	s.want = max(s.want, min(s.want+s.total(func(n *surveyed) int { return n.Ending })*btoi(s.want > 0), room))
	s.prepare = max(s.plan.Prepare, s.plan.Outlook.Floor)
	if s.policy.Automatic() {
		rights := s.total(func(n *surveyed) int { return n.Rights })
		s.prepare = max(s.prepare, min(int(math.Ceil(staffFor(s.lookahead, cmp.Or(s.calmService, s.service)))), rights))
		if s.claimed > 0 || s.startsSlowly() { // the forecast for copies sees neither open requests nor that far
			s.prepare = max(s.prepare, min(s.want, rights))
		}
	}
}

// reserved is the part of want that is for a lost site's buyers.
func (s *survey) reserved() int {
	return max(0, s.want-int(math.Ceil(s.need-s.reserve))) * btoi(s.reserve > 0)
}

// startsSlowly says that an instance is worth more where it is than an even spread is.
func (s *survey) startsSlowly() bool { return s.startTime > demand.NearFuture }

// assignInstances gives demand to the nodes that can meet it now. A hold can
// wait, so it is spread over the nodes whose image is still on its way as well.
func (s *survey) assignInstances() {
	// Those that already run more keep the odd instance. One that is starting must not take the place of a node's last.
	nodes := s.where((*surveyed).equipped)
	shrinks := s.want < s.total(func(n *surveyed) int { return n.Ready })
	slices.SortStableFunc(nodes, func(a, b *surveyed) int {
		moreOpen := cmp.Compare(b.Claimed, a.Claimed) * btoi(shrinks) // a scale-in would cut its streams off
		emptier := cmp.Compare(b.Heat.FreeRoom, a.Heat.FreeRoom)      // or every function's next spike would start on one node
		return cmp.Or(cmp.Compare(min(b.Ready, 1), min(a.Ready, 1)), cmp.Compare(b.Live, a.Live), moreOpen, emptier)
	})
	raise := func(total int, limit func(*surveyed) int) { s.raiseTargets(nodes, total, limit) }
	keepBound := func(total int) {
		if s.total(func(n *surveyed) int { return n.Bound }) > 0 {
			raise(total, func(n *surveyed) int { return min(n.Revisited, n.limit()) })
			raise(total, func(n *surveyed) int { return min(n.Bound, n.limit()) })
		}
	}
	if s.policy.Automatic() {
		keepBound(s.want)
		if s.startsSlowly() || s.hasBusyNeighbours() {
			raise(s.want, (*surveyed).lasting)
			raise(s.want, func(n *surveyed) int { return min(n.Live, n.limit()) })
		}
		want := min(s.want, s.coresAllow((*surveyed).runs)+s.total(func(n *surveyed) int { return n.Ending }))
		raise(want, func(n *surveyed) int { return min(n.limit(), n.mostInstances()) * btoi(n.fast()) })
		raise(want, func(n *surveyed) int { return min(n.limit(), n.mostInstances()+1) * btoi(n.fast()) })
		raise(want, func(n *surveyed) int { return min(n.limit(), n.mostInstances()+1) * btoi(n.Serving) })
	}
	floor := s.plan.Outlook.Floor
	if s.pins != nil {
		floor = s.plan.Unpinned
		for _, n := range nodes {
			pins := s.pins[n.Name] * btoi(n.Serving || !s.plan.Overdue) // a node gives up no right that its target needs
			n.target, floor = max(n.target, pins), floor+pins
		}
	}
	if s.onlyPinned() {
		return
	}
	keepBound(floor)
	raise(floor, func(n *surveyed) int { return min(n.Live, n.limit()) })
	// The site may have rights enough, but on other nodes, and no ledger to move them.
	if s.total(func(n *surveyed) int { return n.Live }) >= s.plan.Outlook.Floor {
		s.floorMetAt = s.Now
	}
	if s.plan.Overdue {
		raise(floor, func(n *surveyed) int { return n.Limit * btoi(n.Serving) })
		raise(floor, func(n *surveyed) int { return n.room * btoi(n.Serving) })
	}
	stuck := s.Now > max(s.floorMetAt, s.Since)+2*tuning.RightsPatience
	raise(floor, func(n *surveyed) int {
		if n.late {
			return 0
		}
		if s.starved() || stuck || n.unpaired {
			return n.Limit
		}
		return n.room
	})
}

// raiseTargets brings the nodes' targets up to a total, as far as each one's limit allows. The earlier nodes get the odd instances.
func (s *survey) raiseTargets(nodes []*surveyed, total int, limit func(*surveyed) int) {
	claims := make([]share.Claim, len(nodes))
	for i, n := range nodes {
		claims[i] = share.Claim{Floor: n.target, Cap: limit(n), Weight: s.appeal(n)}
	}
	for i, count := range share.Divide(total, claims) {
		nodes[i].target = count
	}
}

// assignKeeps shares the site's keep out between its nodes. A planner that has
// no word from the lead on this hold, as when it stands in for one that is only
// slow, cannot tell what the fleet can spare.
func (s *survey) assignKeeps() {
	advised := s.plan.Keep != nil && s.plan.Outlook.HoldOrder >= s.hold.Order
	switch {
	case s.pins != nil && s.fn.Min == 0:
		s.keepPins(0)
		return
	case !advised:
		return
	case s.pins != nil:
		s.keepPins(*s.plan.Keep)
		return
	}
	stocks := make([]share.Stock, len(s.members))
	for i, n := range s.members {
		stocks[i] = share.Stock{Planned: n.target, Lasting: n.lasting(), Kept: n.kept()}
	}
	for i, keep := range share.Keep(*s.plan.Keep, stocks) {
		s.members[i].keep = &keep
	}
}
