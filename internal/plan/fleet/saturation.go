package fleet

import (
	"cmp"

	"github.com/forktree/forktree/internal/plan/demand"
)

// findLimit looks at the whole fleet, since a node that alone spared a shared database would see nothing come of it.
func (c *census) findLimit() demand.Limit {
	if !c.policy.Automatic() {
		return demand.Limit{}
	}
	r := demand.Reading{Full: true, Calls: len(c.fn.Calls) > 0, Growing: c.outlook.Starting > 0 || len(c.imports) > 0}
	for _, s := range c.counted {
		r.Flow, r.Offered, r.Ready = r.Add(s.Flow), r.Offered+s.Entry.Sub(s.Awaited).Once, r.Ready+float64(s.Ready+s.Elsewhere)
		r.Growing, r.Full = r.Growing || len(s.Arriving) > 0, r.Full && s.Free == 0
	}
	limit := c.saturation.Limit(c.Now, c.fn.Deadline, r)
	if limit.Lanes > 0 {
		c.outlook.LanesEach = limit.Lanes / r.Ready
		c.outlook.Busy = min(c.outlook.Busy, int(r.Ready))
		c.outlook.FleetWanted = min(c.outlook.FleetWanted, max(int(r.Ready), c.fn.Floor(c.Hold(c.fn.Name)), c.fn.Staged))
	}
	return limit
}

// shareLimit leaves each site the part of the instances that it has.
func (c *census) shareLimit(instances int) {
	if instances == 0 {
		return
	}
	ready := 0
	for _, s := range c.counted {
		ready += s.Ready + s.Elsewhere
	}
	for _, s := range c.counted {
		most := max(1, (instances*(s.Ready+s.Elsewhere)+ready-1)/ready, s.plan.Outlook.Floor, s.staged)
		s.plan.Most = min(most, cmp.Or(s.plan.Most, most))
	}
}
