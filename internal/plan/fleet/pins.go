package fleet

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// dividePins is divideFloor for a hold that names nodes. Each site gets what its named
// nodes have room for. Whatever part of the function's minimum, or of a stand-in, they do not run goes
// anywhere: where instances run, then where rights lie, then by room. It yields only
// the rights that a named node could use at once, and none that its ready instances use.
func (c *census) dividePins(hold plan.Hold, pins map[string]int, awaitsFits bool) {
	bySite := map[string]int{}
	for node, count := range pins {
		bySite[c.Fleet.SiteOf(node)] += count
	}
	if c.pinnedOrder != hold.Order {
		c.pinnedOrder, c.pinnedAt = hold.Order, c.Now
	}
	// A right that a minimum which fills the quota uses elsewhere never comes back. So what
	// it still lacks waits for the named nodes' images, as long as it would for any others.
	// A further request does not prolong that. Then it goes where instances can start.
	overdue := c.Now > c.minimumMetAt+tuning.ImagePatience
	patient := c.fn.Min >= c.fn.Quota && c.Now <= c.pinnedAt+tuning.ImagePatience && !overdue
	running, startable, unnamed := 0, 0, 0
	for _, s := range c.counted {
		s.plan.Outlook.Floor = max(0, bySite[s.name]-s.Pins.Unplaced)
		running, startable, unnamed = running+s.Pins.Running, startable+max(s.Pins.Startable, s.plan.Outlook.Floor*btoi(patient)), unnamed+s.unnamed()
	}
	held := min(c.outlook.FleetHeld, c.fn.Minted) // rights on the move can be counted twice
	standIn := c.needsStandIn()
	rest := min(min(max(c.fn.Min, btoi(standIn)), c.fn.Quota)-running, max(unnamed, held-startable))
	if awaitsFits {
		rest = min(rest, unnamed)
	}
	if rest <= 0 {
		return
	}
	sites := slices.Clone(c.counted)
	slices.SortStableFunc(sites, func(a, b *counted) int {
		return cmp.Or(cmp.Compare(b.Live, a.Live), cmp.Compare(b.Copy, a.Copy))
	})
	claims := make([]share.Claim, len(sites))
	for _, tier := range []func(*counted) int{
		(*counted).unnamed,
		func(s *counted) int { return s.Live - s.Pins.Running },
		func(s *counted) int {
			return (min(s.Limit, s.Spendable) - s.Pins.Startable) * btoi(overdue || c.fn.Min == 0)
		},
		func(s *counted) int { return (s.Spendable - s.Pins.Startable) * btoi(overdue) },
		func(s *counted) int { return s.Limit - s.Pins.Startable },
		func(s *counted) int { return s.Room },
	} {
		for i, s := range sites {
			claims[i] = share.Claim{Floor: s.plan.Unpinned, Cap: max(0, min(tier(s), s.Room-s.plan.Outlook.Floor))}
		}
		for i, count := range share.Divide(rest, claims) {
			sites[i].plan.Unpinned = count
		}
	}
	spare := max(0, c.outlook.FleetHeld-running-rest)
	admitPins(sites, spare)
	uneven := c.uneven(hold, len(pins))
	for _, s := range sites {
		s.plan.Outlook.NoSpare, s.plan.Outlook.Uneven, s.plan.Overdue = spare == 0 && unnamed >= rest, uneven, overdue
		if s.plan.Outlook.Floor += s.plan.Unpinned; s.plan.Unpinned > 0 {
			s.plan.Prepare = int(tuning.FloorHeadroom * float64(s.plan.Outlook.Floor))
		}
	}
}

// uneven is the instances above their nodes' shares that may count for the hold. None may
// while a named node has no instance. Nor may they if a window could be what keeps them,
// since they would move when it closes, and the total would dip.
func (c *census) uneven(hold plan.Hold, named int) (beyond int) {
	for _, s := range c.counted {
		if s.HoldOrder >= hold.Order {
			beyond, named = beyond+s.Pins.Beyond, named-s.Pins.Occupied
		}
	}
	return beyond * btoi(named == 0 && c.fn.Scheduled < hold.Instances)
}

// unnamed is the site's lasting instances that the hold does not name.
func (s *counted) unnamed() int { return max(0, s.Lasting-s.Pins.Running) }

// admitPins leaves in the floors only as many waiting named instances as the minimum can spare
// rights for, first where those lie. Each that becomes ready counts for the minimum, and so
// frees a right for the next.
func admitPins(sites []*counted, spare int) {
	waiting := func(s *counted) int { return max(0, s.Pins.Startable-s.Pins.Running) }
	claims := make([]share.Claim, len(sites))
	for i, s := range sites {
		claims[i].Cap = min(waiting(s), max(0, s.Rights-s.Pins.Running-s.plan.Unpinned))
	}
	for i, count := range share.Divide(spare, claims) {
		claims[i] = share.Claim{Floor: count, Cap: waiting(sites[i])}
	}
	for i, count := range share.Divide(spare, claims) {
		sites[i].plan.Outlook.Floor -= waiting(sites[i]) - count
	}
}
