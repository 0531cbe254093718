package catalog

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/plan"
)

// An order places a scale-out request among its function's others. Its high bits
// rise with each order that etcd gives out, and keep up with the agreed time's
// seconds. The low bits are zero in etcd's orders, and
// order the requests that are made while etcd is away: by a clock's seconds, and
// then by chance, so that two nodes do not choose the same.
const (
	orderLowBits    = 32
	orderChanceBits = 12
	orderLowMask    = 1<<orderLowBits - 1

	// orderEpoch is the Unix time that the high bits count from. It puts them above version 0.1's orders.
	orderEpoch = 1_300_000_000
	// lastOrderSecond is as far as a clock takes them. From there they only count.
	lastOrderSecond = 1<<30 - 1<<24
	// clockSpread is how far two nodes' agreed times can be apart.
	clockSpread = 2 * time.Second
)

// OrderHold returns the order of a scale-out request that is given now. A request
// gets it before it is sent, so that a late copy cannot pass a later request.
// heard returns the highest order that other nodes have told of.
//
// It does not fail. If ctx ends before etcd answers, the order passes those that
// this node knows of or that etcd gave out some seconds ago, and stays below the next
// that etcd gives out.
func (c *Catalog) OrderHold(ctx context.Context, function string, heard func() int64) (order int64) {
	keys := []string{holdKey(function)}
	// If a reply is lost, a second order is taken and the first is never used.
	_, err := c.update(ctx, keys, func(r *reading) ([]clientv3.Op, error) {
		order = orderWithEtcd(max(heard(), c.lastOrder(r, function)), c.agreedTime())
		return []clientv3.Op{put(holdKey(function), order)}, nil
	})
	if err != nil {
		return orderWithoutEtcd(max(heard(), c.lastOrder(c.cache.guess(keys), function)), c.agreedTime(), time.Now())
	}
	return order
}

// SequenceOf returns the place of a request that got its order at an agreed time, which may be zero.
func SequenceOf(order int64, agreed time.Time) plan.Sequence {
	s := plan.Sequence{Unordered: order&orderLowMask != 0}
	if !agreed.IsZero() {
		s.Given, s.Replaces.Before = agreed.UnixMilli(), agreed.Add(-clockSpread).UnixMilli()
	}
	return s
}

// orderWithEtcd passes every order that was made before, even without etcd and unheard of.
// If no time is agreed, that takes one which no clock reaches.
func orderWithEtcd(last int64, agreed time.Time) int64 {
	if agreed.IsZero() {
		return orderAfter(max(last, lastOrderSecond<<orderLowBits))
	}
	return orderAfter(max(last, orderAt(agreed)))
}

// orderWithoutEtcd lets only an agreed time raise the high bits, and never the node's own.
func orderWithoutEtcd(last int64, agreed, own time.Time) int64 {
	if agreed.IsZero() {
		return orderBetween(last, own)
	}
	return orderBetween(max(last, orderAt(agreed.Add(-clockSpread))), agreed)
}

func orderAt(t time.Time) int64 {
	return min(max(0, t.Unix()-orderEpoch), lastOrderSecond) << orderLowBits
}

func (c *Catalog) agreedTime() time.Time {
	if c.clock == nil {
		return time.Time{}
	}
	return c.clock()
}

func orderAfter(last int64) int64 { return (last | orderLowMask) + 1 }

func orderBetween(last int64, now time.Time) int64 {
	byClock := last&^orderLowMask | now.Unix()<<orderChanceBits&(orderLowMask>>1) // the spare bit leaves room to count on
	return max(last+1, byClock) + rand.Int64N(1<<orderChanceBits)
}

// lastOrder also counts the recorded requests that etcd did not order.
func (c *Catalog) lastOrder(r *reading, function string) int64 {
	last := r.number(holdKey(function))
	for _, s := range c.View().ScaleOuts {
		if s.Function == function {
			last = max(last, s.Order)
		}
	}
	return last
}
