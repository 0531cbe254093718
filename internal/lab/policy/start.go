package policy

import (
	"cmp"
	"math"
	"slices"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/demand"
)

// Start lists the node of each instance that runs before the traffic begins,
// for one function after another; publishers holds each function's own.
func (p Policy) Start(s *scenario.Scenario, publishers [][]string) [][]string {
	l := layout{nodes: s.Fleet.Nodes(), room: s.Fleet.InstancesPerNode, used: map[string]int{}, tooFull: map[string]bool{}}
	heapMB := map[string]int{} // of the functions that a node starts with
	starts := make([][]string, len(s.Functions))
	pinned := func(f scenario.Function) bool { return f.Start.Where == scenario.Publishers && !p.Prestarted }
	for i, f := range s.Functions {
		if pinned(f) { // it has no choice of nodes, so the others make way
			for _, node := range publishers[i] {
				heapMB[node] += f.HeapMB
			}
		}
	}
	for i, f := range s.Functions {
		for node, held := range heapMB {
			l.tooFull[node] = s.Fleet.NodeMemoryMB > 0 && imagePerHeap*float64(held+f.HeapMB) > float64(s.Fleet.NodeMemoryMB)
		}
		switch {
		case p.Prestarted:
			starts[i] = l.place(p.peak(s, i), s.PeakRates(i), nil)
		case pinned(f):
			for n := range f.Start.Instances {
				node := publishers[i][n%len(publishers[i])]
				l.used[node]++
				starts[i] = append(starts[i], node)
			}
			continue
		case f.Start.Nodes > 0:
			holders, among := l.holders(f.Start.Nodes, s.Fleet.Sites, publishers[i]), l
			among.nodes = slices.DeleteFunc(slices.Clone(l.nodes), func(n scenario.Node) bool { return !slices.Contains(holders, n.Name) })
			starts[i] = among.place(f.Start.Instances, s.SiteShares(i), holders)
		default:
			starts[i] = l.place(f.Start.Instances, nil, publishers[i])
		}
		for _, node := range slices.Compact(slices.Sorted(slices.Values(starts[i]))) {
			heapMB[node] += f.HeapMB
		}
	}
	return starts
}

// imagePerHeap allows for the code, the runtime's own memory and one instance's.
const imagePerHeap = 1.1

// Announced is the total of a function's scheduled window, or 0 if it has none.
func (p Policy) Announced(s *scenario.Scenario, function int) int {
	if !p.Scheduled {
		return 0
	}
	return p.peak(s, function)
}

// peak is what the planners would run at the function's highest rate, with no
// site relying on another.
func (p Policy) peak(s *scenario.Scenario, function int) int {
	f, total := s.Functions[function], 0
	for _, rate := range s.PeakRates(function) {
		total += int(math.Ceil(demand.Staff(rate * s.OpenTime(function).Seconds() / float64(f.Lanes()))))
	}
	return min(f.Quota, max(total, f.Start.Instances))
}

// A layout hands out the fleet's room.
type layout struct {
	nodes []scenario.Node
	room  int
	used  map[string]int // by all functions

	tooFull map[string]bool // no memory is left there for this function's image
}

// holders picks count nodes that have room: the publishers, one in each other
// site, and the rest in proportion to the sites' sizes.
func (l layout) holders(count int, sizes []int, publishers []string) (holders []string) {
	free := slices.DeleteFunc(slices.Clone(l.nodes), func(n scenario.Node) bool { return l.used[n.Name] >= l.room || l.tooFull[n.Name] })
	inSite := make([]int, len(sizes))
	claim := func(n scenario.Node) float64 {
		switch {
		case slices.Contains(publishers, n.Name):
			return math.Inf(1)
		case inSite[n.SiteIndex] == 0:
			return math.MaxFloat64
		}
		return float64((count-len(sizes))*sizes[n.SiteIndex])/float64(len(l.nodes)) - float64(inSite[n.SiteIndex])
	}
	for len(holders) < count && len(free) > 0 {
		best := slices.MaxFunc(free, func(a, b scenario.Node) int {
			return cmp.Or(cmp.Compare(claim(a), claim(b)), cmp.Compare(l.used[b.Name], l.used[a.Name]))
		})
		holders, free = append(holders, best.Name), slices.DeleteFunc(free, func(n scenario.Node) bool { return n == best })
		inSite[best.SiteIndex]++
	}
	return holders
}

// place puts the first instances on the nodes named. With shares, the rest go
// to the sites in proportion; without, one a node and evenly over the sites.
// It places fewer if the room runs out.
func (l layout) place(count int, shares []float64, first []string) []string {
	var placed []string
	onNode, inSite := map[string]int{}, map[int]int{}
	crowding := func(n scenario.Node) float64 {
		if shares == nil {
			return float64(onNode[n.Name]*count + inSite[n.SiteIndex])
		}
		return (float64(inSite[n.SiteIndex]) + 0.5) / shares[n.SiteIndex]
	}
	for len(placed) < count {
		free := slices.DeleteFunc(slices.Clone(l.nodes), func(n scenario.Node) bool {
			return l.used[n.Name] >= l.room || l.tooFull[n.Name] || len(first) > 0 && n.Name != first[0]
		})
		if len(first) > 0 {
			first = first[1:]
		} else if len(free) == 0 {
			break
		}
		if len(free) == 0 {
			continue
		}
		best := slices.MinFunc(free, func(a, b scenario.Node) int {
			return cmp.Or(cmp.Compare(crowding(a), crowding(b)), cmp.Compare(l.used[a.Name], l.used[b.Name]))
		})
		placed = append(placed, best.Name)
		l.used[best.Name]++
		onNode[best.Name]++
		inSite[best.SiteIndex]++
	}
	return placed
}
