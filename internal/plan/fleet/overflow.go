package fleet

import (
	"math"
	"slices"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// planOverflow has other sites start instances for what a full site cannot carry. Requests cannot do that by arriving:
// where starts are slow, a site with no instance is offered none. And a forecast by rates does not see slow requests.
//
// A site that lacks only rights counts as full once they have had their time to come.
func (c *census) planOverflow() {
	if !c.policy.Automatic() {
		return
	}
	lacksRights := func(s *counted) bool { return s.Rights < s.Room && s.Own > tuning.Utilization*float64(s.Rights) }
	if c.rightsSufficedAt == 0 || !slices.ContainsFunc(c.counted, lacksRights) {
		c.rightsSufficedAt = c.Now
	}
	capacity := func(s *counted) float64 { return float64(s.Room) }
	if c.Now > c.rightsSufficedAt+tuning.RightsPatience {
		capacity = func(s *counted) float64 { return float64(min(s.Room, s.Rights)) }
	}
	total := 1e-9
	for _, s := range c.counted {
		total += s.Own
	}
	withinQuota := min(1, tuning.Utilization*float64(c.outlook.FleetHeld)/total)
	sites, flows := c.match(func(s *counted) float64 { return withinQuota * s.Own }, capacity)
	for _, flow := range flows {
		to := c.counted[flow.To]
		to.plan.Overflow += flow.Load
		to.load = max(to.load, sites[flow.To].Load+to.plan.Overflow)
		to.plan.Prepare = max(to.plan.Prepare, int(math.Ceil(to.load/tuning.Utilization)))
	}
}
