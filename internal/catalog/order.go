package catalog

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// An order places a scale-out request among its function's others. Its high bits
// count the orders that etcd has given out. The low bits are zero in those, and
// order the requests that are made while etcd is away: by a clock's seconds, and
// then by chance, so that two nodes do not choose the same.
const (
	orderLowBits    = 32
	orderChanceBits = 12
	orderLowMask    = 1<<orderLowBits - 1
)

// OrderHold returns the order of a scale-out request that is given now. A request
// gets it before it is sent, so that a late copy cannot pass a later request.
// heard returns the highest order that other nodes have told of.
//
// It does not fail. If ctx ends before etcd answers, the order passes those that
// this node knows of, and stays below the next that etcd gives out.
func (c *Catalog) OrderHold(ctx context.Context, function string, heard func() int64) (order int64) {
	keys := []string{holdKey(function)}
	// If a reply is lost, a second order is taken and the first is never used.
	_, err := c.update(ctx, keys, func(r *reading) ([]clientv3.Op, error) {
		order = orderAfter(max(heard(), c.lastOrder(r, function)))
		return []clientv3.Op{put(holdKey(function), order)}, nil
	})
	if err != nil {
		return orderBetween(max(heard(), c.lastOrder(c.cache.guess(keys), function)), time.Now())
	}
	return order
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
