package plan

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// fleetFunction is what the lead remembers of a function between steps.
type fleetFunction struct {
	snapshot       string
	imports        map[string]*importing // by site
	lastCopies     map[string]lastCopy   // by site
	standbyImports map[string]string     // by site, the one that it takes a standby copy from
	rebalanceAt    time.Duration
	stranded       int // rights that no site reported at the last rebalancing
	reach          rightsInReach
	surplusSince   time.Duration // or since some was last ordered destroyed; zero without a surplus
	servableAt     time.Duration
	floorTotal     int
	floorMetAt     time.Duration // or when floorTotal was set
	awaitingSince  time.Duration // the floor has been short, with images on their way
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
		servableAt := now
		if f != nil {
			reach, servableAt = f.reach, f.servableAt
		}
		f = &fleetFunction{snapshot: fn.Snapshot, imports: map[string]*importing{}, lastCopies: map[string]lastCopy{},
			standbyImports: map[string]string{}, reach: reach, servableAt: servableAt}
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
		c.outlook.Outgoing += s.Outgoing
		c.outlook.Refusal = cmp.Or(c.outlook.Refusal, s.Refusal)
		c.outlook.FleetRoom += s.Room
		c.outlook.FleetHeld += s.Rights
		service.add(s.Ready+s.Elsewhere, s.Service)
		calmService.add(s.Ready+s.Elsewhere, s.CalmService)
	}
	c.outlook.Service, c.calmService = service.mean(), calmService.mean()
	c.outlook.Awaiting = f.reach.fellLately(now, c.outlook.FleetHeld, fn.Minted)
	c.noteServable()
	return c
}

// noteServable waits out the time in which a site may be missing from the count,
// or may not yet have heard of a deploy.
func (c *census) noteServable() {
	c.outlook.NoCopy = !slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Copy == Whole || s.Outdated })
	running := slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Live > 0 })
	if running || !c.outlook.NoCopy && c.outlook.FleetHeld > 0 && c.outlook.FleetRoom > 0 {
		c.servableAt = c.now
	}
	c.outlook.Unservable = c.now > c.servableAt+missedWithin
}

// decide adds the function's plan to those of each site.
func (c *census) decide(plans [][]SitePlan) {
	hold := c.holds.current(c.now, c.fn.Name).above(c.fn.Min)
	if c.now >= c.doubtUntil {
		c.outlook.HoldOrder = hold.Order // which lets a request end on these counts
	}
	busy := 0.0
	for _, s := range c.counted {
		c.outlook.Unconfirmed += max(s.Unconfirmed, s.Ready*btoi(s.HoldOrder < hold.Order))
		busy += s.busy(0, c.outlook.Service)
	}
	c.outlook.FleetWanted = max(c.fn.floor(hold), c.fn.Staged, int(math.Ceil(c.policy.Staff(busy))))
	for _, s := range c.counted {
		s.plan = SitePlan{Function: c.fn.Name, Snapshot: c.fn.Snapshot, Outlook: c.outlook}
	}
	c.divideFloor(hold)
	c.planKeeps(hold)
	c.divideStaged()
	c.planSpill(c.planCapacity())
	c.planImports(hold)
	c.planStandbyImports()
	c.moveRights(hold)
	for _, s := range c.counted {
		plans[s.index] = append(plans[s.index], s.plan)
	}
}
