package takeover

import "time"

// A Progress is how far one node has come with the main revision.
type Progress struct {
	Ready   int     // instances, of any revision
	Arrived float64 // the share of the image
	Behind  bool    // it is finishing the copy of an earlier one
}

// HoldsNextRelease reports whether much of a fleet is still copying the last release, and may have it within Limit. Another release
// would leave those nodes less time for the next copy than it takes, so it waits for them. One slow node sets the pace only
// if it runs most of the instances.
func HoldsNextRelease(sinceRelease time.Duration, fleet []Progress) bool {
	ready, waiting, nodes := 0, 0, 0
	for _, n := range fleet {
		ready += n.Ready
		inTime := n.Behind || transfer[string]{began: holdBackFor, arrived: n.Arrived}.endsBy(sinceRelease, Limit)
		if n.Ready > 0 && n.Arrived < 1 && inTime {
			waiting, nodes = waiting+n.Ready, nodes+1
		}
	}
	return sinceRelease < Limit && (2*waiting > ready || nodes > 1 && 8*waiting > ready)
}
