package site

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"

	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// In a large site a node is offered only some of the peers, or orders and connections would grow with the square of its
// size. The nodes stand in a ring, in an order that their names fix, and each is offered those that serve around its place.
// So each peer is offered about equally often, and one that comes or goes changes only its neighbours' tables.

// A ring is the peers of one function.
type ring struct {
	places []uint32     // ascending
	peers  []route.Peer // in that order, twice over, so that any stretch is a slice
	free   []int        // the indices in places of those that have a free lane
}

// place is the node's in every ring.
func (n *Node) place() uint32 {
	const golden = 0x9e3779b1 // scatters the sums of names that are alike
	if n.ringPlace == 0 {
		n.ringPlace = crc32.ChecksumIEEE([]byte(n.Name)) * golden
	}
	return n.ringPlace
}

func newRing(peers []route.Peer, places []uint32) ring {
	order := make([]int, len(peers))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(places[a], places[b]), a-b) })
	r := ring{places: make([]uint32, len(peers)), peers: make([]route.Peer, 2*len(peers))}
	for at, i := range order {
		r.places[at], r.peers[at], r.peers[len(peers)+at] = places[i], peers[i], peers[i]
		if peers[i].Free > 0 {
			r.free = append(r.free, at)
		}
	}
	return r
}

// around returns the peers for a node whose requests take the given share of the site. One with many needs more than its
// neighbours. And free lanes may be too few for each stretch to have any, so the next ones beyond it are added.
func (r ring) around(place uint32, share float64) []route.Peer {
	size := len(r.places)
	stretches := int(math.Ceil(tuning.PeersMargin * share * float64(size) / tuning.PeersOffered))
	count := min(size, tuning.PeersOffered*max(1, stretches))
	middle, _ := slices.BinarySearch(r.places, place)
	first := (middle - count/2 + size) % size
	peers := slices.Clip(r.peers[first : first+count])

	next, _ := slices.BinarySearch(r.free, (first+count)%size)
	for i := range min(tuning.Few, len(r.free)) {
		if at := r.free[(next+i)%len(r.free)]; (at-first+size)%size >= count {
			peers = append(peers, r.peers[at])
		}
	}
	return peers
}

// roundWeight keeps five bits. A draw needs no more, and a weight then travels only when it has changed by some percent.
func roundWeight(weight float64) float64 {
	fraction, exponent := math.Frexp(weight)
	return math.Ldexp(math.Round(32*fraction)/32, exponent)
}
