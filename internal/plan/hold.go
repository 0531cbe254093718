package plan

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"
)

// A Hold is an explicit request for a total number of instances, kept as a
// minimum for a while. The one with the highest Order counts, unless an Unordered
// one that nothing has replaced asks for more.
type Hold struct {
	Function  string
	Order     int64 // a hold replaces one with a lower Order, unless that is Unordered
	Instances int
	Mode      string   // "lazy", "full", or "" for the planners' choice
	Nodes     []string // if set, the instances are dealt over these
	Remaining time.Duration
	Renewals  int `cbor:",omitempty"` // of two holds with one Order, the one renewed more often counts

	ID string `cbor:",omitempty"` // its request's
	Sequence
}

// A Sequence says what was known, when a request was given, of its place among the others.
type Sequence struct {
	// Unordered says that etcd did not give the Order, so that a higher one may be an earlier request's.
	Unordered bool `cbor:",omitempty" json:"unordered,omitempty"`
	// Given is the time that most members agreed on, in Unix milliseconds, or 0 if they had not.
	Given    int64   `cbor:",omitempty" json:"given,omitempty"`
	Replaces Earlier `cbor:",omitzero" json:"replaces,omitzero"`
}

// Earlier is a set of Unordered holds that are known to have come before some request.
type Earlier struct {
	Orders []int64 `cbor:",omitempty" json:"orders,omitempty"` // these, sorted; maxEarlier at most
	Below  int64   `cbor:",omitempty" json:"below,omitempty"`  // all with a lower Order
	Before int64   `cbor:",omitempty" json:"before,omitempty"` // all that were Given before
}

// maxEarlier is how many orders are listed. Beyond that, the lowest go by their Order alone.
const maxEarlier = 32

// Has reports whether the hold is in the set.
func (e Earlier) Has(h Hold) bool {
	return h.Order < e.Below || h.Given != 0 && h.Given < e.Before || slices.Contains(e.Orders, h.Order)
}

// Union returns the holds that are in either set.
func (e Earlier) Union(other Earlier) Earlier {
	all := Earlier{Below: max(e.Below, other.Below), Before: max(e.Before, other.Before)}
	orders := slices.Concat(e.Orders, other.Orders)
	slices.Sort(orders)
	orders = slices.Compact(orders)
	if excess := len(orders) - maxEarlier; excess > 0 {
		all.Below = max(all.Below, orders[excess-1]+1)
	}
	all.Orders = slices.DeleteFunc(orders, func(order int64) bool { return order < all.Below })
	return all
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

// Placement is the same for two holds if the same instances count for both. It is 0 only for an empty hold.
func (h Hold) Placement() uint32 {
	const anywhere = 2 // those that name nodes are odd
	if len(h.Nodes) == 0 && h.Instances == 0 {
		return 0
	} else if len(h.Nodes) == 0 {
		return anywhere
	}
	return crc32.ChecksumIEEE(fmt.Append(nil, h.Instances, h.Nodes)) | 1
}
