// Package standby decides which images a site keeps in its nodes' idle memory, and which in their disk caches. It
// knows nothing of a spike before it comes.
//
// A site's first copy of an image is worth more than any second copy, since the
// site can feed itself from it. Beyond that, the k-th copy is worth the function's
// demand divided by k, for each byte. So copies come to be in proportion to demand.
// A higher priority gets its first copy before a lower one does, and more of the further ones.
//
// Memory is planned first. A cached copy is then worth most on a node that lacks the image in memory, so that between
// the two tiers as many nodes as possible can start each function without the network.
package standby

import (
	"cmp"
	"math"
)

// DefaultMB is a node's standby memory unless it is told otherwise, and DefaultCacheMB its disk cache.
const DefaultMB, DefaultCacheMB = 2048, 8192

const (
	// firstCopy and surplusCopy scale a copy's worth, by more than demands differ.
	firstCopy, surplusCopy = 1e12, 1e-12
	// Demand can take any image out of memory, and a restart takes all. So a site's first copy on a disk is worth
	// firstOnDisk more however many are in memory, and the k-th backup/k more.
	firstOnDisk, backup = 1, 0.25
	// topWeight is how many times a further copy of the highest priority is worth one of the lowest.
	topWeight = 4
	// margin is how much more a copy must be worth than one that it displaces, so
	// that a small change in demand moves nothing.
	margin = 1.25
)

// A Function is one image, and the site's use for it.
type Function struct {
	Bytes  int64
	Demand float64 // see Demand
	Quota  int
	Rank   float64 // see Weight
}

// Demand weighs a function, in instances. The quota says what may come, the site's
// past peak what has come, and a schedule what will. Quota and schedule are the
// whole fleet's, and share is the site's part of its nodes.
func Demand(quota, scheduled int, share, peak float64) float64 {
	return (float64(quota)+2*float64(scheduled))*share + peak
}

// A Holding is what a node has of an image in one tier.
type Holding uint8

const (
	Lacks    Holding = iota
	Declines         // lacks it, and cannot take it now
	Filling          // it is on its way
	Idle             // it is there, and counts against the limit
	Resident         // it is outside the limit: in memory for steady use, or on the disk as a stored copy
	Pressing         // as Idle, but demand has just asked for it, so its node would not give it up
)

// A Node is one of the site's.
type Node struct {
	Limit int64 // bytes
	Room  int   // instances
	Holds []Holding
	Other []Holding // in the other tier; nil if it has none
}

func (n Node) holds(f int) bool        { return n.Holds[f] >= Filling }
func (n Node) holdsInOther(f int) bool { return n.Other != nil && n.Other[f] >= Filling }

// A Site is the whole situation of one tier. Each node's Holds follow the order of Functions.
type Site struct {
	Functions []Function
	Nodes     []Node
	Disk      bool // the tier is the disk caches, and the other is memory
	Settled   bool // only a site's first copy on a disk may displace another
}

// A Copy puts a function's image on a node, in place of those of others. All are indexes into a Site.
type Copy struct {
	Function, Node int
	Displaces      []int
}

// A supply counts the copies of one image, and the room of their nodes.
// For the disk caches it counts the nodes that have it in either tier, and apart from that those with it on their disks.
type supply struct{ copies, room, onDisk int }

// of returns the node's part of a function's supply.
func (s Site) of(n Node, f int) (part supply) {
	if n.holds(f) || s.Disk && n.holdsInOther(f) {
		part.copies, part.room = 1, n.Room
	}
	if n.holds(f) && s.Disk {
		part.onDisk = 1
	}
	return part
}

func (s supply) plus(times int, part supply) supply {
	return supply{s.copies + times*part.copies, s.room + times*part.room, s.onDisk + times*part.onDisk}
}

func (s Site) supplies() []supply {
	supplies := make([]supply, len(s.Functions))
	for _, n := range s.Nodes {
		for f := range n.Holds {
			supplies[f] = supplies[f].plus(1, s.of(n, f))
		}
	}
	return supplies
}

// worth is that of the node's copy, or of the one that it would have.
func (s Site) worth(supplies []supply, f int, n Node) float64 {
	others, fn := supplies[f].plus(-1, s.of(n, f)), s.Functions[f]
	var gain float64
	if !s.Disk || !n.holdsInOther(f) {
		gain = others.gainOfNode(fn)
	}
	if s.Disk {
		gain += others.gainOfDisk()
	}
	return gain * (1 + (topWeight-1)*fn.Rank) * fn.Demand / float64(max(fn.Bytes, 1))
}

// gainOfNode weighs one more node that can start the function without the network.
func (s supply) gainOfNode(fn Function) float64 {
	switch {
	case s.copies == 0:
		return firstCopy * math.Pow(firstCopy, fn.Rank)
	case s.enoughFor(fn):
		return surplusCopy / float64(s.copies+1)
	}
	return 1 / float64(s.copies+1)
}

// gainOfDisk weighs one more copy that outlasts evictions and restarts.
func (s supply) gainOfDisk() float64 {
	if s.onDisk == 0 {
		return firstOnDisk
	}
	return backup / float64(s.onDisk+1)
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
	search := newSearch(s)
	waiting := search.allOffers()
	for len(waiting) > 0 {
		best := waiting[0]
		if !start(best.Copy) {
			waiting = search.next(waiting[1:])
			continue
		}
		search.accept(best.Copy)
		waiting = search.next(waiting)
	}
}

// An offer is a copy that would improve the site.
type offer struct {
	Copy
	worth, loss float64
	twice       bool    // the node has the image in its other tier
	crowding    float64 // see Site.crowding
	after       int     // copies that had been accepted when it was made
}

func compareOffers(a, b offer) int {
	if a.worth != b.worth || a.loss != b.loss {
		return cmp.Or(cmp.Compare(b.worth, a.worth), cmp.Compare(a.loss, b.loss))
	}
	if a.twice != b.twice && a.twice {
		return 1
	} else if a.twice != b.twice {
		return -1
	}
	return cmp.Or(cmp.Compare(a.crowding, b.crowding), a.Node-b.Node, a.Function-b.Function)
}

// crowding is the share of its room that a node would be asked for if all its functions rose together.
func (s Site) crowding(supplies []supply, n Node) float64 {
	var instances float64
	for f, fn := range s.Functions {
		if s.of(n, f).copies > 0 {
			instances += fn.Demand / float64(supplies[f].copies)
		}
	}
	return instances / float64(n.Room)
}
