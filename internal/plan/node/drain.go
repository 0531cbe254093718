package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/route"
)

// A Phase is how far a node is out of service. Others get ready to do its work
// before it stops doing it.
type Phase int32

const (
	InService Phase = iota
	// Replacing says that planners count on none of its room, and so equip other nodes.
	// It still serves all that it did.
	Replacing
	// Unlisted says that it leaves the routing tables, and serves what is on its way.
	Unlisted
	// Empty says that it runs no instance, and passes on any request that still comes.
	Empty
)

const (
	// PlanningRound is long enough for a report to reach the lead, and for the
	// orders that follow to reach every node.
	PlanningRound = 500 * time.Millisecond
	// ImagePatience bounds each of a drain's waits for images to arrive on other nodes.
	ImagePatience = 10 * time.Second
	// WholeQuotaPatience is how long a stop waits for the ledger and a recipient, if the node
	// has all of a function's rights. It outlasts a stall and the election after it.
	WholeQuotaPatience = 10 * time.Second
	// Recipients is how many nodes share a draining one's rights. Planners move them on from there.
	Recipients = 4
)

// followPhase makes the function's report and its pool follow the drain.
func (f *Function) followPhase(local *plan.Local) {
	if f.succession.Follow(f.node.now, f.outlook); f.node.phase == InService {
		f.succession = plan.Succession{}
	}
	phase := f.phase()
	phase.understate(local, phase >= Unlisted && f.servedElsewhere())
	if phase >= Empty {
		f.pool.Dismiss("the node is draining")
	}
}

func (p Phase) understate(local *plan.Local, servedElsewhere bool) {
	if p >= Replacing {
		local.Ceiling, local.MemoryBound, local.Limit = new(0), false, 0
	}
	if p >= Empty || p >= Unlisted && servedElsewhere {
		local.Serving, local.Capacity = false, 0
	}
}

// servedElsewhere is false when the node has all of the function's rights. It then
// serves to the last, since nobody can start before it has stopped.
func (f *Function) servedElsewhere() bool {
	another := func(p route.Peer) bool { return p.Node != f.node.Name }
	return f.routes != nil && (len(f.routes.Sites) > 0 || slices.ContainsFunc(f.routes.Peers, another))
}

// Expecting reports whether images are on their way to other nodes, for a function that this one runs.
func (n *Node) Expecting() bool {
	return slices.ContainsFunc(n.functions, func(f *Function) bool {
		return f.Deployed() && f.routes != nil && f.routes.Expecting && f.pool.Status().Live > 0
	})
}

// WatchRelief returns a check that other nodes have taken over from this one's instances.
func (n *Node) WatchRelief() (relieved func(now time.Duration) bool) {
	functions := slices.Collect(n.eachDeployed)
	reliefs := make([]plan.Relief, len(functions))
	return func(now time.Duration) bool {
		all := true
		for i, f := range functions {
			all = reliefs[i].Check(now, f.pool.Status().Ready, f.outlook) && all
		}
		return all
	}
}

// Irreplaceable names a function whose instances here have successors that fail to start, or returns "".
func (n *Node) Irreplaceable() string {
	for f := range n.eachDeployed {
		if f.succession.Fails(n.now, f.pool.Status().Ready, f.outlook) {
			return f.name
		}
	}
	return ""
}

// ShareOut divides rights evenly between nodes.
func ShareOut(rights int, nodes []string) map[string]int {
	to := map[string]int{}
	for i, node := range nodes {
		to[node] = (rights + len(nodes) - 1 - i) / len(nodes)
	}
	return to
}
