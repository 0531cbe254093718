package scenario

import "time"

// WeightDelay is how long after a node has changed its weight a client heeds that.
const WeightDelay = 250 * time.Millisecond

// ByWeight turns buyers who are drawn evenly over nodes into what a weighted balancer gives, and moves as few as it can: those
// that a node below the mean weight has too many of go to the nodes above it. luck is uniform from 0 to 1. A node of weight 0 is out of use.
func ByWeight[N any](drawn N, nodes []N, luck float64, weight func(N) int) N {
	sum, count := 0, 0
	for _, n := range nodes {
		sum, count = sum+weight(n), count+min(1, weight(n))
	}
	keeps := float64(weight(drawn)*count) / float64(sum)
	if sum == 0 || luck < keeps {
		return drawn
	}
	above, allAbove := func(n N) float64 { return float64(max(0, weight(n)*count-sum)) }, 0.0
	for _, n := range nodes {
		allAbove += above(n)
	}
	left := (luck - keeps) / (1 - keeps) * allAbove
	for _, n := range nodes {
		if left -= above(n); left < 0 {
			return n
		}
	}
	return drawn
}
