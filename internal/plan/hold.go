package plan

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"
	"time"
)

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

// renewal is the time that a hold is given, whenever it has less than half of
// that left and its request is still open. Half is enough to reach every node.
const renewal = 2 * time.Second

// holds spreads explicit requests along with the periodic messages, so that
// they need neither the catalog nor the node that took them. Ended holds stay,
// to outrank older ones that are still going round.
type holds struct {
	byFunction map[string]heldUntil
	stamp      uint64
}

type heldUntil struct {
	Hold
	until time.Duration
}

// learn reports whether any of the holds was news.
func (h *holds) learn(now time.Duration, offered []Hold) (news bool) {
	for _, hold := range offered {
		known, ok := h.byFunction[hold.Function]
		if ok && cmp.Or(cmp.Compare(known.Order, hold.Order), cmp.Compare(known.Renewals, hold.Renewals)) >= 0 {
			continue
		}
		if ok {
			h.stamp -= stampOf(known.Hold)
		}
		h.byFunction[hold.Function] = heldUntil{hold, now + hold.Remaining}
		h.stamp += stampOf(hold)
		news = true
	}
	return news
}

func stampOf(hold Hold) uint64 {
	name := fnv.New64a()
	name.Write([]byte(hold.Function))
	return (name.Sum64() | 1) * (uint64(hold.Order) + uint64(hold.Renewals)<<40)
}

// current returns the function's hold, with no instances if it has ended.
func (h *holds) current(now time.Duration, function string) Hold {
	held := h.byFunction[function]
	if held.Remaining = held.until - now; held.Remaining <= 0 {
		return Hold{Function: function, Order: held.Order, Renewals: held.Renewals}
	}
	return held.Hold
}

// beat opens a message to a peer whose last message had the given stamp.
func (h *holds) beat(now, next time.Duration, peerStamp uint64) Beat {
	b := Beat{Next: next, HoldStamp: h.stamp}
	if peerStamp != h.stamp {
		for _, function := range slices.Sorted(maps.Keys(h.byFunction)) {
			b.Holds = append(b.Holds, h.current(now, function))
		}
	}
	return b
}

// above frees a hold from its nodes if it asks for less than the minimum, which
// must not be cancelled by it.
func (h Hold) above(minimum int) Hold {
	if h.Instances < minimum {
		h.Nodes = nil
	}
	return h
}

// pinned returns the instances that the hold puts on each node that it names.
func (h Hold) pinned(keep func(node string) bool) map[string]int {
	if len(h.Nodes) == 0 {
		return nil
	}
	pins := map[string]int{}
	each, odd := h.Instances/len(h.Nodes), h.Instances%len(h.Nodes)
	for i, node := range h.Nodes {
		if count := each + btoi(i < odd); count > 0 && keep(node) {
			pins[node] += count
		}
	}
	return pins
}
