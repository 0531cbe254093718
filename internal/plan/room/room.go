// Package room decides who waits for a function and who comes in, as a pure state machine.
//
// It works like the counter of a shop. A buyer who cannot be served draws the next number, and keeps it in a cookie. The lead
// calls numbers out, as fast as those that it has called are getting in. So the whole queue is a State of a few numbers,
// which every node has, and a Tally of counts is all that nodes report. See journal/decisions/waiting-room.md.
package room

import (
	"math"
	"math/rand/v2"
	"time"
)

// Rules are what the seller has set, and what the node knows of the function and the fleet.
type Rules struct {
	Opens     time.Duration // since 1970; 0 if it is open
	Idle      time.Duration // after which a pass ends
	MaxActive int           // 0 for no limit
	MaxRate   float64       // buyers a second; 0 for no limit

	Nodes    int     // in the fleet, dead or alive
	Capacity float64 // a guess at the requests that the quota serves in a second; 0 if there is none
	AtMost   bool    // it has all the instances that its quota and the fleet's room allow
}

// A Mark is how far the queue has come. Each place carries one, so the queue outlives a restart of every node.
type Mark struct {
	// Seen counts all that has happened at the doors. Of two accounts of one queue, the one that has seen more is believed.
	Seen           int64
	Issued, Called int64 // the last number that was drawn, and the last that may come in
	// Those who came before the opening share these numbers by lot.
	EarlyFrom, EarlyTo int64 `cbor:",omitempty"`
}

// A State is the lead's word on the queue.
type State struct {
	Mark
	Closed bool `cbor:",omitempty"` // buyers wait for their number. Otherwise all may try, and only those who are refused draw one
	// Numbers a second: as they have lately been called, and the most at which those who are told to wait now will be.
	Speed, Pace float32 `cbor:",omitempty"`
	// Buyers a second: those who get in, and those who try to.
	Admitting, Knocking float32 `cbor:",omitempty"`
	// Limited says that no more than Limit may get in each second, for a cap.
	Limited bool    `cbor:",omitempty"`
	Limit   float32 `cbor:",omitempty"`

	// Strain is the share of those who try that is turned away for the callees' sake.
	Strain float32 `cbor:",omitempty"`

	AtDoor, Active int      `cbor:",omitempty"` // called and not yet in; with a pass
	Nodes          int      `cbor:",omitempty"` // that the lead hears of
	Copied         []uint64 `cbor:",omitempty"` // the latest buyers whose cookies turned up at too many addresses
}

// A Room is one function's waiting room on one node. Times count from any fixed moment on a clock that never goes back.
type Room struct {
	rules  Rules
	epoch  time.Duration // the time since 1970 at that moment
	random *rand.Rand
	state  State

	door   door
	levels [levels]level
	helm   helm
}

// New returns a room that knows of no queue. Call SetRules before anything else.
func New(random *rand.Rand) *Room { return &Room{random: random} }

// SetRules also takes the time since 1970 that the nodes agree on. Call it about as often as Tell.
func (r *Room) SetRules(now, sinceEpoch time.Duration, rules Rules) {
	if r.rules.Nodes == 0 {
		r.levels[ofNode].orderedAt, r.levels[ofSite].orderedAt = now, now
	}
	rules.Nodes = max(rules.Nodes, 1)
	r.rules, r.epoch = rules, sinceEpoch-now
}

// untilOpening is 0 once the sale is open.
func (r *Room) untilOpening(now time.Duration) time.Duration {
	return max(0, r.rules.Opens-r.epoch-now)
}

// An Outlook describes the queue of the whole fleet, as one node has heard of it.
type Outlook struct {
	On, Closed bool
	Waiting    int           // with those who have left, until their number is called
	Active     int           // buyers with a pass
	Wait       time.Duration // of a buyer who came now; 0 if it is not known
	Rate       float64       // buyers admitted in a second
}

// Outlook returns the node's view.
func (r *Room) Outlook(now time.Duration) Outlook {
	s := &r.state
	o := Outlook{On: true, Closed: r.closed(now), Waiting: int(s.Issued-s.Called) + s.AtDoor, Active: s.Active, Rate: float64(s.Admitting)}
	if o.Closed {
		o.Wait = r.expected(now, s.Issued)
	}
	return o
}

func (r *Room) closed(now time.Duration) bool { return r.state.Closed || r.untilOpening(now) > 0 }

// Busy reports whether buyers wait, so that planners should speak often though no request may be running.
func (r *Room) Busy() bool { return r.state.Issued > r.state.Called || r.state.AtDoor > 0 }

// expected is how long it should take until the number is in, or 0 if nobody can tell.
func (r *Room) expected(now time.Duration, number int64) time.Duration {
	if until := r.untilOpening(now); until > 0 {
		return until
	}
	s := &r.state
	if !s.Closed {
		return time.Second
	}
	if s.Admitting == 0 || s.Speed == 0 {
		return 0
	}
	const aWeek = 7 * 24 * 3600
	wait := float64(max(0, number-s.Called))/float64(s.Speed) + float64(s.AtDoor)/float64(s.Admitting)
	return time.Duration(math.Ceil(min(max(wait, 1), aWeek))) * time.Second
}

// A rate is a mean of events a second, in which the past fades.
type rate float64

func (r *rate) add(events float64, over, memory time.Duration) {
	if over <= 0 {
		return
	}
	const none = 1e-3 // so that the State of a quiet room stops changing
	if *r += (rate(events/over.Seconds()) - *r) * rate(1-math.Exp(-over.Seconds()/memory.Seconds())); *r < none && events == 0 {
		*r = 0
	}
}
