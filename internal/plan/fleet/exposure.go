package fleet

import (
	"cmp"
	"math"
	"slices"

	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// A lost site's buyers move to the others at once, and its rights are stranded. journal/decisions/lost-site.md and handing-over.md have the evidence.

func (c *census) nodesOf(s *counted) int { return c.Sites[s.index].Report.Nodes }

func (c *census) nodes() (nodes int) {
	for _, s := range c.counted {
		nodes += c.nodesOf(s)
	}
	return nodes
}

const (
	// loneSurvivorsFill is tuning.SurvivorsFill for a function in no chain. To come near it, the busiest site passes up to handOverShare
	// of all buyers to other sites. A simulated fleet of 160 lost 4.2% with that site without this, 1.2% at 0.05, and 0.6% at 0.08.
	loneSurvivorsFill, handOverShare = 0.92, 0.08
	// settled is the part of a sudden rise that a demand.Level shows after a second.
	settled = 0.4
	// wholeFleet is the name under which the level of all sites' requests is kept.
	wholeFleet = ""
)

// expected is the instances that a site's requests, or the whole fleet's, keep busy or will by the time that rights can have moved.
// Only a rise beyond chance counts.
func (c *census) expected(site string, entry demand.Trend) float64 {
	level := c.levels[site]
	rate := max(entry.Once, level.Mean(c.Now, entry), level.Believed(c.Now, entry, entry.Forecast(tuning.RebalanceEvery)))
	c.levels[site] = level
	return rate * c.calmService.Seconds()
}

// expendable is the rights that the fleet could lose, and still carry all its requests.
func (c *census) expendable() int {
	var entry demand.Trend
	var own, soon float64
	for _, s := range c.counted {
		entry, own, soon = entry.Add(s.Entry), own+s.Own, soon+max(s.steady, s.busy(2*tuning.RebalanceEvery, c.calmService))
	}
	if c.chained {
		return c.outlook.FleetHeld - int(math.Ceil(soon/tuning.SurvivorsFill))
	}
	return c.outlook.FleetHeld - int(math.Ceil(max(own, c.expected(wholeFleet, entry))/loneSurvivorsFill))
}

// limitExposure keeps the rights that a site can do without in the other sites, where they would survive its loss.
func (c *census) limitExposure(accounts []quota.Account) {
	sites := make([]quota.Site, len(accounts))
	for i, s := range c.counted {
		a := &accounts[i]
		beyond := max(0, a.Needed-cmp.Or(s.plan.Most, a.Needed))
		a.Needed, a.Reserve = a.Needed-beyond, max(0, a.Reserve-beyond)
		sites[i] = quota.Site{Nodes: c.nodesOf(s), Room: s.Room, Needed: a.Needed}
	}
	for i, share := range quota.SiteShares(c.outlook.FleetHeld, c.expendable(), sites) {
		accounts[i].Share = share
	}
}

// measureLoads follows each site's load over seconds. A small callee's rate of the moment is too noisy to move its few rights by.
func (c *census) measureLoads() {
	if c.levels == nil {
		c.levels = map[string]demand.Level{}
	}
	for _, s := range c.counted {
		level := c.levels[s.name]
		s.steady = level.Mean(c.Now, s.Entry) * c.calmService.Seconds()
		c.levels[s.name] = level
	}
}

// planMost keeps a site from drawing rights that the others would need after its loss.
func (c *census) planMost() {
	if c.chained {
		c.holdToShares()
	} else if most := c.afterHandOver(); most > 0 {
		for _, s := range c.counted {
			if s.Entry.Active() && s.Successors+s.Departing == 0 {
				s.plan.Most = max(most, int(math.Ceil(max(s.plan.Inflow, s.plan.Overflow))), s.plan.Outlook.Floor, s.staged)
			}
		}
	}
}

// afterHandOver is the most instances for any site when the quota would not outlive the busiest, or 0 for no limit.
// That site then passes a few of its buyers to others, which run the instances for them. Each such buyer costs
// a hop now, and is one fewer to refuse for as long as the site is lost.
func (c *census) afterHandOver() int {
	now, steady, slow, loads := 0.0, 0.0, 0, make([]float64, len(c.counted))
	for i, s := range c.counted {
		now, steady = now+s.busy(0, max(c.calmService, c.outlook.Service)), steady+s.steady
		slow, loads[i] = slow+btoi(s.Own > 0), max(s.Own, c.expected(s.name, s.Entry))
	}
	// Where starts or requests are slow, instances could not follow the limit, and streams would take the hop for good.
	// And a sudden rise first needs all its headroom.
	if !c.policy.Automatic() || 2*slow >= len(loads) || steady < settled*now {
		return 0
	}
	// In a fleet that is nearly full, the hops would cost buyers now.
	handed := min(handOverShare*now, 2*(float64(c.outlook.FleetHeld)-demand.Staff(now)))
	busiest := slices.Index(loads, slices.Max(loads))
	near := c.nearEnough(c.counted[busiest])
	if handed < 1 || len(near) == 0 {
		return 0
	}
	// Each of these is the level to which the busiest site comes down, if what is above it is spread over the others.
	level := func(total int, claims []share.Claim) int { return share.Divide(total, claims)[busiest] }
	kept, placed, spread := make([]share.Claim, len(loads)), make([]share.Claim, len(loads)), make([]share.Claim, len(loads))
	var busy, staff int
	for i, s := range c.counted {
		kept[i].Cap, placed[i].Floor, spread[i].Cap = int(math.Ceil(loads[i])), int(math.Ceil(demand.Staff(loads[i]))), s.Room
		busy, staff = busy+kept[i].Cap, staff+placed[i].Floor
	}
	for _, i := range near {
		placed[i].Cap = c.counted[i].Spendable
	}
	placed[busiest] = share.Claim{Cap: staff}
	most := max(c.expendable(),
		level(busy-int(handed), kept),      // few buyers take the hop
		level(staff, placed),               // there is room for them
		level(c.outlook.FleetHeld, spread), // and no other site strands more instead
	)
	if held := c.counted[busiest].Rights; math.Abs(float64(held-most)) <= tuning.OwnMargin*float64(most) {
		return held
	}
	return most
}

// nearEnough lists the other sites that would answer a site's buyers within half of their deadline.
func (c *census) nearEnough(from *counted) (near []int) {
	for i, s := range c.counted {
		if s != from && c.Map.distances[from.index][s.index]+c.outlook.Service <= c.fn.Deadline/2 {
			near = append(near, i)
		}
	}
	return near
}

// holdToShares is for a chain of calls, where a slow moment anywhere below reads as more demand, and the instances that it brought would stay.
func (c *census) holdToShares() {
	now := 0.0
	for _, s := range c.counted {
		now += s.Entry.Once * c.calmService.Seconds()
	}
	nodes, rights, expendable := c.nodes(), c.outlook.FleetHeld, c.expendable()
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
