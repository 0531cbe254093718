package member

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/share"
	"github.com/forktree/forktree/internal/plan/tuning"
)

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
func (p *Planner) keeperOf(v plan.View, function string) *keeper {
	k := &p.state(function).keeper
	if order := v.Hold(function).Order; order != k.holdOrder {
		*k = keeper{keep: share.Everything, told: share.Everything, holdOrder: order}
	}
	return k
}

// Keep is how many of the function's ready instances the node must not end. It is never
// more than the floor, so it ends with the hold even on a node that is cut off.
func (p *Planner) Keep(v plan.View, function string) int {
	fn := v.Function(function)
	if fn == nil {
		return 0
	}
	return min(p.keeperOf(v, function).keep, fn.Floor(v.Hold(function)))
}

// WithinMinimum returns an order's allotment, with no cap that would end an instance which is kept
// for the minimum. The planner may not have heard yet that the fleet counts on it.
func (p *Planner) WithinMinimum(v plan.View, order plan.Order) allot.Allotment {
	a := order.Allotment
	if keep := p.Keep(v, order.Function); a.Limit(keep) < keep && !a.Lent {
		a.Capped = !v.Function(order.Function).KeepsOnlyMinimum(v.Hold(order.Function))
	}
	return a
}

// promise is the keep that will be left when the last order has taken effect.
func (p *Planner) promise(v plan.View, function string) int {
	return min(p.Keep(v, function), p.keeperOf(v, function).told)
}

// hear takes an order's keep. If the planner cannot tell, the node spares nothing.
func (k *keeper) hear(now time.Duration, told *int) {
	if k.told = share.Everything; told != nil {
		k.told = *told
	}
	switch {
	case k.told >= k.keep || !k.advised:
		k.keep, k.advised, k.lowering = k.told, k.advised || told != nil, false
	case !k.lowering:
		k.lowering, k.since, k.most = true, now, k.told
	default:
		if k.most = max(k.most, k.told); now >= k.since+tuning.KeepLingers {
			k.keep, k.lowering = k.most, false
		}
	}
}
