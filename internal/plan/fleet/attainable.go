package fleet

import (
	"cmp"
	"time"

	"github.com/forktree/forktree/internal/plan/share"
)

// planAttainable tells each site how many rights it would end up with, if demand grew to fill the quota
// and stayed spread as it is forecast. A site has no use for more holders than those can run on.
func (c *census) planAttainable() {
	claims := make([]share.Claim, len(c.counted))
	for i, s := range c.counted {
		rate := s.Entry.Forecast(cmp.Or(s.Lookahead, time.Second))
		claims[i] = share.Claim{Floor: min(s.Live, s.Rights), Cap: s.Room, Weight: max(rate, 1)}
	}
	for i, rights := range share.Divide(c.outlook.FleetHeld, claims) {
		c.counted[i].plan.Attainable = max(rights, 1)
	}
}
