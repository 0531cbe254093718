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
	byFunction map[string]heldUntil
	stamp      uint64
}

type heldUntil struct {
	plan.Hold
	until time.Duration
}

// learn reports whether any of the holds was news.
func (h *holds) learn(now time.Duration, offered []plan.Hold) (news bool) {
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

func stampOf(hold plan.Hold) uint64 {
	name := fnv.New64a()
	name.Write([]byte(hold.Function))
	return (name.Sum64() | 1) * (uint64(hold.Order) + uint64(hold.Renewals)<<40)
}

// Current returns the function's hold, with no instances if it has ended.
func (h *holds) Current(now time.Duration, function string) plan.Hold {
	held := h.byFunction[function]
	if held.Remaining = held.until - now; held.Remaining <= 0 {
		return plan.Hold{Function: function, Order: held.Order, Renewals: held.Renewals}
	}
	return held.Hold
}

// beat opens a message to a peer whose last message had the given stamp.
func (h *holds) beat(now, next time.Duration, peerStamp uint64) plan.Beat {
	b := plan.Beat{Next: next, HoldStamp: h.stamp}
	if peerStamp != h.stamp {
		for _, function := range slices.Sorted(maps.Keys(h.byFunction)) {
			b.Holds = append(b.Holds, h.Current(now, function))
		}
	}
	return b
}
