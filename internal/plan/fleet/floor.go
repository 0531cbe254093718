package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// divideFloor shares out a hold or the minimum: first where there is demand,
// then to the instances that are running, then evenly. Rights follow; if they
// seem not to, the rest goes where they are. If images are long in coming, it
// goes where instances can start without one.
func (c *census) divideFloor(hold plan.Hold) {
	overdue := c.imagesOverdue(hold)
	ready, live := c.outlook.FleetReady, 0
	for _, s := range c.counted {
		ready, live = ready+s.Elsewhere, live+s.Live
	}
	if ready >= min(c.fn.Min, c.fn.Quota) || c.minimumMetAt == 0 {
		c.minimumMetAt = c.Now
	}
	awaitsFits := c.spreadMinimum(ready, live)
	if pins := hold.Pinned(func(string) bool { return true }); pins != nil {
		c.dividePins(hold, pins, awaitsFits)
		return
	}
	total := min(c.fn.Floor(hold), c.outlook.FleetHeld)
	if awaitsFits {
		total = min(total, max(hold.Instances, live, c.fn.Quota/4, 1))
	}
	standIn := c.needsStandIn() && total == 0
	if standIn {
		total = min(1, c.outlook.FleetHeld)
	}
	if total == 0 {
		return
	}
	if c.outlook.FleetReady >= total || c.floorTotal != total {
		c.floorTotal, c.floorMetAt = total, c.Now
	}
	stuck := standIn || c.Now > c.floorMetAt+2*tuning.RightsPatience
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
		func(s *counted) (int, int) {
			return min(s.Want, usable(s)) * btoi(s.Useful > 0 && (!overdue || s.Spendable > 0)), s.Want
		},
		func(s *counted) (int, int) { return min(s.Live, s.Rights, s.Room), s.Room },
		func(s *counted) (int, int) { return min(usable(s), s.Spendable) * btoi(overdue || standIn), s.Room },
		func(s *counted) (int, int) { return s.Spendable * btoi(overdue), s.Room },
		func(s *counted) (int, int) { return usable(s) * btoi(stuck), s.Room },
		func(s *counted) (int, int) { return s.Room - s.Contested, s.Room - s.Contested },
		func(s *counted) (int, int) { return s.Room, s.Room },
	}
	claims := make([]share.Claim, len(sites))
	for _, tier := range tiers {
		for i, s := range sites {
			limit, weight := tier(s)
			claims[i] = share.Claim{Floor: s.plan.Outlook.Floor, Cap: limit, Weight: float64(weight)}
		}
		for i, floor := range share.Divide(total, claims) {
			sites[i].plan.Outlook.Floor, sites[i].plan.Overdue = floor, overdue
			// A hold comes with a load, whose forecast would add nodes a moment
			// later, when every uplink of the tree is taken. Let them join now.
			sites[i].plan.Prepare = int(tuning.FloorHeadroom * float64(floor))
		}
	}
}

// needsStandIn says that one instance must run for a site that has requests and cannot start its own.
// Where starts are slow a site with no instance is offered no requests, so none would start otherwise.
func (c *census) needsStandIn() bool {
	at := slices.IndexFunc(c.counted, func(s *counted) bool { return s.Want > 0 && s.Live == s.Overdue })
	if at < 0 || !c.policy.Automatic() {
		c.standIn, c.unservedSince = false, 0
		return false
	}
	if c.unservedSince == 0 || slices.ContainsFunc(c.counted, func(s *counted) bool { return len(s.Serving)*btoi(s.Overdue == 0)+len(s.Arriving)+s.Live > s.Overdue }) {
		c.unservedSince = c.Now
	}
	// Rights are worth waiting for only if the site could use them.
	s := c.counted[at]
	couldStart := s.Room > 0 && (s.Copy != plan.None || s.Outdated || c.imports[s.name] != nil)
	c.standIn = c.standIn || c.Now > c.unservedSince+tuning.RightsPatience*time.Duration(btoi(couldStart))
	return c.standIn
}

// spreadMinimum is for the start of a minimum that fills the quota, none of whose instances can move later.
// It waits for nodes to say whether they can run the function, and then for their images. Only a
// function that has no instance when the lead first sees its snapshot waits, and only once.
func (c *census) spreadMinimum(ready, live int) (awaitsFits bool) {
	if c.fitsDueAt == 0 {
		if c.fitsDueAt = c.Now; live == 0 {
			c.fitsDueAt, c.spreadsUntil = c.Now+tuning.FitPatience, c.Now+tuning.ImagePatience
		}
	}
	if !c.policy.Automatic() || c.fn.Min < c.fn.Quota || ready >= c.fn.Quota {
		c.spreadsUntil = 0
	}
	if c.Now >= c.spreadsUntil {
		return false
	}
	undecided := len(c.counted) < len(c.Fleet.Sites())
	for _, s := range c.counted {
		s.plan.Spreading, undecided = true, undecided || s.Checking || s.Unaware
	}
	if !undecided {
		c.fitsDueAt = min(c.fitsDueAt, c.Now)
	}
	return c.Now < c.fitsDueAt
}

// imagesOverdue says that the floor has long been short, with images on their way.
// A hold with a mode asks for just those images, so it waits for them.
func (c *census) imagesOverdue(hold plan.Hold) bool {
	awaited := slices.ContainsFunc(c.counted, func(s *counted) bool { return len(s.Arriving) > 0 })
	if !awaited || c.outlook.FleetReady >= c.fn.Floor(hold) || c.awaitingSince == 0 {
		c.awaitingSince = c.Now
	}
	return hold.Mode == "" && c.Now > c.awaitingSince+tuning.ImagePatience
}

// divideStaged readies the sites for a load that is known to be coming. Nobody
// knows yet where it will enter, so it is shared out by room.
func (c *census) divideStaged() {
	if c.fn.Staged == 0 {
		return
	}
	claims := make([]share.Claim, len(c.counted))
	for i, s := range c.counted {
		claims[i] = share.Claim{Cap: s.Room, Weight: float64(s.Room)}
	}
	for i, staged := range share.Divide(min(c.fn.Staged, c.fn.Quota), claims) {
		s := c.counted[i]
		s.staged = staged
		s.plan.Prepare = max(s.plan.Prepare, staged+staged/3)
	}
}

// planKeeps shares the floor out between the sites. It counts only on instances
// whose nodes know of the hold, since any others may be ended at any moment.
// Named nodes keep their instances unasked, so beside them only the minimum is shared out.
func (c *census) planKeeps(hold plan.Hold) {
	total, named := c.fn.Floor(hold), len(hold.Nodes) > 0
	if named {
		total = min(c.fn.Min, c.fn.Quota)
	}
	if total == 0 || c.inDoubt() || c.outlook.Unconfirmed > 0 {
		return
	}
	stocks := make([]share.Stock, len(c.counted))
	for i, s := range c.counted {
		stocks[i] = share.Stock{Planned: s.plan.Outlook.Floor, Lasting: s.Lasting, Kept: s.Kept}
		if named {
			stocks[i].Planned = s.Pins.Running + s.plan.Unpinned
		}
	}
	for i, keep := range share.Keep(total, stocks) {
		c.counted[i].plan.Keep = &keep
	}
}
