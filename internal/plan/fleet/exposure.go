package fleet

import (
	"cmp"
	"math"

	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A lost site's buyers move to the others at once, and its rights are stranded. journal/decisions/lost-site.md has the evidence.

func (c *census) nodesOf(s *counted) int { return c.Sites[s.index].Report.Nodes }

func (c *census) nodes() (nodes int) {
	for _, s := range c.counted {
		nodes += c.nodesOf(s)
	}
	return nodes
}

// limitExposure keeps the rights that a site can do without in the other sites, where they would survive its loss.
func (c *census) limitExposure(accounts []quota.Account) {
	nodes := c.nodes()
	for i, s := range c.counted {
		a := &accounts[i]
		a.Share = quota.SiteShare(c.outlook.FleetHeld, c.nodesOf(s), nodes)
		beyond := max(0, a.Needed-cmp.Or(s.plan.Most, a.Needed))
		a.Needed, a.Reserve = a.Needed-beyond, max(0, a.Reserve-beyond)
	}
}

// measureLoads follows each site's load over seconds. A small callee's rate of the moment is too noisy to move its few rights by.
func (c *census) measureLoads() {
	if !c.chained {
		return
	}
	if c.levels == nil {
		c.levels = map[string]demand.Level{}
	}
	for _, s := range c.counted {
		level := c.levels[s.name]
		s.steady = level.Mean(c.Now, s.Entry) * c.calmService.Seconds()
		c.levels[s.name] = level
	}
}

// planMost keeps a site from drawing rights that the others would need after its loss. In a chain of
// calls, a slow moment anywhere below reads as more demand, and the instances that it brought would stay.
func (c *census) planMost() {
	if !c.chained {
		return
	}
	var now, soon float64
	for _, s := range c.counted {
		now, soon = now+s.Entry.Once*c.calmService.Seconds(), soon+max(s.steady, s.busy(2*tuning.RebalanceEvery, c.calmService))
	}
	nodes, rights := c.nodes(), c.outlook.FleetHeld
	expendable := rights - int(math.Ceil(soon/tuning.SurvivorsFill))
	for _, s := range c.counted {
		if !s.Entry.Active() || s.Successors+s.Departing > 0 {
			continue
		}
		share, carried := quota.SiteShare(rights, c.nodesOf(s), nodes), max(s.plan.Inflow, s.plan.Overflow)
		if float64(rights-share) < 0.75*now { // the others could not nearly take over, so hops would buy little
			carried += s.Entry.Once * c.calmService.Seconds()
		}
		s.plan.Most = max(share, expendable, int(math.Ceil(carried)), s.plan.Outlook.Floor, s.staged)
	}
}

// planReserve has each site run instances for the buyers that it would inherit from the busiest other one.
// A function by itself starts them in time. In a chain of calls each start waits for the one before.
func (c *census) planReserve() {
	if !c.chained || !c.policy.Automatic() {
		return
	}
	nodes := c.nodes()
	for _, lost := range c.counted {
		perNode := lost.busy(0, c.calmService) / float64(max(1, nodes-c.nodesOf(lost)))
		for _, s := range c.counted {
			if s != lost && s.Entry.Active() {
				s.plan.Reserve = max(s.plan.Reserve, perNode*float64(c.nodesOf(s)))
			}
		}
	}
}
