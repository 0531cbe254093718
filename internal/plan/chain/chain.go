// Package chain holds the rules for calls between functions: what a call inherits
// from the request that made it, when it is refused, and its place in a queue.
package chain

import "time"

// MaxDepth is how many calls may lie between a client and a request. It ends a cycle.
const MaxDepth = 16

// Unhurried is the time left to work that no request waits for.
const Unhurried = 24 * time.Hour

// StartPatience is how long a start's call may wait for an instance. To refuse it would fail a deploy, or a clone just when it is needed.
const StartPatience = 30 * time.Second

// Terms are what a request passes on to its calls.
type Terms struct {
	Priority int           // of the function that the client asked
	Depth    int           // 0 for a client's request
	Left     time.Duration // until a caller's timeout, after which nobody waits for the answer
	// Sooner is how long before the end of its own budget the answer is needed, if its buyer is to be in time.
	// Being a difference, it stays true as the call waits and travels.
	Sooner   time.Duration
	Starting bool // it is part of an instance's start or of a warm-up, and no client's
	// Finishing says that a stopping instance may be waiting for it, and has no later time to call.
	Finishing bool
}

// A Rank is a request's claim on a place in a function's queue. The zero value is that of the function's own clients.
type Rank struct{ priority, depth int }

// RankAt returns the call's rank at a function of the given priority.
func (t Terms) RankAt(priority int) Rank { return Rank{t.Priority - priority, t.Depth} }

// OfCall reports whether another function waits for the request.
func (r Rank) OfCall() bool { return r.depth > 0 }

// Before reports whether a request goes ahead of one that is already queued.
// Within a priority, work that has begun comes before new work, and the further on the sooner.
func (r Rank) Before(queued Rank) bool {
	if r.priority != queued.priority {
		return r.priority > queued.priority
	}
	return r.depth > queued.depth
}

// Inherit returns the terms of a call that one of these requests has made. There must be at least one.
// They are the most lenient of any, so that no call is refused for another request's sake.
func Inherit(requests ...Terms) Terms {
	t := requests[0]
	for _, other := range requests[1:] {
		t.Priority, t.Depth, t.Left = max(t.Priority, other.Priority), min(t.Depth, other.Depth), max(t.Left, other.Left)
		t.Starting, t.Finishing = t.Starting && other.Starting, t.Finishing || other.Finishing
	}
	t.Depth, t.Sooner = t.Depth+1, 0
	return t
}

// A Verdict says whether a call may go on.
type Verdict uint8

const (
	Admitted Verdict = iota
	TooDeep
	OutOfTime
)

// Admit judges a call to a function with the given deadline. The budget takes that deadline's place, so every wait
// for an instance has an end, even where callers hold all of them.
func (t Terms) Admit(deadline time.Duration) (budget time.Duration, v Verdict) {
	switch {
	case t.Depth > MaxDepth:
		return 0, TooDeep
	case t.Left <= 0:
		return 0, OutOfTime
	case t.Starting, t.Finishing:
		deadline = max(deadline, StartPatience)
	}
	return min(deadline, t.Left), Admitted
}
