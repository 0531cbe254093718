package route

import (
	"time"

	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/plan/pool"
)

// MaxForwards is how many nodes a request is offered to before it is refused.
// See misrouted and roomy for the offers that do not count.
const MaxForwards = 3

// ReplyMargin is how long, beyond the function's own limits, a node waits for a
// peer that is alive. The promise allows a second, in which the error must leave too.
const ReplyMargin = 750 * time.Millisecond

// Expired reports whether the link's lag has used up the budget that a request was sent with. It must then not run.
func Expired(budget, lag time.Duration) bool { return lag > 0 && lag >= budget }

// misrouted reports whether a refusal that quoted this wait costs the request no
// try. A client's request can wait for a better table, and the windows keep it
// from going round meanwhile.
func misrouted(origin Origin, wait time.Duration) bool { return origin == Client && wait >= pool.Never }

// roomy reports whether a node that quotes this wait has time for more requests: under load it refuses only from a fifth of the
// deadline. If it does refuse, it has handed the request back for free lanes that the sender may not know, or its own instance
// came just too late. See journal/bugs/bug-refused-with-time-to-spare.md.
func roomy(wait, deadline time.Duration) bool { return wait < deadline/8 }

// outOfTime reports whether a request was refused only because it had used up most of its
// deadline. A new one would have been taken, so the refusal must not narrow the window.
func outOfTime(budget, deadline, wait time.Duration) bool {
	return budget < deadline/2 && wait > budget/4 && wait < deadline/4
}

// A Trouble is why an attempt brought no answer.
type Trouble uint8

const (
	NotRun        Trouble = iota // for any reason but the next three
	OverShare                    // the client has had its share
	NotIdempotent                // the request was Repeatable, and the instance's revision does not allow that
	Elsewhere                    // its bond admits no instance of that node, or its own instance was not free in time
	MayHaveRun
)

// Attempts follows one request on one node. It tries again only when it is certain that
// the function has not seen the request, or the request is Repeatable.
//
// Only an idempotent revision runs a repeatable request, and the node that has the instance
// sees to that. What this node believes of the function is only a guess at what will be accepted.
type Attempts struct {
	Origin     Origin
	Repeatable bool
	Rank       chain.Rank
	Sooner     time.Duration // as in chain.Terms
	Bond       *Bond         // nil for most

	made   int
	sentAt time.Duration // when it was last forwarded
	ran    bool          // perhaps
	// A rerouted request had a place in this node's queue. It goes to a free lane if it can, or else gets that place back.
	rerouted bool
}

// Begin reports whether another attempt may be made, and takes it that the caller makes it.
func (a *Attempts) Begin() bool {
	a.made++
	return a.made <= MaxForwards
}

// AtOnce is the choice for an attempt whose prospect is Immediate.
func AtOnce(here Prospect, budget time.Duration) Choice {
	return Choice{Verdict: Queue, StartBy: startBy(budget, here.Service)}
}

// Place chooses for an attempt whose prospect is not Immediate. After Forward, call Returned.
// Any other verdict holds only if the request is admitted here.
func (r *Router) Place(now time.Duration, a *Attempts, here Prospect, budget time.Duration) Choice {
	atTheDoor := here.Admitted && a.atTheDoor()
	if atTheDoor && now < r.door.shutUntil {
		return Choice{Verdict: Refuse}
	}
	if !here.Admitted {
		here.Wait = pool.Never
	}
	here.Stranded = here.Stranded || a.rerouted && here.Standing
	choice := r.choose(now, Question{Origin: a.Origin, Rank: a.Rank, Budget: budget, Sooner: a.Sooner, Prospect: here})
	excess := false
	switch {
	case choice.Verdict == Forward:
		r.sent(queue{choice.Node, a.Rank})
		a.sentAt = now
	case choice.Verdict == Refuse && a.rerouted && a.Origin == Client:
		choice.Verdict = Queue
	case choice.Verdict == Refuse && here.Admitted && r.pressure(now, a.Rank, here) != passing:
		r.refusedAt[a.Rank], excess = now, true
	}
	if atTheDoor {
		r.door.note(now, here.Deadline, excess)
	}
	return choice
}

// A Reply is what came of forwarding a request.
type Reply struct {
	Node       string
	Wait       time.Duration // that it quoted
	Lag        time.Duration // see linkWindow
	Overloaded bool          // it had no room for the request
}

// Returned takes the reply to a request that now has so much left of its deadline.
func (r *Router) Returned(now time.Duration, a *Attempts, reply Reply, budget, deadline time.Duration) {
	from := queue{reply.Node, a.Rank}
	r.replied(now, from, reply.Wait)
	r.travelled(now, from, now-a.sentAt, reply.Lag, deadline)
	q := r.quotes[from]
	q.roomy = roomy(reply.Wait, deadline) && q.link.size == 0
	if !reply.Overloaded || outOfTime(budget, deadline, reply.Wait) {
		return
	}
	r.refused(now, from)
	if misrouted(a.Origin, reply.Wait) || a.Origin == Client && (q.roomy || r.HasSpare()) {
		a.made--
	}
}

// SentBack says that this node's own pool has returned the request, which costs it no attempt: a new table
// or an instance was used up, and those are finite. toFreeLanes says that it left the queue because other nodes have some.
func (a *Attempts) SentBack(toFreeLanes bool) {
	a.made--
	a.rerouted = toFreeLanes
}

// Stays says that the attempt goes to this node's own pool.
func (a *Attempts) Stays() { a.rerouted = false }

// Failed takes an attempt's trouble. It reports whether that is now the one for the sender to be told of, and whether to go on.
// After OverShare, the client is made to pause first.
func (a *Attempts) Failed(trouble Trouble) (worst, again bool) {
	fromClient := a.Origin == Client
	switch trouble {
	case NotIdempotent:
		if fromClient && !a.ran { // then any revision may run it, once
			a.Repeatable = false
			a.made--
		}
		return !fromClient, fromClient
	case MayHaveRun:
		a.ran = true
		return true, a.Repeatable && fromClient
	case OverShare:
		return !a.ran, fromClient
	}
	if !fromClient && trouble == Elsewhere { // only the node that a request entered lets its bond give way
		return true, false
	}
	if fromClient && a.Bond != nil && a.Bond.giveWay(trouble) {
		a.made--
	}
	return false, true
}

// Paused reports whether to go on after a pause for being over the share.
// A client that is seldom refused pauses briefly, and may well have room on another node.
func (r *Router) Paused(a *Attempts, pause, budget time.Duration) (again bool) {
	if next := r.table.NextInstance; next > 0 && next < budget || r.SpareBeyond() { // its share grows with the instances
		a.made--
	}
	return pause <= budget/4
}

// WouldForward reports whether a new request would go to another node.
func (r *Router) WouldForward(now, wait, service, doubt, deadline time.Duration) bool {
	return r.choose(now, Question{Origin: Client, Budget: deadline, Prospect: Prospect{Wait: wait, Service: service, Doubt: doubt}}).Verdict == Forward
}
