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

// Pins sum up a site's part of a hold that names nodes, in instances.
type Pins struct {
	Unplaced  int `cbor:",omitempty"` // their nodes are silent, or have no room for them
	Startable int `cbor:",omitempty"` // their nodes have the room and the image
	Running   int `cbor:",omitempty"` // they are ready, and will last
	// Beyond are ready on named nodes above their shares, and Occupied is the named nodes
	// that have any. Both count only lasting instances of nodes that have heard of the hold.
	Beyond, Occupied int `cbor:",omitempty"`
}
