package fault

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// A Victim is one node, one site or one instance.
type Victim struct {
	Name  string
	Kind  Kind
	Nodes []string // the node, the site's running nodes, or the instance's node
}

// Kind says what a victim's name is the name of.
type Kind int

const (
	OneNode Kind = iota
	WholeSite
	OneInstance
)

// Choose returns up to count victims, never any that is already down. The note,
// if not empty, belongs in the report. With no victim the run is invalid.
func Choose(f Fleet, target scenario.Target, count int, random *rand.Rand) (victims []Victim, note string) {
	everyNode := f.running(func(Node) bool { return true })
	switch target {
	case scenario.All:
		return nodeVictims(everyNode), ""
	case scenario.BusiestParent:
		victims, note = f.busiestParents(count)
	case scenario.Publisher:
		victims = shuffled(random, nodeVictims(f.running(func(n Node) bool { return n.Publisher })))
	case scenario.AnyNode:
		victims = shuffled(random, nodeVictims(everyNode))
	case scenario.AnySite:
		victims = shuffled(random, f.siteVictims(f.Sites))
	case scenario.BusiestSite:
		victims = f.siteVictims(f.Sites[:min(count, len(f.Sites))])
	case scenario.Leader:
		// A leader that has been cut off may not know yet that it is deposed.
		victims = nodeVictims(f.running(func(n Node) bool { return n.LeadsEtcd && !n.CutOff }))
		if len(victims) == 0 {
			victims = nodeVictims(f.running(func(n Node) bool { return n.LeadsEtcd }))
		}
	case scenario.Planner:
		for _, site := range f.Sites[:min(count, len(f.Sites))] {
			if planner, ok := f.planner(site); ok {
				victims = append(victims, nodeVictims([]Node{planner})...)
			}
		}
	case scenario.Voter:
		victims = shuffled(random, nodeVictims(f.running(func(n Node) bool { return n.Votes })))
	case scenario.MostRights:
		victims = f.byRights()
	case scenario.AnyInstance:
		for _, n := range everyNode {
			for _, id := range n.Instances {
				victims = append(victims, Victim{Name: id, Kind: OneInstance, Nodes: []string{n.Name}})
			}
		}
		victims = shuffled(random, victims)
	}
	if len(victims) < count {
		if note != "" {
			note += "; "
		}
		note += fmt.Sprintf("only %d of %d could be found", len(victims), count)
	}
	return victims[:min(count, len(victims))], note
}

// DealtTo is a site's share of so many victims, dealt out from the first site on.
func DealtTo(site, sites, count int) int { return (count - site + sites - 1) / sites }

// busiestParents takes the nodes feeding the most children, and after them the
// holders that have sent the most. It spares the last holder of any chunk.
func (f Fleet) busiestParents(count int) (victims []Victim, note string) {
	holders := f.running(func(n Node) bool { return n.Children > 0 || len(n.Copies) > 0 })
	slices.SortStableFunc(holders, func(a, b Node) int {
		return cmp.Or(cmp.Compare(b.Children, a.Children), cmp.Compare(b.BytesSent, a.BytesSent))
	})
	var doomed []Node
	for _, n := range holders {
		if len(doomed) == count {
			break
		}
		if f.lastHolder(n, names(doomed)) {
			continue
		}
		if n.Children == 0 {
			note = "no parent that could be hit was feeding, so it hit the holder that had sent the most"
		}
		doomed = append(doomed, n)
	}
	return nodeVictims(doomed), note
}

// byRights lists the nodes that do not vote, those with the most rights first. It
// leaves each site a node, since its buyers have no other way in.
func (f Fleet) byRights() []Victim {
	nodes, left := f.running(func(Node) bool { return true }), map[string]int{}
	for _, n := range nodes {
		left[n.Site]++
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(b.Rights, a.Rights) })
	var doomed []Node
	for _, n := range nodes {
		if !n.Votes && left[n.Site] > 1 {
			doomed, left[n.Site] = append(doomed, n), left[n.Site]-1
		}
	}
	return nodeVictims(doomed)
}

func (f Fleet) siteVictims(sites []string) []Victim {
	var victims []Victim
	for _, site := range sites {
		if nodes := f.running(func(n Node) bool { return n.Site == site }); len(nodes) > 0 {
			victims = append(victims, Victim{Name: site, Kind: WholeSite, Nodes: names(nodes)})
		}
	}
	return victims
}

func nodeVictims(nodes []Node) []Victim {
	var victims []Victim
	for _, n := range nodes {
		victims = append(victims, Victim{Name: n.Name, Kind: OneNode, Nodes: []string{n.Name}})
	}
	return victims
}

func shuffled(random *rand.Rand, victims []Victim) []Victim {
	random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	return victims
}
