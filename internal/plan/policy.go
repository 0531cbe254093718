package plan

import (
	"math"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tree"
)

// A Policy holds the planners' choices that could reasonably be made another
// way. All nodes of a cluster use the same one. Start from DefaultPolicy.
type Policy struct {
	// Automatic makes the planners follow demand. Without it they start only
	// what holds and minimums ask for, and nodes never fork by themselves.
	Automatic bool

	// Staff is the number of instances for a load, in busy instances.
	Staff func(busy float64) float64

	Placer heat.Placer

	// Stripes is how many shares an image has on its way between sites, and Peers the
	// most nodes that one pulls from within its site.
	Stripes, Peers int
	Sites, Nodes   tree.Grower

	// Mode chooses between a lazy and a full fork, and says why.
	Mode func(ModeFacts) (lazy bool, why string)

	// EagerLazy starts lazy clones however slow their faults are.
	EagerLazy bool

	// Outlets, if set, names the nodes that send a site's image to other sites,
	// given those that hold it, are receiving it, and will get it next.
	Outlets func(holders, arriving, next []string) []string

	// Amend, if set, has the last word on a node's feed.
	Amend func(node string, feed source.Feed, publishers []string) source.Feed
}

// ModeFacts is what is known of a fork when its mode is chosen.
type ModeFacts struct {
	Asked      string // by an explicit request: "lazy", "full" or ""
	NearParent bool   // a node of the same site holds the whole image
	FreeSlots  bool   // at both ends, as far as the planner knows
	Serving    bool   // the node runs an older snapshot meanwhile
}

// DefaultPolicy is the product as shipped.
func DefaultPolicy() Policy {
	return Policy{
		Automatic: true,
		Staff:     staff,
		Placer:    heat.Measured{},
		Stripes:   8,
		Peers:     11,
		Sites:     tree.Striped,
		Nodes:     tree.Striped,
		Mode:      chooseMode,
	}
}

// staff adds a share for imbalance between nodes, and a square root for the
// chance bunching of arrivals, which matters more in a small pool.
func staff(busy float64) float64 { return busy/0.96 + 0.25*math.Sqrt(busy) }

func chooseMode(f ModeFacts) (lazy bool, why string) {
	switch {
	case f.Asked != "":
		return f.Asked == event.ModeLazy, "the scale request asked for it"
	case f.Serving:
		return false, "the node serves from the older snapshot meanwhile"
	case !f.NearParent:
		return false, "no node of the site has the whole image, and faults between sites are too slow"
	case !f.FreeSlots:
		return false, "no link slot is free"
	}
	return true, "a node of the site has the whole image and a free slot"
}
