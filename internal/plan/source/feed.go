// Package source decides where a node gets a snapshot's chunks from, and when
// it gives up on a parent for another. It is a pure state machine: what the
// connections saw and the time go in, actions come out, so the node and the
// simulator run the same code.
package source

import "time"

// MaxStripes is the most stripes that a feed may have.
const MaxStripes = 64

// A Feed is a planner's advice on whom to fetch a snapshot from. Any of it may
// be out of date, and an empty feed means "search for a holder".
type Feed struct {
	// Stripes lists, for each stripe, the parent and then its fallbacks in
	// order. Chunk i belongs to stripe i % len(Stripes).
	Stripes [][]string
	// Far names those of them that are in other sites.
	Far []string `cbor:",omitempty"`

	// Lazy lists the parents to try for the lazy link. Empty means a full fork.
	Lazy []string
	// Eager starts lazy clones however slow the link turns out to be.
	Eager bool `cbor:",omitempty"`
}

// maxFaultCost is the most that a touch of memory may be expected to wait. A
// request makes tens of touches, each after the last, within a deadline of
// hundreds of milliseconds.
const maxFaultCost = 8 * time.Millisecond

// WorthStarting reports whether a lazy clone would answer in time, given what a
// fault takes and the share of the image that is missing. Where faults queue
// behind bulk data it would not, and would keep each request that it took from
// an instance that could.
//
// It is asked again and again, since the queues build up only after the first
// faults. Clones that have started are given twice the time before they are given up.
func (f Feed) WorthStarting(fault time.Duration, missing float64, started bool) bool {
	if started {
		fault /= 2
	}
	return f.Eager || time.Duration(missing*float64(fault)) <= maxFaultCost
}
