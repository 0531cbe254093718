package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/spill"
)

// standby is how many serving sites each site keeps connections to, in case its
// own nodes cannot cope before the next plan.
const standby = 3

// fleetFunction is what the lead remembers of a function between steps.
type fleetFunction struct {
	snapshot     string
	imports      map[string]*importing // by site
	lastCopies   map[string]lastCopy   // by site
	rebalanceAt  time.Duration
	stranded     int // rights that no site reported at the last rebalancing
	reach        rightsInReach
	surplusSince time.Duration // zero while no more rights exist than the quota
	floorTotal   int
	floorMetAt   time.Duration // or when floorTotal was set
}

// A census is one function in the whole fleet during one step.
type census struct {
	*lead
	*fleetFunction
	now         time.Duration
	fn          *Function
	counted     []*counted // the sites that know the function
	outlook     Outlook
	calmService time.Duration
}

type counted struct {
	*SiteSummary
	name  string
	index int     // in lead.sites
	load  float64 // busy instances that it is expected to carry soon
	plan  SitePlan

	staged int // its part of Function.Staged
}

func (l *lead) census(now time.Duration, fn *Function) *census {
	f := l.states[fn.Name]
	if f == nil || f.snapshot != fn.Snapshot {
		reach := rightsInReach{fn.Minted, now} // a new lead cannot tell since when any are missing
		if f != nil {
			reach = f.reach
		}
		f = &fleetFunction{snapshot: fn.Snapshot, imports: map[string]*importing{}, lastCopies: map[string]lastCopy{}, reach: reach}
		l.states[fn.Name] = f
	}
	c := &census{lead: l, fleetFunction: f, now: now, fn: fn}
	var service, calmService meanService
	for i, p := range l.sites {
		at := slices.IndexFunc(p.report.Functions, func(s SiteSummary) bool { return s.Function == fn.Name })
		if at < 0 {
			continue
		}
		s := &p.report.Functions[at]
		c.counted = append(c.counted, &counted{SiteSummary: s, name: p.site, index: i})
		c.outlook.FleetReady += s.Ready
		c.outlook.FleetRoom += s.Room
		c.outlook.FleetHeld += s.Rights
		service.add(s.Ready, s.Service)
		calmService.add(s.Ready, s.CalmService)
	}
	c.outlook.Service, c.calmService = service.mean(), calmService.mean()
	c.outlook.Awaiting = f.reach.fellLately(now, c.outlook.FleetHeld, fn.Minted)
	return c
}

// decide adds the function's plan to those of each site.
func (c *census) decide(plans [][]SitePlan) {
	hold := c.holds.current(c.now, c.fn.Name).above(c.fn.Min)
	if c.now >= c.doubtUntil {
		c.outlook.HoldOrder = hold.Order // which lets a request end on these counts
	}
	for _, s := range c.counted {
		c.outlook.Unconfirmed += max(s.Unconfirmed, s.Ready*btoi(s.HoldOrder < hold.Order))
	}
	for _, s := range c.counted {
		s.plan = SitePlan{Function: c.fn.Name, Snapshot: c.fn.Snapshot, Outlook: c.outlook}
	}
	c.divideFloor(hold)
	c.divideStaged()
	c.planSpill(c.planCapacity())
	c.planImports(hold)
	c.moveRights()
	for _, s := range c.counted {
		plans[s.index] = append(plans[s.index], s.plan)
	}
}

// divideFloor shares out a hold or the minimum: first where there is demand,
// then to the instances that are running, then evenly. Rights follow; if they
// seem not to, the rest goes where they are.
func (c *census) divideFloor(hold Hold) {
	if pins := hold.pinned(func(string) bool { return true }); pins != nil {
		bySite := map[string]int{}
		for node, count := range pins {
			bySite[c.fleet.siteOf[node]] += count
		}
		for _, s := range c.counted {
			s.plan.Outlook.Floor = bySite[s.name]
		}
		return
	}
	total := min(max(hold.Instances, c.fn.Min), c.fn.Quota, c.outlook.FleetHeld)
	if total == 0 {
		return
	}
	if c.outlook.FleetReady >= total || c.floorTotal != total {
		c.floorTotal, c.floorMetAt = total, c.now
	}
	stuck := c.now > c.floorMetAt+2*rightsPatience
	// The odd instances stay where they are, or go where the image is.
	sites := slices.Clone(c.counted)
	slices.SortStableFunc(sites, func(a, b *counted) int {
		return cmp.Or(cmp.Compare(b.Live, a.Live), cmp.Compare(b.Copy, a.Copy))
	})
	// A gift that an outage of the ledger has caught is held, but is of no use.
	usable := func(s *counted) int {
		if stuck {
			return min(s.Limit, s.Room)
		}
		return min(s.Rights, s.Room)
	}
	tiers := []func(*counted) (limit, weight int){
		func(s *counted) (int, int) { return min(s.Want, usable(s)) * btoi(s.Useful > 0), s.Want },
		func(s *counted) (int, int) { return min(s.Live, s.Rights), s.Room },
		func(s *counted) (int, int) { return usable(s) * btoi(stuck), s.Room },
		func(s *counted) (int, int) { return s.Room, s.Room },
	}
	claims := make([]share.Claim, len(sites))
	for _, tier := range tiers {
		for i, s := range sites {
			limit, weight := tier(s)
			claims[i] = share.Claim{Floor: s.plan.Outlook.Floor, Cap: limit, Weight: float64(weight)}
		}
		for i, floor := range share.Divide(total, claims) {
			sites[i].plan.Outlook.Floor = floor
			// A hold comes with a load, whose forecast would add nodes a moment
			// later, when every uplink of the tree is taken. Let them join now.
			sites[i].plan.Prepare = floor + floor*3/4
		}
	}
}

func (c *census) match(level float64, load, capacity func(*counted) float64) ([]spill.Site, []spill.Flow) {
	sites := make([]spill.Site, len(c.counted))
	for i, s := range c.counted {
		sites[i] = spill.Site{Load: load(s), Capacity: level * capacity(s)}
	}
	return sites, spill.Match(sites, func(from, to int) time.Duration {
		return c.roundTrips[c.counted[from].index][c.counted[to].index]
	})
}

func (s *counted) busy(ahead, service time.Duration) float64 {
	return s.Entry.Forecast(ahead) * cmp.Or(service, unknownService).Seconds()
}

// planCapacity works out what each site will have to carry once the forecast
// has come true, and returns the spill that this assumes.
func (c *census) planCapacity() []spill.Flow {
	if !c.policy.Automatic {
		return nil
	}
	soon := func(s *counted) float64 { return s.busy(c.policy.imageLead(s.MeanCores), c.calmService) }
	forecast := 1e-9
	for _, s := range c.counted {
		forecast += soon(s)
	}
	scale := min(1, utilization*float64(c.outlook.FleetHeld)/forecast)

	// Rights follow the demand if the ledger is up, and stay put if it is not.
	// Be ready for either.
	var expected []spill.Flow
	for _, capacity := range []func(*counted) float64{
		func(s *counted) float64 { return float64(min(s.Room, s.Rights)) },
		func(s *counted) float64 { return float64(s.Room) },
	} {
		sites, flows := c.match(utilization, func(s *counted) float64 { return scale * soon(s) }, capacity)
		for _, flow := range flows {
			sites[flow.To].Load += flow.Load
		}
		for i, s := range c.counted {
			carried := min(sites[i].Load, sites[i].Capacity)
			s.plan.Prepare = max(s.plan.Prepare, int(math.Ceil(carried/utilization)))
			s.load = carried
		}
		expected = flows
	}
	return expected
}

// spillNow matches the present excess with the present capacity. In a fleet
// that is nearly full, every site is filled to the same level: those that cope
// would otherwise export to each other, and leave no room for those that do not.
func (c *census) spillNow() []spill.Flow {
	load := func(s *counted) float64 { return s.busy(2*fleetPeriod, c.outlook.Service) }
	capacity := func(s *counted) float64 { return s.Capacity * relativeSpeed(s.Service, c.outlook.Service) }
	fleetLoad, fleetCapacity := 0.0, 1e-9
	for _, s := range c.counted {
		fleetLoad, fleetCapacity = fleetLoad+load(s), fleetCapacity+capacity(s)
	}
	level := min(1, max(utilization, 1.01*fleetLoad/fleetCapacity))
	for _, s := range c.counted {
		s.plan.Level = level
	}
	_, flows := c.match(level, load, capacity)
	return flows
}

// planSpill tells each site where its excess should go now. Sites that it will
// or may need are listed with next to no weight, so that connections open early.
func (c *census) planSpill(expected []spill.Flow) {
	offer := func(from, to *counted, weight float64) {
		listed := func(s route.Site) bool { return s.Nodes[0] == to.Serving[0] }
		if len(to.Serving) > 0 && !slices.ContainsFunc(from.plan.Spill, listed) {
			from.plan.Spill = append(from.plan.Spill, route.Site{
				Nodes: to.Serving, Weight: weight, RoundTrip: c.roundTrips[from.index][to.index],
			})
		}
	}
	for _, flow := range c.spillNow() {
		offer(c.counted[flow.From], c.counted[flow.To], flow.Load)
	}
	for _, flow := range expected {
		offer(c.counted[flow.From], c.counted[flow.To], route.Standby)
	}
	byIndex := make([]*counted, len(c.sites))
	expecting := len(c.imports) > 0
	for _, s := range c.counted {
		byIndex[s.index] = s
		expecting = expecting || len(s.Arriving) > 0
	}
	for _, s := range c.counted {
		s.plan.Expecting = expecting
		left := standby
		for _, near := range c.nearest[s.index] {
			if to := byIndex[near]; to != nil && len(to.Serving) > 0 {
				offer(s, to, route.Standby)
				if left--; left == 0 {
					break
				}
			}
		}
	}
}
