package plan

import (
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/share"
)

// A floor, which is a hold's total or the function's minimum, is planned twice.
// Targets say where its instances should be, and move as soon as the demand or
// a planner's view does. Keeps say which of the instances that are ready make
// it up meanwhile. A node never starts an instance for its keep, and ends none
// within it. So a floor that moves is built before it is taken down.

const (
	// everything is the keep of those that have no instance to spare.
	everything = math.MaxInt32
	// keepLingers is how long a node must have been told to keep fewer instances
	// before it does. Those that were counted instead may have been let go just
	// before, and that takes a report to show. A longer wait keeps a burst's overshoot.
	keepLingers = fleetPeriod
)

// A stock is the instances of a site or a node.
type stock struct {
	planned int // that it should have
	lasting int // that are ready, and that its rights and room allow
	kept    int // of those, the ones that it has promised not to end
}

// divideKeep picks a total out of the lasting instances, the planned ones first.
// Others are let go only once their successors have been promised.
func divideKeep(total int, stocks []stock) []int {
	promised := 0
	for _, s := range stocks {
		promised += s.kept
	}
	if promised < total {
		return slices.Repeat([]int{everything}, len(stocks))
	}
	// pick takes what is preferred as far as it is there, and the rest from anywhere.
	pick := func(preferred, there func(int) int) []int {
		claims := make([]share.Claim, len(stocks))
		for i := range claims {
			claims[i].Cap = min(preferred(i), there(i))
		}
		for i, count := range share.Divide(total, claims) {
			claims[i] = share.Claim{Floor: count, Cap: there(i)}
		}
		return share.Divide(total, claims)
	}
	next := pick(func(i int) int { return stocks[i].planned }, func(i int) int { return stocks[i].lasting })
	keeps := pick(func(i int) int { return next[i] }, func(i int) int { return stocks[i].kept })
	for i := range keeps {
		keeps[i] = max(keeps[i], next[i])
	}
	return keeps
}

// floor is the instances that the function must have under the hold.
func (f *Function) floor(hold Hold) int { return min(max(hold.Instances, f.Min), f.Quota) }

// planKeeps shares the floor out between the sites. It counts only on instances
// whose nodes know of the hold, since any others may be ended at any moment.
func (c *census) planKeeps(hold Hold) {
	total := c.fn.floor(hold)
	if total == 0 || c.now < c.doubtUntil || c.outlook.Unconfirmed > 0 {
		return
	}
	stocks := make([]stock, len(c.counted))
	for i, s := range c.counted {
		stocks[i] = stock{s.plan.Outlook.Floor, s.Lasting, s.Kept}
	}
	for i, keep := range divideKeep(total, stocks) {
		c.counted[i].plan.Keep = &keep
	}
}

// assignKeeps shares the site's keep out between its nodes. A planner that has
// no word from the lead on this hold, as when it stands in for one that is only
// slow, cannot tell what the fleet can spare.
func (s *survey) assignKeeps() {
	if s.pins != nil {
		for _, n := range s.members {
			n.keep = new(s.pins[n.name])
		}
		return
	}
	if s.plan.Keep == nil || s.plan.Outlook.HoldOrder < s.hold.Order {
		return
	}
	stocks := make([]stock, len(s.members))
	for i, n := range s.members {
		stocks[i] = stock{n.target, n.lasting(), n.kept()}
	}
	for i, keep := range divideKeep(*s.plan.Keep, stocks) {
		s.members[i].keep = &keep
	}
}

// A keeper is a node's memory of what it has been told to keep.
type keeper struct {
	keep      int
	told      int // by the last order
	holdOrder int64
	advised   bool // since that hold was asked for

	// While every order has said fewer: since when, and the most that any said.
	lowering bool
	since    time.Duration
	most     int
}

// keeperOf returns the function's keeper. Under a new hold it spares nothing,
// until a planner says otherwise.
func (m *member) keeperOf(function string) *keeper {
	k := &m.function(function).keeper
	if order := m.HoldOrder(function); order != k.holdOrder {
		*k = keeper{keep: everything, told: everything, holdOrder: order}
	}
	return k
}

// keep is never more than the floor, so it ends with the hold even on a node that is cut off.
func (m *member) keep(now time.Duration, function string) int {
	at := slices.IndexFunc(m.functions, func(fn *Function) bool { return fn.Name == function })
	if at < 0 {
		return 0
	}
	return min(m.keeperOf(function).keep, m.functions[at].floor(m.holds.current(now, function)))
}

// promise is the keep that will be left when the last order has taken effect.
func (m *member) promise(now time.Duration, function string) int {
	return min(m.keep(now, function), m.keeperOf(function).told)
}

// hear takes an order's keep. If the planner cannot tell, the node spares nothing.
func (k *keeper) hear(now time.Duration, told *int) {
	if k.told = everything; told != nil {
		k.told = *told
	}
	switch {
	case k.told >= k.keep || !k.advised:
		k.keep, k.advised, k.lowering = k.told, k.advised || told != nil, false
	case !k.lowering:
		k.lowering, k.since, k.most = true, now, k.told
	default:
		if k.most = max(k.most, k.told); now >= k.since+keepLingers {
			k.keep, k.lowering = k.most, false
		}
	}
}
