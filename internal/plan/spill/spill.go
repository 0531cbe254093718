// Package spill matches sites that have more load than they can carry with the
// nearest sites that have less.
package spill

import (
	"cmp"
	"slices"
	"time"
)

// A Site has a load and a capacity, both in busy instances.
type Site struct {
	Load, Capacity float64
}

// A Flow is load that one site sends to another. Sites are given by index.
type Flow struct {
	From, To int
	Load     float64
}

// Match returns the flows. The site with the least excess chooses first: a big
// one has to reach far in any case, and would leave no near site to the others.
// When the fleet as a whole is short, every site falls short by the same share.
func Match(sites []Site, roundTrip func(from, to int) time.Duration) []Flow {
	var senders, takers []int
	spare := make([]float64, len(sites))
	totalExcess, totalSpare := 0.0, 0.0
	for i, s := range sites {
		spare[i] = s.Capacity - s.Load
		if spare[i] < 0 {
			senders, totalExcess = append(senders, i), totalExcess-spare[i]
		} else if spare[i] > 0 {
			takers, totalSpare = append(takers, i), totalSpare+spare[i]
		}
	}
	slices.SortStableFunc(senders, func(a, b int) int { return cmp.Compare(spare[b], spare[a]) })

	var flows []Flow
	distance := make([]time.Duration, len(sites))
	for _, from := range senders {
		excess := -spare[from] * min(1, totalSpare/totalExcess)
		takers = slices.DeleteFunc(takers, func(to int) bool { return spare[to] <= 0 })
		for _, to := range takers {
			distance[to] = roundTrip(from, to)
		}
		slices.SortFunc(takers, func(a, b int) int { return cmp.Or(cmp.Compare(distance[a], distance[b]), a-b) })
		for _, to := range takers {
			if excess <= 0 {
				break
			}
			load := min(excess, spare[to])
			flows = append(flows, Flow{from, to, load})
			excess, spare[to] = excess-load, spare[to]-load
		}
	}
	return flows
}
