package scenario

import "slices"

// SlowNodes says how many nodes have a link slower than the fleet's.
type SlowNodes struct {
	Count    int
	LinkMbit float64 // each way
}

// DrawSlowNodes names the nodes with slow links. None is a publisher, so they
// are known only once the functions are deployed; publishers holds each one's.
func (s *Scenario) DrawSlowNodes(publishers [][]string) (slow []string) {
	nodes, spared := s.Fleet.Nodes(), slices.Concat(publishers...)
	for _, i := range s.Rand("slow nodes").Perm(len(nodes)) {
		if len(slow) < s.Fleet.Slow.Count && !slices.Contains(spared, nodes[i].Name) {
			slow = append(slow, nodes[i].Name)
		}
	}
	slices.Sort(slow)
	return slow
}
