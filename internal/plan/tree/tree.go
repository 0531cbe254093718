// Package tree decides who feeds whom. It is used twice: for the sites of a
// fleet, and for the nodes of a site.
//
// An image is dealt into stripes, and each stripe flows down a tree of its
// own, chunk by chunk. A member's uplink carries one image at full speed, which
// is as many streams as there are stripes. Spending all of them on one stripe
// makes every tree shallow while no link carries more than one image. A member
// that is slower to send, for its link or for its cores, is given fewer streams.
package tree

import (
	"cmp"
	"slices"
	"time"
)

// A Member is a site or a node.
type Member struct {
	Name    string
	Streams int  // that it already sends
	Busy    bool // with requests, which sending would slow
	// Send is how long it would take to send one image, if that is not the request's Transfer.
	Send time.Duration
	// WholeIn is how long it will still be receiving. No child of it can end sooner.
	WholeIn time.Duration
}

// A Request asks for joiners to be attached to sources.
type Request struct {
	Stripes int
	// Sources hold the image or are receiving it. With none, each stripe gets
	// one root among the joiners, whose parent is Outside.
	Sources []Member
	Joiners []Member
	// Machines says that the members are nodes, and not whole sites.
	Machines  bool
	RoundTrip func(from, to string) time.Duration
	// Transfer is the time that a whole image usually takes.
	Transfer time.Duration
}

// Outside is the parent of a root that must import its stripe.
const Outside = ""

// A Tree lists the edges of each stripe, parents before their children.
type Tree [][]Edge

// An Edge is one stream.
type Edge struct{ Parent, Child string }

// A Grower attaches every joiner on every stripe.
type Grower func(Request) Tree

type growing struct {
	Member
	source bool
	takes  map[*growing]int // streams, by parent
	depth  int              // on the present stripe
	turn   int              // breaks ties, differently on each stripe
	delay  time.Duration    // until the present stripe reaches it at full speed
}

// Striped is the product's Grower. It attaches the joiners with the most idle
// uplink first, since they will be the parents of the rest, and gives each the
// parent from which its stripe would finish soonest.
func Striped(r Request) Tree {
	var sources, joiners []*growing
	for _, m := range r.Sources {
		sources = append(sources, &growing{Member: m, source: true})
	}
	for _, m := range r.Joiners {
		joiners = append(joiners, &growing{Member: m, takes: map[*growing]int{}})
	}
	t := make(Tree, r.Stripes)
	for stripe := range t {
		order := slices.Clone(joiners)
		for i, j := range order {
			j.turn = (i + len(order) - stripe%len(order)) % len(order)
		}
		slices.SortFunc(order, func(a, b *growing) int {
			return cmp.Or(cmp.Compare(r.overload(a, a.Streams+r.Stripes), r.overload(b, b.Streams+r.Stripes)), cmp.Compare(a.turn, b.turn))
		})
		attached := slices.Clone(sources)
		for _, j := range order {
			edge := Edge{Parent: Outside, Child: j.Name}
			j.delay, j.depth = 0, 0
			if parent := r.bestParent(attached, j, stripe); parent != nil {
				parent.Streams++
				j.takes[parent]++
				j.delay, j.depth = r.delay(parent, j), parent.depth+1
				edge.Parent = parent.Name
			}
			t[stripe] = append(t[stripe], edge)
			attached = append(attached, j)
		}
	}
	return t
}

// rampUp is the round trips that a new connection takes to reach full speed.
// All of a tree's connections ramp up at once, so only the longest one counts.
const rampUp = 10

// crossing is how long a chunk takes from the node where it enters a site to the one that sends it on.
const crossing = 40 * time.Millisecond

func (r Request) delay(parent, child *growing) time.Duration {
	roundTrip := r.RoundTrip(parent.Name, child.Name)
	return max(parent.delay, rampUp*roundTrip) + roundTrip/2
}

// overload is how much longer than Transfer the member would take to send so many streams.
func (r Request) overload(m *growing, streams int) time.Duration {
	return max(0, cmp.Or(m.Send, r.Transfer)*time.Duration(streams)/time.Duration(r.Stripes)-r.Transfer)
}

func (r Request) bestParent(attached []*growing, child *growing, stripe int) *growing {
	var best *growing
	var bestCost time.Duration
	fewest := r.Stripes // streams that the child takes from any one source
	for _, p := range attached[:len(r.Sources)] {
		fewest = min(fewest, child.takes[p])
	}
	deepest := 0
	for _, p := range attached {
		deepest = max(deepest, p.depth)
	}
	for _, p := range attached {
		streams := p.Streams + 1
		if p.source {
			streams += r.Stripes - 1 - stripe // the later stripes must start somewhere too
		}
		// Each stream too many slows all of the parent's others, and their
		// subtrees, so it is charged double.
		cost := r.delay(p, child) + 2*r.overload(p, streams) + max(0, p.WholeIn-r.Transfer)
		if r.Machines {
			// One pair of machines may carry less than either's link does.
			cost += time.Duration(child.takes[p]) * r.Transfer / time.Duration(3*r.Stripes)
		} else if r.overload(p, streams) > 0 {
			cost += time.Duration(deepest) * crossing // a shallower tree is no reason to overload a link
		} else {
			cost += time.Duration(p.depth) * crossing
		}
		if r.Machines && p.source {
			// Any holder may be busy a moment from now, and a child can turn only to those that it has.
			cost += time.Duration(child.takes[p]-fewest) * 5 * r.Transfer / time.Duration(3*r.Stripes)
		}
		if p.Busy {
			cost += r.Transfer / time.Duration(r.Stripes) // less than an overload
		}
		if best == nil || cost < bestCost || cost == bestCost && p.Streams < best.Streams {
			best, bestCost = p, cost
		}
	}
	return best
}

// Lineage lists whom child should take a stripe from, in order: its parent,
// its nearest elder sibling, then its ancestors. When a parent dies its
// children thus form a chain, and the grandparent sends no more than before.
// All of them were attached before child, so none is its descendant.
func (t Tree) Lineage(stripe int, child string) []string {
	edges := t[stripe]
	var lineage []string
	next := child
	for i := len(edges) - 1; i >= 0; i-- {
		if edges[i].Child != next {
			continue
		}
		parent := edges[i].Parent
		lineage = append(lineage, parent)
		if next == child {
			for j := i - 1; j >= 0; j-- {
				if edges[j].Parent == parent {
					lineage = append(lineage, edges[j].Child)
					break
				}
			}
		}
		next = parent
	}
	// The first child of a source has neither sibling nor ancestor. A joiner that
	// another source feeds spares that source a second copy of the stripe.
	if len(lineage) == 1 && edges[0].Child != child {
		at := slices.IndexFunc(edges, func(e Edge) bool { return e.Child == child })
		lineage = append(lineage, edges[at-1].Child)
	}
	return lineage
}
