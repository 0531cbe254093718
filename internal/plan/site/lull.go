package site

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/demand"
)

// Buyers come in waves, and each would pay for the same starts again. So the most instances that requests have kept busy within
// the function's idle time stay, while nobody else wants their room or their rights. Nothing is started or claimed for that.
// journal/decisions/lulls.md has the evidence.

// loadFades is how long requests that have stopped still show in the measured rate.
const loadFades = time.Second

// lull is what a planner remembers of a function's last waves.
type lull struct {
	peak    demand.Peak
	busiest int // its last reading

	holdOrder int64 // of the latest scale request
	scaledAt  time.Duration
}

// noteBusy takes the instances that the requests keep busy now. A scale request is the owner's word on how
// many to keep, so it ends the memory of earlier waves.
func (s *survey) noteBusy(instances float64) {
	l := &s.lull
	if l.holdOrder != s.hold.Order {
		*l = lull{holdOrder: s.hold.Order, scaledAt: s.Now}
	}
	if l.holdOrder == 0 || s.Now >= l.scaledAt+loadFades {
		l.busiest = l.peak.Update(s.Now, int(math.Ceil(instances)), s.fn.Idle)
	}
}

// noteShortages takes the surveys once the room is divided.
func (p *step) noteShortages(surveys []*survey) {
	for _, s := range surveys {
		wanted := min(max(s.want, s.unbounded, s.prepare, s.claim.Want), s.fn.Quota)
		cramped := s.Now < s.claims.crampedUntil && wanted > s.live()
		if cramped || wanted > s.total(func(n *surveyed) int { return n.vacant }) {
			p.shortOfRoom = append(p.shortOfRoom, s)
		}
	}
}

// bridgeLull adds such instances to the nodes' targets, once all that is needed has been assigned.
func (s *survey) bridgeLull() {
	if !s.policy.Automatic() || slices.ContainsFunc(s.shortOfRoom, func(other *survey) bool { return other != s }) {
		return
	}
	rights := s.total(func(n *surveyed) int { return n.Rights - n.Leaving - min(s.forSuccessor(n), 1) }) - s.plan.Owed
	kept := min(s.lull.busiest, rights, cmp.Or(s.plan.Most, rights))
	if kept > max(1, s.total(func(n *surveyed) int { return n.target })) { // size sees to a last instance
		needed := make([]int, len(s.members))
		for i, n := range s.members {
			needed[i] = n.target
		}
		s.raiseTargets(s.members, kept, func(n *surveyed) int { return min(n.lasting(), n.limit(), n.worthKeeping) })
		for i, n := range s.members {
			n.unneeded = n.target - needed[i]
		}
	}
}
