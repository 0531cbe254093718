// Package source decides which chunks of a snapshot a node asks for, and from
// whom. It is a pure state machine: what the connections saw and the time go in,
// actions come out, so the node and the simulator run the same code.
//
// A node pulls from several parents at once, and keeps each as busy as it proves
// able to be, so a slow, frozen or dead parent only delivers less. Parents are of
// two kinds. Peers are nodes of the same site that fetch the image at the same time,
// and are asked for anything. Sources are holders and other sites' nodes, whose
// links are scarce. A source is asked only for chunks that no peer has or has asked
// for, so each chunk reaches a group of peers once.
package source

import "slices"

// MaxStripes and MaxPeers bound a feed.
const MaxStripes, MaxPeers = 64, 32

// A Feed is a planner's advice on whom to fetch a snapshot from. Any of it may
// be out of date, and an empty feed means "search for a holder".
type Feed struct {
	// Stripes lists, for each stripe, its source and then the fallbacks in order.
	// The list is empty if a peer brings that stripe in. Runs of chunks are dealt to
	// the stripes in turn. A stripe only says who asks first: whatever its node is
	// slow to ask for is taken by another, from another source.
	Stripes [][]string
	// Peers have the same number of stripes in their feeds.
	Peers []string `cbor:",omitempty"`

	// Starts says how many 256ths into the image each stripe begins, and is repeated as needed. Holders that begin in
	// different places send different chunks, so the copies behind a slow one can take the rest from those behind another.
	Starts []int `cbor:",omitempty"`

	// Intake is the bytes a second that the node's link and cores are thought to manage, or 0 if the fetch is in no hurry.
	// One that gets less turns to the Spares, which are nodes of other sites.
	Intake float64  `cbor:",omitempty"`
	Spares []string `cbor:",omitempty"`

	// Lazy lists the parents to try for the lazy link. Empty means a full fork.
	Lazy []string
	// Eager starts lazy clones however slow the link turns out to be.
	Eager bool `cbor:",omitempty"`

	// A node that has the snapshot in its disk cache reads that and asks its parents at the same time. With DiskFirst it
	// asks them only once the disk falls behind. With Remote it reads the disk only once they have all failed.
	DiskFirst, Remote bool `cbor:",omitempty"`
}

// SameParents reports whether two feeds differ at most in their lazy links.
func (f Feed) SameParents(other Feed) bool {
	return slices.Equal(f.Peers, other.Peers) && slices.Equal(f.Starts, other.Starts) && f.Intake == other.Intake && slices.Equal(f.Spares, other.Spares) && slices.EqualFunc(f.Stripes, other.Stripes, slices.Equal)
}

// Updated returns the feed with whatever a newer one has to say in place of its own.
func (f Feed) Updated(newer Feed) Feed {
	if len(newer.Parents()) > 0 {
		f.Stripes, f.Peers, f.Starts, f.Spares, f.Intake = newer.Stripes, newer.Peers, newer.Starts, newer.Spares, newer.Intake
	}
	if len(newer.Lazy) > 0 {
		f.Lazy, f.Eager = newer.Lazy, newer.Eager
	}
	return f
}

// Parents returns the first source of each of the node's stripes, or failing that one of its peers.
func (f Feed) Parents() (parents []string) {
	for _, sources := range f.Stripes {
		parents = append(parents, sources[:min(len(sources), 1)]...)
	}
	if len(parents) == 0 {
		return f.Peers[:min(len(f.Peers), 1)]
	}
	return parents
}
