// Package fault decides what a scenario's event hits. It does no I/O and reads
// no clock, so a real run and a simulated one choose their victims alike.
package fault

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// A Fleet is what the harness sees at the moment an event fires.
type Fleet struct {
	Sites []string // the busiest first
	Nodes []Node
}

// A Node is one node as the harness sees it.
type Node struct {
	Name, Site string
	Down       bool // killed or paused
	CutOff     bool // running, but other nodes cannot reach it

	Votes     bool // it embeds etcd
	LeadsEtcd bool
	Planner   string // the node that this one takes for its site's planner
	Publisher bool   // it stores the current snapshot of a function on disk

	Children  int   // nodes that it is feeding now
	BytesSent int64 // chunk bytes so far
	Copies    []Copy
	Instances []string
	Rights    int // of all functions
}

// A Copy is a node's share of one snapshot, in memory or on disk.
type Copy struct {
	Snapshot string
	Whole    bool
	Chunks   snapshot.Bitmap // needed only if not Whole
	Total    int             // chunks in the snapshot
}

func (c Copy) has(chunk int) bool { return c.Whole || c.Chunks.Has(chunk) }

// running returns the nodes that a fault can still hit and that match.
func (f Fleet) running(match func(Node) bool) []Node {
	var nodes []Node
	for _, n := range f.Nodes {
		if !n.Down && match(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// planner returns the running node that most of a site takes for its planner.
func (f Fleet) planner(site string) (Node, bool) {
	votes := map[string]int{}
	for _, n := range f.running(func(n Node) bool { return n.Site == site }) {
		votes[n.Planner]++
	}
	candidates := f.running(func(n Node) bool { return votes[n.Name] > 0 })
	if len(candidates) == 0 {
		return Node{}, false
	}
	return slices.MaxFunc(candidates, func(a, b Node) int { return cmp.Compare(votes[a.Name], votes[b.Name]) }), true
}

// lastHolder reports whether some chunk would be out of reach with this node
// gone, as well as those already doomed.
func (f Fleet) lastHolder(n Node, doomed []string) bool {
	others := f.running(func(other Node) bool {
		return other.Name != n.Name && !other.CutOff && !slices.Contains(doomed, other.Name)
	})
	for _, held := range n.Copies {
		var elsewhere []Copy
		for _, other := range others {
			for _, c := range other.Copies {
				if c.Snapshot == held.Snapshot {
					elsewhere = append(elsewhere, c)
				}
			}
		}
		if slices.ContainsFunc(elsewhere, func(c Copy) bool { return c.Whole }) {
			continue
		}
		for chunk := range held.Total {
			if held.has(chunk) && !slices.ContainsFunc(elsewhere, func(c Copy) bool { return c.has(chunk) }) {
				return true
			}
		}
	}
	return false
}

func names(nodes []Node) []string {
	var out []string
	for _, n := range nodes {
		out = append(out, n.Name)
	}
	return out
}
