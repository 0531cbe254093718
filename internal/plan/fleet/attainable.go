package fleet

import (
	"cmp"
	"time"

	"github.com/forktree/forktree/internal/plan"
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

// judgeHolders tells the sites whether all holders together suffice for the demand, as far as the quota allows that.
func (c *census) judgeHolders() {
	var busy, soon, covered, largest float64
	for _, s := range c.counted {
		busy += max(s.Claimed, s.busy(0, c.calmService))
		soon += max(s.Claimed, s.busy(time.Second, c.calmService))
		covered, largest = covered+float64(s.CoveredNow), max(largest, float64(s.CoveredNow))
	}
	busy, soon = min(busy, float64(c.outlook.FleetHeld)), min(soon, float64(c.outlook.FleetHeld))
	mayLoseOne := len(c.counted) > 1 && !c.outlook.Awaiting // just after one loss, no cores are spare to prepare for another
	holders := plan.Ample
	switch {
	case covered < busy:
		holders = plan.TooFew
	case covered-largest < soon && mayLoseOne:
		holders = plan.NoMargin
	}
	for _, s := range c.counted {
		s.plan.Holders = holders
	}
}
