package depot

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/plan/source"
)

var churnSeed = flag.Uint64("churn-seed", 1, "draws TestChurn's feeds and faults")

// TestChurn gives nodes random feeds, with cycles and dead ends, and restarts,
// cuts off and empties them while they feed each other. One publisher stays up.
func TestChurn(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*churnSeed, 0))
	names := []string{"a0"}
	for i := range 6 {
		names = append(names, fmt.Sprint("b", i))
	}
	f := newPlainFleet(t, 4<<20, 0.5, names...)
	f.modelLinks(linkmodel.Spec{NodeMbit: 100, NodeRTT: time.Millisecond})
	f.holders = names
	twoSlots := func(c *Config) { c.Slots = 2 }
	nodes := []*node{f.publisher("a0", twoSlots)}
	for _, name := range names[1:] {
		nodes = append(nodes, f.start(name, twoSlots))
	}
	some := func() (picked []string) {
		for range random.IntN(3) {
			picked = append(picked, names[random.IntN(len(names))])
		}
		return picked
	}
	anyFeed := func() source.Feed {
		return source.Feed{Stripes: [][]string{some(), some(), some()}[:random.IntN(4)], Lazy: some()}
	}

	for range 150 {
		i := 1 + random.IntN(len(names)-1)
		switch n := nodes[i]; random.IntN(12) {
		case 0:
			n.stop()
			nodes[i] = f.start(names[i], twoSlots)
		case 1:
			n.Drop(f.manifest.ID())
		case 2:
			cut, err := f.model.Partition(names[i:i+1], random.IntN(2) == 0)
			check(t, err)
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			f.model.Heal(cut)
		default:
			check(t, n.Fetch(f.manifest, anyFeed()))
			chunk := random.IntN(f.manifest.Chunks())
			if img, release, ok := n.Acquire(f.manifest.ID()); ok {
				img.Want(chunk)
				release()
			}
		}
		time.Sleep(10 * time.Millisecond)
	}

	for _, n := range nodes {
		f.awaitRight(n.fetch(anyFeed()))
	}
	for _, n := range nodes {
		eventually(t, "every link and stream to end", func() bool { s := n.Stats(); return s.SlotsUsed+s.Children == 0 })
		if s := n.Stats(); s.PeakSlots > 2 || s.Orphans.Killed > 0 {
			t.Errorf("%s had %d links, and orphans %+v", n.config.Node, s.PeakSlots, s.Orphans)
		}
	}
}
