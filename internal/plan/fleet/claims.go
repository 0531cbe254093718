package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// planClaims tells each site what it cannot see of the function's claim to its room: its part of the minimum, which
// comes before any priority, and the load that other sites will send it. The minimum stays with
// the instances that there are, so that nobody gives up room for one that is merely moving.
func (c *census) planClaims() {
	for _, s := range c.counted {
		s.plan.Inflow = max(0, s.load-max(s.Own, s.busy(cmp.Or(s.Lookahead, time.Second), c.calmService)))
		s.plan.Due = s.staged * c.fn.Due / max(c.fn.Staged, 1)
		s.plan.Cornered = c.called && !slices.ContainsFunc(c.counted, func(other *counted) bool {
			return other != s && other.Vacant && c.Map.distances[s.index][other.index] < tuning.CutOff
		})
	}
	if c.fn.Min == 0 {
		return
	}
	claims := make([]share.Claim, len(c.counted))
	for _, limit := range []func(*counted) int{
		func(s *counted) int { return s.Kept },
		func(s *counted) int { return s.Lasting },
		func(s *counted) int { return min(s.Live, s.Room) },
		func(s *counted) int { return s.plan.Outlook.Floor },
	} {
		for i, s := range c.counted {
			claims[i] = share.Claim{Floor: s.plan.Min, Cap: limit(s)}
		}
		for i, part := range share.Divide(min(c.fn.Min, c.fn.Quota), claims) {
			c.counted[i].plan.Min = part
		}
	}
}
