package plan

import "time"

// A Hold is an explicit request for a total number of instances, kept as a
// minimum for a while. A function has one at a time.
type Hold struct {
	Function  string
	Order     int64 // a hold replaces one with a lower Order
	Instances int
	Mode      string   // "lazy", "full", or "" for the planners' choice
	Nodes     []string // if set, the instances are dealt over these
	Remaining time.Duration
	Renewals  int `cbor:",omitempty"` // of two holds with one Order, the one renewed more often counts
}

// Above frees a hold from its nodes if it asks for less than the minimum, which
// must not be cancelled by it.
func (h Hold) Above(minimum int) Hold {
	if h.Instances < minimum {
		h.Nodes = nil
	}
	return h
}

// Pinned returns the instances that the hold puts on each node that it names.
func (h Hold) Pinned(keep func(node string) bool) map[string]int {
	if len(h.Nodes) == 0 {
		return nil
	}
	pins := map[string]int{}
	each, odd := h.Instances/len(h.Nodes), h.Instances%len(h.Nodes)
	for i, node := range h.Nodes {
		if count := each + min(1, max(0, odd-i)); count > 0 && keep(node) {
			pins[node] += count
		}
	}
	return pins
}
