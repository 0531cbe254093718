package agent

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

// holds spreads explicit requests along with the periodic messages, so that
// they need neither the catalog nor the node that took them. Ended holds stay,
// to outrank older ones that are still going round.
type holds struct {
	byFunction map[string]functionHolds
	stamp      uint64
	heard      []plan.Hold // the last maxHeard
}

const maxHeard = 256

// maxRivals bounds a function's rivals. Those that ask for least go first.
const maxRivals = 8

// functionHolds are the requests for one function that still count.
type functionHolds struct {
	highest heldUntil
	// rivals have lower orders, and yet may have been given later, as on the other side of a cut.
	rivals   []heldUntil
	replaced plan.Earlier // by any hold that was ever offered
}

type heldUntil struct {
	plan.Hold
	heard, until time.Duration
}

// learn reports whether any of the holds was news.
func (h *holds) learn(now time.Duration, offered []plan.Hold) (news bool) {
	for _, hold := range offered {
		known, ok := h.byFunction[hold.Function]
		var before uint64
		if ok {
			before = known.stamp()
		} else {
			known.highest = heldUntil{hold, now, now + hold.Remaining}
		}
		h.noteID(hold)
		known.add(now, hold)
		h.byFunction[hold.Function] = known
		h.stamp += known.stamp() - before
		news = news || !ok || known.stamp() != before
	}
	return news
}

func (h *holds) noteID(hold plan.Hold) {
	if hold.ID == "" || !hold.Unordered && hold.Renewals < 0 { // the catalog has those, and may lack any other
		return
	}
	if _, heard := h.withID(hold.ID); !heard {
		h.heard = append(h.heard[max(0, len(h.heard)+1-maxHeard):], hold)
	}
}

func (h *holds) withID(id string) (plan.Hold, bool) {
	if at := slices.IndexFunc(h.heard, func(hold plan.Hold) bool { return hold.ID == id }); at >= 0 {
		return h.heard[at], true
	}
	return plan.Hold{}, false
}

// HoldWithID returns a recent request that the catalog may lack, even if it has been replaced since.
func (a *Agent) HoldWithID(id string) (hold plan.Hold, heard bool) { return a.holds.withID(id) }

func (f *functionHolds) add(now time.Duration, hold plan.Hold) {
	f.replaced = f.replaced.Union(hold.Replaces)
	held := heldUntil{hold, now, now + hold.Remaining}
	switch {
	case hold.Order > f.highest.Order:
		f.highest, f.rivals = held, append(f.rivals, f.highest)
	case hold.Order == f.highest.Order:
		f.highest.renew(held)
	case hold.Unordered:
		if at := slices.IndexFunc(f.rivals, func(r heldUntil) bool { return r.Order == hold.Order }); at >= 0 {
			f.rivals[at].renew(held)
		} else {
			f.rivals = append(f.rivals, held)
		}
	}
	f.rivals = slices.DeleteFunc(f.rivals, func(r heldUntil) bool { return !r.Unordered || f.replaced.Has(r.Hold) })
	slices.SortFunc(f.rivals, func(a, b heldUntil) int {
		return cmp.Or(cmp.Compare(b.at(now).Instances, a.at(now).Instances), cmp.Compare(b.Order, a.Order))
	})
	for _, dropped := range f.rivals[min(len(f.rivals), maxRivals):] {
		f.replaced = f.replaced.Union(plan.Earlier{Orders: []int64{dropped.Order}})
	}
	f.rivals = f.rivals[:min(len(f.rivals), maxRivals)]
}

// renew takes another copy of the same hold, if that has been renewed more often.
func (h *heldUntil) renew(other heldUntil) {
	if other.Renewals > h.Renewals {
		h.Hold, h.until = other.Hold, other.until
	}
}

// at returns the hold with the time that it has left, and with no instances if it has ended.
func (h heldUntil) at(now time.Duration) plan.Hold {
	if h.until <= now {
		return plan.Hold{Function: h.Function, Order: h.Order, Renewals: h.Renewals, Sequence: h.Sequence}
	}
	h.Remaining = h.until - now
	return h.Hold
}

// all returns what another node must learn in order to hold the same, the highest first.
func (f functionHolds) all(now time.Duration) []plan.Hold {
	all := []plan.Hold{f.highest.at(now)}
	all[0].Replaces = f.replaced
	for _, rival := range f.rivals {
		all = append(all, rival.at(now))
	}
	return all
}

func (f functionHolds) stamp() uint64 {
	stamp := stampOf(f.highest.Hold)
	for _, rival := range f.rivals {
		stamp += stampOf(rival.Hold)
	}
	return stamp
}

func stampOf(hold plan.Hold) uint64 {
	name := fnv.New64a()
	name.Write([]byte(hold.Function))
	return (name.Sum64() | 1) * (uint64(hold.Order) + uint64(hold.Renewals)<<40)
}

// Current returns the largest total that still counts, under the function's highest Order.
func (h *holds) Current(now time.Duration, function string) plan.Hold {
	f := h.byFunction[function]
	current := f.highest.at(now)
	for _, rival := range f.rivals {
		if hold := rival.at(now); hold.Instances > current.Instances {
			current = hold
		}
	}
	current.Function, current.Order = function, f.highest.Order
	return current
}

// heardBy returns the Unordered holds that the node had heard of by some time, and those that were replaced.
func (h *holds) heardBy(then time.Duration, function string) plan.Earlier {
	f := h.byFunction[function]
	var orders []int64
	for _, held := range append([]heldUntil{f.highest}, f.rivals...) {
		if held.Unordered && held.heard <= then {
			orders = append(orders, held.Order)
		}
	}
	return f.replaced.Union(plan.Earlier{Orders: orders})
}

// beat opens a message to a peer whose last message had the given stamp.
func (h *holds) beat(now, next time.Duration, peerStamp uint64) plan.Beat {
	b := plan.Beat{Next: next, HoldStamp: h.stamp}
	if peerStamp != h.stamp {
		for _, function := range slices.Sorted(maps.Keys(h.byFunction)) {
			b.Holds = append(b.Holds, h.byFunction[function].all(now)...)
		}
	}
	return b
}
