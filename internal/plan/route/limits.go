package route

import (
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/pool"
)

// This file says how long a request may wait. journal/decisions/one-deadline.md has the evidence.

// A pressure is how far the load is beyond what a node's instances can serve.
type pressure uint8

const (
	// passing load is a burst, or will be met by more instances. A queue absorbs it, so a request
	// may wait even though that makes it late: the function's requests may be meant to take long.
	passing pressure = iota
	// lasting load has kept every lane busy for a whole deadline, and no instance can be added.
	// A request that waits too long to be in time then takes the place of one that would have been.
	lasting
	// excessive load has also overflowed the queue, which has not emptied since. Waiting
	// then serves nobody more, and leaves a buyer who was refused no time to try again.
	// That is not so where cores are the limit: their speed varies, and a long queue evens that out.
	excessive
)

func (r *Router) pressure(now time.Duration, rank chain.Rank, here Prospect) pressure {
	refusedAt, refused := r.refusedAt[rank]
	switch {
	case here.FullFor == 0 || r.table.Expecting || r.table.NextInstance > 0:
		return passing
	case here.AtLimit && here.FullFor > here.Deadline && refusedAt > now-here.FullFor:
		return excessive
	case here.FullFor > here.Deadline, refused && now < refusedAt+here.Deadline: // refusals can keep a lane free
		return lasting
	}
	return passing
}

// limits are the longest that one request may wait.
type limits struct {
	here, there time.Duration // as expected of this node's queue, and of another's
	total       time.Duration // the latter, with the round trip to that node
	startBy     time.Duration // in fact, in this node's
}

func (q *Question) limits(p pressure) limits {
	// Estimates are rough, so only part of the budget is promised away.
	rough := max(q.Budget*2/3-q.Service, q.Budget/4)
	l := limits{here: rough, there: rough, total: rough, startBy: startBy(q.Budget, q.Service)}
	if p == passing || q.Service >= q.Deadline {
		return l
	}
	// However little time is left, a lane needs its next request at hand.
	least := min(q.Service, q.Deadline/16)
	spare := max((q.Budget-q.Sooner)*7/8-q.Service*5/4, least)
	l.here, l.total, l.startBy = min(rough, spare), min(rough, spare), min(l.startBy, spare+least)
	if p == excessive {
		short := q.Deadline / 5
		if q.Rank.OfCall() { // to refuse it wastes what its callers have done
			short = q.Deadline / 3
		}
		// Another node that has a queue keeps its lanes busy without this request, so the hop would only waste CPU.
		l.here, l.there = min(l.here, max(short, q.Service)), max(short/5, q.Service)
	}
	return l
}

// startBy is how much of its budget a request may spend in a queue. The rest is
// for running it, and for the way back to the client.
// One that cannot end in time whenever it starts may as well wait.
func startBy(budget, service time.Duration) time.Duration {
	if service >= budget && service > pool.SlowRequest {
		return budget * 7 / 8
	}
	return max(budget*7/8-2*service, budget/2)
}
