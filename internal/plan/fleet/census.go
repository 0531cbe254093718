package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/demand"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// function is what the lead remembers of a function between steps.
type function struct {
	snapshot       string
	imports        map[string]*importing // by site
	lastCopies     map[string]lastCopy   // by site
	starts         map[string]int        // by site
	spares         map[string][]string   // by site
	standbyImports map[string]string     // by site, the one that it takes a standby copy from
	rebalanceAt    time.Duration
	stranded       int // rights that no site reported at the last rebalancing
	reach          rightsInReach
	surplusSince   time.Duration // or since some was last ordered destroyed; zero without a surplus
	servableAt     time.Duration
	readyAt        time.Duration // when an instance last was, or may have been
	floorTotal     int
	floorMetAt     time.Duration // or when floorTotal was set
	awaitingSince  time.Duration // the floor has been short, with images on their way
	pinnedOrder    int64         // of the latest hold that names nodes
	pinnedAt       time.Duration // when that was first seen
	minimumMetAt   time.Duration // or when the function was first seen

	rightsSufficedAt time.Duration // see planOverflow

	visits     plan.Visits
	backlog    demand.Backlog
	saturation demand.Saturation
	levels     map[string]demand.Level // by site; see measureLoads

	retriedAt time.Duration // see planRetry

	// See needsStandIn.
	standIn       bool
	unservedSince time.Duration

	// The ends of the two waits in spreadMinimum. The first is zero until that has run.
	fitsDueAt, spreadsUntil time.Duration
}

// A census is one function in the whole fleet during one step.
type census struct {
	Input
	policy plan.Policy
	*function
	fn          *plan.Function
	counted     []*counted // the sites that know the function
	outlook     plan.Outlook
	calmService time.Duration
	called      bool
	chained     bool // it calls other functions, or is called
}

type counted struct {
	*plan.SiteSummary
	name  string
	index int     // in Input.Sites
	load  float64 // busy instances that it is expected to carry soon
	plan  plan.SitePlan

	steady float64 // instances that its own requests have kept busy of late, in a chain of calls
	staged int     // its part of Function.Staged
}

func (p *Planner) census(in Input, fn *plan.Function) *census {
	now := in.Now
	f := p.states[fn.Name]
	if f == nil || f.snapshot != fn.Snapshot {
		reach := rightsInReach{fn.Minted, now} // a new lead cannot tell since when any are missing
		servableAt, readyAt := now, now
		if f != nil {
			reach, servableAt, readyAt = f.reach, f.servableAt, f.readyAt
		}
		f = &function{snapshot: fn.Snapshot, imports: map[string]*importing{}, lastCopies: map[string]lastCopy{}, starts: map[string]int{},
			standbyImports: map[string]string{}, reach: reach, servableAt: servableAt, readyAt: readyAt}
		p.states[fn.Name] = f
	}
	f.visits.CatchUp(now, p.steppedAt,
		&f.servableAt, &f.readyAt, &f.floorMetAt, &f.awaitingSince, &f.minimumMetAt, &f.rightsSufficedAt, &f.unservedSince, &f.reach.at)
	c := &census{Input: in, policy: p.policy, function: f, fn: fn}
	var service, calmService plan.MeanService
	sites := make([]counted, len(in.Sites))
	for i, site := range in.Sites {
		s := site.summary(fn.Name)
		if s == nil {
			continue
		}
		sites[i] = counted{SiteSummary: s, name: site.Name, index: i}
		c.counted = append(c.counted, &sites[i])
		c.outlook.FleetReady += s.Ready
		c.outlook.Outgoing += s.Outgoing
		c.outlook.Lasting += s.Lasting
		c.outlook.Canaries += s.Canaries
		c.outlook.Failing += s.Failing
		c.outlook.Starting += s.Starting
		c.outlook.Overdue += s.Overdue
		c.outlook.Departing += s.Departing
		c.outlook.Refusal = cmp.Or(c.outlook.Refusal, s.Refusal)
		c.outlook.FleetRoom += s.Room
		c.outlook.FleetHeld += s.Rights
		service.Add(s.Ready+s.Elsewhere, s.Service)
		calmService.Add(s.Ready+s.Elsewhere, s.CalmService)
	}
	c.outlook.Service, c.calmService = service.Mean(), calmService.Mean()
	c.outlook.Awaiting = f.reach.fellLately(now, c.outlook.FleetHeld, fn.Minted) || slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Checking })
	c.noteServable()
	c.noteReady()
	return c
}

// inDoubt says that the lead or a planner was held up, so that the counts of ready instances prove nothing.
func (c *census) inDoubt() bool {
	return c.Doubtful || slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Uncounted })
}

// noteReady goes by the rights to tell whether the count is whole, since each instance has one.
// Nodes that are missing from it get the time to find another planner, and that planner another lead.
func (c *census) noteReady() {
	if c.inDoubt() || slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Ready+s.Elsewhere > 0 }) {
		c.readyAt = c.Now
		return
	}
	c.outlook.NoneReady = c.outlook.FleetHeld >= c.fn.Minted || c.Now > c.readyAt+2*tuning.MissedWithin
}

// noteServable waits out the time in which a site may be missing from the count,
// or may not yet have heard of a deploy.
func (c *census) noteServable() {
	c.outlook.NoCopy = !slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Copy == plan.Whole || s.Outdated })
	running := slices.ContainsFunc(c.counted, func(s *counted) bool { return s.Live > 0 })
	if running || !c.outlook.NoCopy && c.outlook.FleetHeld > 0 && c.outlook.FleetRoom > 0 {
		c.servableAt = c.Now
	}
	c.outlook.Unservable = c.Now > c.servableAt+tuning.MissedWithin
}

// decide adds the function's plan to those of each site.
func (c *census) decide(plans [][]plan.SitePlan, loans map[string]loan) {
	hold := c.Hold(c.fn.Name)
	if !c.Doubtful {
		c.outlook.HoldOrder = hold.Order // which lets a request end on these counts
	}
	c.outlook.Placement = hold.Placement()
	busy, served := 0.0, 0.0
	for _, s := range c.counted {
		c.outlook.Unconfirmed += max(s.Unconfirmed, s.Ready*btoi(s.HoldOrder < hold.Order))
		busy += max(s.Claimed, s.busy(0, c.outlook.Service))
		served += s.Busy
		c.outlook.Bare += btoi(c.fn.EverySite && s.Copy == plan.None && s.Hosts)
	}
	if c.outlook.Running() >= c.outlook.FleetHeld {
		// No more can start, so a burst needs the margin. And callers that wait never offer more than their callee carries.
		served /= tuning.Utilization
	}
	c.outlook.Busy = max(c.backlog.Busy(c.Now, served, c.outlook.Running(), c.outlook.Service), btoi(served > 0))
	c.outlook.FleetWanted = max(c.fn.Floor(hold), c.fn.Staged, int(math.Ceil(demand.Staff(busy))))
	limit := c.findLimit()
	for _, s := range c.counted {
		s.plan = plan.SitePlan{Function: c.fn.Name, Snapshot: c.fn.Snapshot, Outlook: c.outlook}
	}
	c.divideFloor(hold)
	c.planKeeps(hold)
	c.planStays()
	c.divideStaged()
	c.planCapacity()
	c.planAttainable()
	c.judgeHolders()
	c.planReserve()
	c.planOverflow()
	c.planClaims()
	c.planLoan(loans)
	c.planSpill()
	c.planImports(hold)
	c.planStandbyImports()
	c.planRetry()
	c.measureLoads()
	c.planMost()
	c.shareLimit(limit.Instances)
	c.planDebts()
	c.moveRights(hold)
	for _, s := range c.counted {
		plans[s.index] = append(plans[s.index], s.plan)
	}
}
