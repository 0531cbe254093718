// Package fair shares a function's instances on one node between clients, by the
// instance time that they use. It refuses nothing unless the node is overloaded,
// and nothing of a client that is alone.
//
// The queue stays first come, first served, so its length says what a newcomer
// would wait. Two rules decide who may join it:
//
//   - The more a client has used lately, the shorter the queue must be. So the heavy
//     keep every instance busy, and take turns, while the light find the queue short.
//   - A request cannot be interrupted, and a few long ones can hold every instance
//     with no queue at all. So they must leave the lanes that short requests need.
//
// The node that has the instances decides, wherever a request entered. The reasons
// are in journal/decisions/fair-admission.md.
package fair

import (
	"cmp"
	"slices"
	"time"
)

// Shares of the function's deadline.
const (
	// overloadWait is the wait that shows overload. Beyond it, a request from a far
	// site would be refused.
	overloadWait = 1.0 / 3
	// heaviestWait is the longest queue that the heaviest client may join.
	heaviestWait = 1.0 / 16
)

const (
	// memory is the longest that anything is believed: that a client's requests are
	// long, that there is overload, or that there is someone to protect.
	memory = 30 * time.Second
	// What a request has shown is believed for lessonLasts times as long as it took,
	// so that learning it again takes little of the time.
	lessonLasts = 8
)

// Shares is one function's state on one node. For each request call Admits, and
// if it is to run here Holds, Join, Start and Leave.
type Shares struct {
	Deadline time.Duration // the function's

	accounts        table[account]
	overloadedUntil time.Duration

	heaviest Client
	top      gauge         // the load of heaviest, in nanoseconds
	lighter  time.Duration // until when another is believed to have under half of that

	long longRequests
}

// A Queue is the node's, as a request finds it.
type Queue struct {
	Wait  time.Duration // 0 if it is for an instance to start, since that wait is no client's fault
	Lanes int           // requests that the node can run at once, with the forks that it could make
}

// A Request is one that has joined.
type Request struct {
	Long   bool // it says nothing of how fast the queue moves
	client Client
	since  time.Duration // when it joined, or later when it started
}

// An account is what is known of one client.
type account struct {
	used       gauge         // nanoseconds of instance time
	asked      gauge         // requests
	cost       time.Duration // of its recent requests; 0 until one has ended
	firstAt    time.Duration // when the first began that is running, while there is no cost
	overdue    time.Duration // how long one has been running, if that is long
	keepUntil  time.Duration // when a long cost is no longer believed
	yieldUntil time.Duration // after a long request, others go first until then
	owedUntil  time.Duration // see owe
	open, long int32         // its requests that have joined, and the long among them
}

// A client that has cost much, or asks often, outweighs any that came once and was quick.
func (a account) weight(now time.Duration) float64 {
	return float64(max(a.keepUntil-now, 0)) + float64(a.open)*float64(time.Second)
}

func (a *account) keep(now, longer time.Duration) {
	a.keepUntil = min(max(a.keepUntil, now)+longer, now+memory)
}

func (s *Shares) ofDeadline(share float64) time.Duration {
	return time.Duration(share * float64(s.Deadline))
}

// Overloaded says that the node could not serve a request in time.
func (s *Shares) Overloaded(now time.Duration) { s.stayOverloaded(now, 0) }

func (s *Shares) stayOverloaded(now, cost time.Duration) {
	s.overloadedUntil = max(s.overloadedUntil, now+min(lessonLasts*max(cost, s.Deadline), memory))
}

func (s *Shares) noteWait(now, wait time.Duration) {
	if wait > s.ofDeadline(overloadWait) {
		s.Overloaded(now)
	}
	if now < s.overloadedUntil {
		s.markOverdue(now)
	}
}

// Admits reports whether the client's request may join the queue.
func (s *Shares) Admits(now time.Duration, client Client, q Queue) bool {
	s.noteWait(now, q.Wait)
	a := s.accounts.claim(now, client)
	if s.add(now, &a.asked, 1); a.cost == 0 {
		a.keep(now, lessonLasts*s.long.typical)
	}
	cost := s.expected(now, a)
	if !s.isLong(cost) {
		s.sawShort(now, client, a, cost, q.Lanes)
	} else if s.long.short.ofAnother(now, client) {
		return !s.restrains(now, a) || s.hasLane(now, client, a, cost, q.Lanes)
	}

	load, top := s.read(now, a.used)+float64(a.open)*float64(cost), s.read(now, s.top)
	if load > top {
		s.heaviest, s.top, top = client, gauge{load, now}, load
	} else if load < top/2 && client != s.heaviest {
		s.lighter = now + memory
	}
	if now >= s.overloadedUntil || now >= s.lighter || q.Wait <= s.longestWait(load, top) {
		return true
	}
	// Refusals hide an overload, but a few must not keep up one that is over.
	if s.read(now, a.asked)*float64(cost) > 2*load {
		s.Overloaded(now)
	}
	return false
}

// longestWait is the longest queue that a client may join, when the heaviest has
// the load top. It is flat near the top, where the difference is mostly chance.
func (s *Shares) longestWait(load, top float64) time.Duration {
	// Among buyers alone, to have made a request or two is not to be heavy.
	part := load / max(top, float64(max(s.Deadline/4, longFactor*s.long.typical)))
	return s.ofDeadline(heaviestWait + (1-part)*(1-part))
}

// Join records that a request is to run here. If it returns nil, the request must not.
func (s *Shares) Join(now time.Duration, client Client, lanes int) *Request {
	r, a := &Request{client: client, since: now}, s.accounts.claim(now, client)
	if !s.classify(now, r, a, lanes) {
		return nil
	}
	a.open++
	return r
}

// Start reports whether a request may have the lane that has come free for it. While
// it waited, its client's others may have turned out long.
func (s *Shares) Start(now time.Duration, r *Request, lanes int) bool {
	s.noteWait(now, now-r.since)
	a := s.accounts.claim(now, r.client)
	if !r.Long && !s.classify(now, r, a, lanes) {
		return false
	}
	a.firstAt = cmp.Or(a.firstAt, now)
	r.since, s.long.running = now, append(s.long.running, r)
	return true
}

// Leave ends a request. took is how long it held its lane, or 0 if it never ran.
func (s *Shares) Leave(now time.Duration, r *Request, took time.Duration) {
	if at := slices.Index(s.long.running, r); at >= 0 {
		s.long.running = slices.Delete(s.long.running, at, at+1)
	}
	// The account may have been forgotten and made anew, so its counts may be short.
	a := s.accounts.claim(now, r.client)
	if a.open, a.overdue = max(a.open-1, 0), 0; a.open == 0 {
		a.firstAt = 0
	}
	if r.Long {
		a.long, s.long.count = max(a.long-1, 0), s.long.count-1
		s.long.endedAt, a.yieldUntil = now, now+took/8
	}
	if took > 0 {
		s.add(now, &a.used, float64(took))
		s.learnCost(now, a, took)
	}
}
