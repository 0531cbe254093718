package route

import (
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// A Prospect is what a request would find in this node's own queue.
type Prospect struct {
	Wait, Service, Doubt      time.Duration
	Standing, Stranded, Grows bool // as in Question
	Admitted                  bool // it may join the queue
}

// Immediate says that the request can start here at once, so that no router need be asked.
func (p Prospect) Immediate() bool { return p.Admitted && p.Wait == 0 }

// A Trouble is why an attempt brought no answer.
type Trouble uint8

const (
	NotRun        Trouble = iota // for any reason but the next two
	OverShare                    // the client has had its share
	NotIdempotent                // the request was Repeatable, and the instance's revision does not allow that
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
	Call       bool // as in Question

	made int
	ran  bool // perhaps
	// A rerouted request had a place in this node's queue. It goes to a free lane if it can, or else gets that place back.
	rerouted bool
}

// Begin reports whether another attempt may be made, and takes it that the caller makes it.
func (a *Attempts) Begin() bool {
	a.made++
	return a.made <= MaxForwards
}

// Place chooses for an attempt whose prospect is not Immediate. After Forward, call Returned.
// Any other verdict holds only if the request is admitted here.
func (r *Router) Place(now time.Duration, a *Attempts, here Prospect, budget time.Duration) Choice {
	if !here.Admitted {
		here.Wait = pool.Never
	}
	choice := r.Choose(now, Question{
		Origin: a.Origin, Call: a.Call, Budget: budget, Wait: here.Wait, Service: here.Service, Doubt: here.Doubt,
		Standing: here.Standing, Stranded: here.Stranded || a.rerouted && here.Standing, Grows: here.Grows,
	})
	switch {
	case choice.Verdict == Forward:
		r.Sent(choice.Node)
	case choice.Verdict == Refuse && a.rerouted && a.Origin == Client:
		choice.Verdict = Queue
	}
	return choice
}

// A Reply is what came of forwarding a request.
type Reply struct {
	Node       string
	Wait       time.Duration // that it quoted
	Overloaded bool          // it had no room for the request
}

// Returned takes the reply to a request that now has so much left of its deadline.
func (r *Router) Returned(now time.Duration, a *Attempts, reply Reply, budget, deadline time.Duration) {
	r.Replied(now, reply.Node, reply.Wait)
	if !reply.Overloaded || OutOfTime(budget, deadline, reply.Wait) {
		return
	}
	r.Refused(now, reply.Node)
	if Misrouted(a.Origin, reply.Wait) || a.Origin == Client && r.HasSpare() {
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
	return r.Choose(now, Question{Origin: Client, Budget: deadline, Wait: wait, Service: service, Doubt: doubt}).Verdict == Forward
}
