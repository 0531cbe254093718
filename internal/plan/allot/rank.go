package allot

import (
	"cmp"
	"math"
)

// This file alone says which claim to room comes before which. journal/decisions/typed-claims.md has the reasons.

// A Kind is why a function claims an instance.
type Kind uint8

// The kinds, from the weakest.
const (
	Surplus  Kind = iota // it runs, and nothing calls for it
	Reserve              // for the buyers of a site that may be lost
	Headroom             // for a rise in demand
	Forecast             // for requests that are expected
	Demand               // for those that come now
	Hold                 // for a scale request
	Minimum              // for a min, or a window that is open or about to open
)

// upTo is the instances that a kind and the stronger ones ask for together.
func (c *Claim) upTo(kind Kind) int {
	switch kind {
	case Minimum:
		return c.Min
	case Hold:
		return max(c.Min, c.Held)
	case Demand:
		return max(c.Min, min(max(c.Held, c.Demand), c.Need))
	case Forecast:
		return max(c.Min, c.Need)
	case Headroom:
		return c.Want
	}
	return c.Want + c.Reserve
}

// kindOf is the strongest reason for the claim's nth instance.
func (c *Claim) kindOf(nth int) Kind {
	kind := Minimum
	for kind > Surplus && nth > c.upTo(kind) {
		kind--
	}
	return kind
}

// lenders are the functions whose holds and minimums a stranded callee may take one instance from.
type lenders uint8

const (
	nobody lenders = iota
	callers
	strangers
)

// A bid is a claim's for its nth instance.
type bid struct {
	*Claim
	nth       int
	kind      Kind
	onlyLower bool
	takesBack bool // a place that it has lent
}

// bid is of the least kind given, unless the claim has a stronger reason for that instance.
func (c *Claim) bid(nth int, least Kind) bid {
	b := bid{Claim: c, nth: nth, kind: least}
	if nth <= c.upTo(Forecast) {
		b.kind = max(least, c.kindOf(nth))
	} else if nth <= c.Demand { // it lacks only the rights, which come once the room shows
		b.kind = max(least, Demand)
	}
	return b
}

// leaves returns the instances that the bid cannot take from another claim, in the site and of those on one node.
//
// A caller can answer nothing without its callees. So between those two, only their requests count,
// and the instances that are ready for a minimum, but for one that the callee borrows.
func (b bid) leaves(other *Claim, node int, free []Free) (inSite, onNode int) {
	inSite, onNode = b.leavesStranger(other, node)
	inSite = max(inSite, btoi(other.Awaited))
	if other.Priority < b.Priority && b.kind < Minimum && other.standsForMinimum(b.Claim, free) {
		inSite = max(inSite, 1)
	}
	switch {
	case b.takesBack && other.Awaited && other.Quiet && other != b.Claim:
		return other.upTo(Hold), 0
	case b.takesBack:
		return math.MaxInt, math.MaxInt
	// A caller's minimum lends, since it can answer nothing otherwise. Any other lends only for the length of a grace.
	case b.borrows == callers && b.nth == 1 && other.Callees[b.Claim]:
		return btoi(other.Awaited || other.OtherSitesRun <= b.EarlierLoans), 0
	case b.borrows == strangers && b.nth == 1 && !other.Callees[b.Claim] && other != b.Claim:
		return max(other.Demand, btoi(other.Awaited || other.Min > 0 && other.Priority > b.Priority)), 0
	// A caller's room would be free too late, and a call that may never come is no reason to end a higher priority.
	case b.Awaited && b.kind == Minimum && b.nth > b.Min && (other.Callees[b.Claim] || other.Priority > b.Priority && b.Demand == 0):
		return math.MaxInt, math.MaxInt
	// The place of an instance that is ending or starting is the minimum's too, once the callee runs somewhere.
	case b.relieves(other) && other.BelowMin && !b.Down:
		return math.MaxInt, math.MaxInt
	case b.relieves(other):
		return min(inSite, max(1, min(other.Demand, b.nth))), other.Places[node].Min
	case !b.Callees[other]:
	case b.nth > max(b.Demand, 1):
		inSite = max(inSite, other.Demand)
	default:
		inSite = max(inSite, min(other.Demand, b.nth))
	}
	return inSite, onNode
}

// standsForMinimum says that the function's only place is a caller's minimum's. Without it, it would borrow another, or could not give that back.
func (c *Claim) standsForMinimum(bidder *Claim, free []Free) bool {
	if c.RunsElsewhere || !c.OwesMinimum && (!c.ServesMinimum || c.Demand == 0) {
		return false
	}
	for node := range free {
		p, left := &bidder.Places[node], free[node]
		if named := p.Named - p.Allotted; named > 0 {
			left.Room, left.Bytes = left.Room-named, left.Bytes+p.bytes(p.Allotted)-p.bytes(p.Named)
		}
		if left.Fits(&c.Places[node]) > 0 { // it can move there
			return false
		}
	}
	return true
}

// speculative says that the bid is only for a call that may never come.
func (b bid) speculative() bool {
	return b.Awaited && b.kind == Minimum && b.nth > max(b.upTo(Forecast), b.Demand)
}

// relieves says that the bid is for requests of a function that the other calls, and that has nowhere else to go.
func (b bid) relieves(caller *Claim) bool {
	return b.Cornered && b.nth <= b.Demand && b.kind >= Demand && !b.onlyLower && caller.Callees[b.Claim]
}

func (b bid) leavesStranger(other *Claim, node int) (inSite, onNode int) {
	p := &other.Places[node]
	held, heldHere := other.upTo(Hold), max(p.Min, p.Held)
	forRevisions := max(2*btoi(p.Canary), p.WithSuccessor)
	switch {
	case other == b.Claim || b.kind == Reserve:
	case other.Priority < b.Priority && b.kind == Headroom:
		return max(held, min(other.Need, 1)), heldHere
	case other.Priority < b.Priority:
		return other.Min, p.Min
	case b.kind == Headroom || b.onlyLower:
	case b.kind == Minimum:
		return held, heldHere
	case other.Priority > b.Priority && other.Reserve > 0:
		return max(held, other.Want), max(heldHere, forRevisions)
	case other.Priority > b.Priority && b.kind >= Demand: // or it would keep what a chance peak has started
		return max(held, other.Want, 1), max(heldHere, p.Named, forRevisions)
	case other.Priority > b.Priority:
	case b.nth == 1 && b.RunsNowhere && other.RunsElsewhere:
		return held, heldHere
	// Within a kind, the other is left with no fewer than the bidder, so it cannot take the room back.
	case b.kind == Demand:
		return max(held, min(other.upTo(Demand), b.nth)), heldHere
	case b.kind == Forecast:
		return max(held, other.upTo(Demand), min(other.Need, b.nth)), heldHere
	default:
		return max(held, min(other.Need, b.nth)), heldHere
	}
	return math.MaxInt, math.MaxInt
}

// A victim is one instance that would end.
type victim struct {
	*Claim
	inSite, onNode int  // its function's, with itself
	lasting        bool // false if it has not started, or is ending anyway
}

// compareVictims puts first those that are not serving. So the next division chooses the same ones, however slowly they end.
func compareVictims(a, b victim) int {
	atLeast := func(kind Kind) int { return btoi(a.inSite <= a.upTo(kind)) - btoi(b.inSite <= b.upTo(kind)) }
	return cmp.Or(
		btoi(a.lasting)-btoi(b.lasting),
		atLeast(Minimum),
		atLeast(Forecast),
		cmp.Compare(a.Priority, b.Priority),
		atLeast(Hold),
		atLeast(Demand),
		b.inSite-a.inSite,
		b.onNode-a.onNode,
	)
}
