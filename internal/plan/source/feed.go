// Package source decides where a node gets a snapshot's chunks from, and when
// it gives up on a parent for another. It is a pure state machine: what the
// connections saw and the time go in, actions come out, so the node and the
// simulator run the same code.
package source

// MaxStripes is the most stripes that a feed may have.
const MaxStripes = 64

// A Feed is a planner's advice on whom to fetch a snapshot from. Any of it may
// be out of date, and an empty feed means "search for a holder".
type Feed struct {
	// Stripes lists, for each stripe, the parent and then its fallbacks in
	// order. Chunk i belongs to stripe i % len(Stripes).
	Stripes [][]string

	// Lazy lists the parents to try for the lazy link. Empty means a full fork.
	Lazy []string
}
