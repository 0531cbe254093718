package fleet

import (
	"slices"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// planRetry has one overdue start given up for another, if such starts have every right while requests are refused.
// It may only be slow, so that happens once until an instance is ready, and the next start gets all its time.
func (c *census) planRetry() {
	o := c.outlook
	if o.Running() > 0 {
		c.retriedAt = 0
		return
	}
	at := slices.IndexFunc(c.counted, func(s *counted) bool { return s.Overdue > 0 })
	if at < 0 || o.Overdue < o.FleetHeld || !o.NoneReady || !slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Entry.Active() }) {
		return
	}
	if c.retriedAt == 0 {
		c.retriedAt = c.Now
	}
	c.counted[at].plan.Outlook.Retry = c.Now < c.retriedAt+tuning.RefusalLasts/2
}
