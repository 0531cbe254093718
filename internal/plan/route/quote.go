package route

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/pool"
)

// A queue is another node's, as requests of one rank find it. They pass all of lower rank, whose waits and refusals
// say nothing of theirs. The ranks are few: one for each of the callers' priorities and depths.
type queue struct {
	node string
	rank chain.Rank
}

// A quote is what is known of a queue.
type quote struct {
	wait      time.Duration
	lag       time.Duration // the part of wait that is in the link, and keeps no lane busy
	at        time.Duration
	sentSince int
	owedSince time.Duration   // when due last ceased to be empty
	due       []time.Duration // of the outstanding requests, oldest first
	window    window
	link      linkWindow
	// vacant says that the node had no instance to offer. It is listed by mistake,
	// as when it drains, and what it refuses says nothing of the load.
	vacant bool
	// roomy says that neither its queue nor its link was in the way at its last reply, so a closed window will soon open.
	roomy bool
	// unproven says that it has yet to answer after a long pause, so that its instance is probably new.
	unproven bool
}

// full reports whether the node should be offered no more for now.
func (q *quote) full(now time.Duration, senders int) bool {
	if len(q.due) == 0 && now > q.at+windowLasts {
		q.window, q.link = window{}, linkWindow{}
	}
	return q.link.full(len(q.due)) || q.window.full(now, len(q.due), senders)
}

// sent records that a request was forwarded.
func (r *Router) sent(to queue) {
	q := r.quotes[to]
	if q == nil {
		q = &quote{}
		r.quotes[to] = q
		if !slices.Contains(r.ranks, to.rank) {
			r.ranks = append(r.ranks, to.rank)
		}
	}
	if len(q.due) == 0 {
		q.owedSince, q.unproven = r.chosenAt, q.vacant || r.chosenAt > q.at+windowLasts
	}
	q.sentSince++
	q.due = append(q.due, r.due)
}

// maxQuote lets the quote of a node with no instance drain, so that it is tried again.
const maxQuote = 250 * time.Millisecond

// replied records the end of a forwarded request, with the wait the node quoted.
func (r *Router) replied(now time.Duration, from queue, wait time.Duration) {
	q := r.quotes[from]
	r.toll.add(now, now-q.due[0]) // replies out of order leave the mean as it is
	vacant := wait >= pool.Never
	if q.vacant && !vacant {
		q.window = window{}
	}
	*q = quote{wait: min(wait, maxQuote), at: now, due: q.due[1:], window: q.window, link: q.link, vacant: vacant}
	q.window.replied(wait, len(q.due))
}

// travelled follows replied, with the time that the request was away and the lag of the link.
func (r *Router) travelled(now time.Duration, from queue, took, lag, deadline time.Duration) {
	q := r.quotes[from]
	q.lag = min(lag, maxQuote-q.wait)
	q.wait += q.lag
	q.link.replied(now, took, lag, deadline, len(q.due))
}

// refused follows replied if the node had no room for the request.
func (r *Router) refused(now time.Duration, from queue) {
	q := r.quotes[from]
	q.window.refused(now, len(q.due))
}

// standingDrain is how many times slower than an abandoned queue a standing one is taken to drain.
// It is not endless, so that a node that has come free is found again.
const standingDrain = 8

// estimate is the quoted wait, less what has drained since, plus what this node
// has sent since. A node that has gone silent thus gets dearer with each request.
// Slow requests add no more than others, as they may well have a lane each.
//
// fullFor is this node's, as in Prospect. Its peers have buyers too, so a wait that has lasted here has probably lasted there.
func (q *quote) estimate(now, service, fullFor time.Duration) time.Duration {
	age := now - q.at
	left := max(0, q.wait-age)
	if !q.vacant {
		left = max(left, min(q.wait, fullFor)-age/standingDrain)
	}
	return left + time.Duration(min(q.sentSince, len(q.due)))*min(service/4, maxPatience)
}
