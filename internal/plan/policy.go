package plan

import (
	"slices"

	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tree"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A Policy makes the choices that rivals make differently. All nodes of a cluster use
// the same one. A rival embeds Default, and replaces the methods in which it differs.
type Policy interface {
	// Automatic says whether the planners follow demand. If not, they start only
	// what holds and minimums ask for, and nodes never fork by themselves.
	Automatic() bool

	heat.Placer

	// Mode chooses between a lazy and a full fork.
	Mode(ModeFacts) Mode

	// Shape is the number of stripes that an image has on its way between sites, and
	// the most nodes that one pulls from within its site.
	Shape() (stripes, peers int)
	// Grow decides who feeds whom, among sites or among the nodes of one.
	Grow(tree.Request) tree.Tree
	// Exporters names the nodes that should send a site's image to other sites, given
	// those that hold it, are receiving it, and will get it next. Of the last, so many
	// are expected to start now.
	Exporters(holders, arriving, next []string, starting int) []string
	// Feed has the last word on a node's feed.
	Feed(planned source.Feed, publishers []string) source.Feed
}

// ModeFacts is what is known of a fork when its mode is chosen.
type ModeFacts struct {
	Asked      string // by an explicit request: "lazy", "full" or ""
	NearParent bool   // a node of the same site holds the whole image
	FreeSlots  bool   // at both ends, as far as the planner knows
	Serving    bool   // the node runs an older snapshot meanwhile
	Unhurried  bool   // other nodes can serve meanwhile, and this one has other work
}

// A Mode is how a fork starts.
type Mode struct {
	Lazy  bool
	Eager bool // lazy clones start however slow their faults are
	Why   string
}

// Default is the product as shipped.
type Default struct{ heat.Measured }

// Automatic implements Policy.
func (Default) Automatic() bool { return true }

// Mode takes a lazy link wherever one can be had. The link costs only a slot,
// and the node predicts for itself when its clones are worth starting.
func (Default) Mode(f ModeFacts) Mode {
	switch {
	case f.Asked != "":
		lazy := f.Asked == event.ModeLazy
		return Mode{Lazy: lazy, Eager: lazy, Why: "the scale request asked for it"}
	case f.Serving:
		return Mode{Why: "the node serves from the older snapshot meanwhile"}
	case f.Unhurried:
		return Mode{Why: "other nodes serve meanwhile, so the copy leaves the cores to busy functions"}
	case !f.FreeSlots:
		return Mode{Why: "no link slot is free"}
	case !f.NearParent:
		return Mode{Lazy: true, Why: "faults go to another site, so clones will start only once they would make few"}
	}
	return Mode{Lazy: true, Why: "a node of the site has the whole image and a free slot"}
}

// Shape implements Policy.
func (Default) Shape() (stripes, peers int) { return tuning.Stripes, tuning.Peers }

// Grow implements Policy.
func (Default) Grow(r tree.Request) tree.Tree { return tree.Striped(r) }

// Exporters spares the holders while their site is growing. Their uplinks are then
// taken, and those of the nodes that they feed have room.
func (Default) Exporters(_, arriving, next []string, starting int) []string {
	return slices.Concat(arriving, next[:min(len(next), starting)])
}

// Feed implements Policy.
func (Default) Feed(planned source.Feed, _ []string) source.Feed { return planned }
