package plan

import "github.com/forktree/forktree/internal/plan/share"

// divideStaged readies the sites for a load that is known to be coming. Nobody
// knows yet where it will enter, so it is shared out by room.
func (c *census) divideStaged() {
	if c.fn.Staged == 0 {
		return
	}
	claims := make([]share.Claim, len(c.counted))
	for i, s := range c.counted {
		claims[i] = share.Claim{Cap: s.Room, Weight: float64(s.Room)}
	}
	for i, staged := range share.Divide(min(c.fn.Staged, c.fn.Quota), claims) {
		s := c.counted[i]
		s.staged = staged
		s.plan.Prepare = max(s.plan.Prepare, staged+staged/3)
	}
}
