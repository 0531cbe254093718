package site

import (
	"fmt"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/tuning"
)

func placeOf(i int) uint32 { return (&Node{Name: fmt.Sprint("node-", i)}).place() }

// ringOf has the first nodes of a site, and gives the last of those a free lane.
func ringOf(serving int) ring {
	var peers []route.Peer
	var places []uint32
	for i := range serving {
		peers, places = append(peers, route.Peer{Node: fmt.Sprint("node-", i), Weight: 1}), append(places, placeOf(i))
	}
	peers[serving-1].Free = 1
	return newRing(peers, places)
}

func TestPeersAreOfferedEvenlyAndAFreeLaneToAll(t *testing.T) {
	const nodes = 400
	for _, serving := range []int{25, 60, 136, nodes} {
		r, offers := ringOf(serving), map[route.Peer]int{}
		for i := range nodes {
			for _, peer := range r.around(placeOf(i), 1.0/nodes) {
				offers[peer]++
			}
		}
		mean := nodes * tuning.PeersOffered / serving
		for peer, count := range offers {
			if peer.Free > 0 && count != nodes || peer.Free == 0 && (count < mean*2/3 || count > mean*3/2) || len(offers) != serving {
				t.Errorf("%+v was offered %d times, and the mean of %d is %d", peer, count, len(offers), mean)
			}
		}
	}
}

func TestANodeWithManyRequestsIsOfferedMorePeers(t *testing.T) {
	r := ringOf(136)
	if all, tenth := len(r.around(placeOf(3), 1)), len(r.around(placeOf(3), 0.1)); all != 136 || tenth < 4*13 || tenth > 80 {
		t.Errorf("with all requests it has %d peers, and with a tenth %d", all, tenth)
	}
}

func TestAFurtherPeerChangesFewTables(t *testing.T) {
	before, after, changed := ringOf(300), ringOf(301), 0
	for i := range 300 {
		sameNode := func(a, b route.Peer) bool { return a.Node == b.Node }
		if !slices.EqualFunc(before.around(placeOf(i), 0)[:tuning.PeersOffered], after.around(placeOf(i), 0)[:tuning.PeersOffered], sameNode) {
			changed++
		}
	}
	if changed > tuning.PeersOffered {
		t.Errorf("%d tables changed", changed)
	}
}
