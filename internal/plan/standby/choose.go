// Package standby decides which images a site keeps in its nodes' idle memory. It
// knows nothing of a spike before it comes.
//
// A site's first copy of an image is worth more than any second copy, since the
// site can feed itself from it. Beyond that, the k-th copy is worth the function's
// demand divided by k, for each byte. So copies come to be in proportion to demand.
package standby

import (
	"cmp"
	"slices"
)

// DefaultMB is a node's standby memory unless it is told otherwise.
const DefaultMB = 2048

const (
	// firstCopy and surplusCopy scale a copy's worth, by more than demands differ.
	firstCopy, surplusCopy = 1e12, 1e-12
	// margin is how much more a copy must be worth than one that it displaces, so
	// that a small change in demand moves nothing.
	margin = 1.25
)

// A Function is one image, and the site's use for it.
type Function struct {
	Bytes  int64
	Demand float64 // see Demand
	Quota  int
}

// Demand weighs a function, in instances. The quota says what may come, the site's
// past peak what has come, and a schedule what will. Quota and schedule are the
// whole fleet's, and share is the site's part of its nodes.
func Demand(quota, scheduled int, share, peak float64) float64 {
	return (float64(quota)+2*float64(scheduled))*share + peak
}

// A Holding is what a node has of an image.
type Holding uint8

const (
	Lacks    Holding = iota
	Declines         // lacks it, and cannot take it now
	Filling          // it is on its way into standby memory
	Idle             // it is in standby memory
	Resident         // it is in steady use, and so outside the limit
)

// A Node is one of the site's.
type Node struct {
	Limit int64 // bytes of standby memory
	Room  int   // instances
	Holds []Holding
}

// A Site is the whole situation. Each node's Holds follow the order of Functions.
type Site struct {
	Functions []Function
	Nodes     []Node
}

// A Copy puts a function's image on a node. Both are indexes into a Site.
type Copy struct{ Function, Node int }

// A supply counts the copies of one image, and the room of their nodes.
type supply struct{ copies, room int }

func (s Site) supplies() []supply {
	supplies := make([]supply, len(s.Functions))
	for _, n := range s.Nodes {
		for f, holding := range n.Holds {
			if holding >= Filling {
				supplies[f] = supply{supplies[f].copies + 1, supplies[f].room + n.Room}
			}
		}
	}
	return supplies
}

// worth is that of the node's copy, or of the one that it would have.
func (s Site) worth(supplies []supply, f int, n Node) float64 {
	others, fn := supplies[f], s.Functions[f]
	if n.Holds[f] >= Filling {
		others = supply{others.copies - 1, others.room - n.Room}
	}
	worth := fn.Demand / float64(others.copies+1) / float64(max(fn.Bytes, 1))
	switch {
	case others.copies == 0:
		return worth * firstCopy
	case others.enoughFor(fn):
		return worth * surplusCopy
	}
	return worth
}

// enoughFor says that the holders could run the whole quota with one of them dead.
func (s supply) enoughFor(fn Function) bool {
	return s.copies > 1 && s.room-s.room/s.copies >= fn.Quota
}

// Worths returns, by node and then function, what orders a node's images: it gives
// up the one with the least first.
func (s Site) Worths() [][]float64 {
	supplies := s.supplies()
	worths := make([][]float64, len(s.Nodes))
	for i, n := range s.Nodes {
		worths[i] = make([]float64, len(s.Functions))
		for f := range s.Functions {
			worths[i][f] = s.worth(supplies, f, n)
		}
	}
	return worths
}

// Improve offers start the copies that would improve the site, the best first, and
// records in Holds those that it accepts. A function whose copy it turns down is
// not offered again. A node fills one image at a time.
func (s Site) Improve(start func(Copy) bool) {
	passed := make([]bool, len(s.Functions))
	for {
		supplies := s.supplies()
		var best Copy
		var bestWorth, bestLoss float64
		var bestVictims []int
		for i, n := range s.Nodes {
			if slices.Contains(n.Holds, Filling) {
				continue
			}
			for f, fn := range s.Functions {
				if passed[f] || n.Holds[f] != Lacks || n.Room == 0 {
					continue
				}
				worth := s.worth(supplies, f, n)
				victims, loss, fits := s.makeRoom(supplies, n, fn.Bytes, worth)
				if fits && (worth > bestWorth || worth == bestWorth && loss < bestLoss) {
					best, bestWorth, bestLoss, bestVictims = Copy{f, i}, worth, loss, victims
				}
			}
		}
		if bestWorth == 0 {
			return
		}
		if passed[best.Function] = !start(best); !passed[best.Function] {
			holds := s.Nodes[best.Node].Holds
			for _, victim := range bestVictims {
				holds[victim] = Lacks
			}
			holds[best.Function] = Filling
		}
	}
}

// makeRoom returns the images that a new one of that worth would displace, and what
// they are worth together.
func (s Site) makeRoom(supplies []supply, n Node, bytes int64, worth float64) (victims []int, loss float64, fits bool) {
	free := n.Limit
	var idle []int
	for f, holding := range n.Holds {
		if holding == Idle {
			idle, free = append(idle, f), free-s.Functions[f].Bytes
		}
	}
	slices.SortStableFunc(idle, func(a, b int) int { return cmp.Compare(s.worth(supplies, a, n), s.worth(supplies, b, n)) })
	for _, f := range idle {
		if free >= bytes {
			break
		}
		lost := s.worth(supplies, f, n)
		if lost*margin > worth {
			return nil, 0, false
		}
		victims, free, loss = append(victims, f), free+s.Functions[f].Bytes, loss+lost*float64(s.Functions[f].Bytes)
	}
	// Each exchange raises the site's total, so exchanges come to an end.
	return victims, loss, free >= bytes && loss*margin <= worth*float64(bytes)
}
