package plan

import (
	"slices"
	"time"
)

// fleetFunction is what the lead remembers of a function between steps.
type fleetFunction struct {
	snapshot      string
	imports       map[string]*importing // by site
	lastCopies    map[string]lastCopy   // by site
	rebalanceAt   time.Duration
	stranded      int // rights that no site reported at the last rebalancing
	reach         rightsInReach
	surplusSince  time.Duration // or since some was last ordered destroyed; zero without a surplus
	floorTotal    int
	floorMetAt    time.Duration // or when floorTotal was set
	awaitingSince time.Duration // the floor has been short, with images on their way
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
		service.add(s.Ready+s.Elsewhere, s.Service)
		calmService.add(s.Ready+s.Elsewhere, s.CalmService)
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
	c.planKeeps(hold)
	c.divideStaged()
	c.planSpill(c.planCapacity())
	c.planImports(hold)
	c.moveRights(hold)
	for _, s := range c.counted {
		plans[s.index] = append(plans[s.index], s.plan)
	}
}
