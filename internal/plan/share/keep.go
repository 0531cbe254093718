package share

import (
	"math"
	"slices"
)

// A floor, which is a hold's total or the function's minimum, is planned twice.
// Targets say where its instances should be, and move as soon as the demand or
// a planner's view does. Keeps say which of the instances that are ready make
// it up meanwhile. A node never starts an instance for its keep, and ends none
// within it. So a floor that moves is built before it is taken down.

// Everything, as a keep, means that no instance may be ended.
const Everything = math.MaxInt32

// A Stock is the instances of a site or a node.
type Stock struct {
	Planned int // that it should have
	Lasting int // that are ready, and that its rights and room allow
	Kept    int // of those, the ones that it has promised not to end
}

// Keep picks a total out of the lasting instances, the planned ones first.
// Others are let go only once their successors have been promised.
func Keep(total int, stocks []Stock) []int {
	promised := 0
	for _, s := range stocks {
		promised += s.Kept
	}
	if promised < total {
		return slices.Repeat([]int{Everything}, len(stocks))
	}
	// pick takes what is preferred as far as it is there, and the rest from anywhere.
	pick := func(preferred, there func(int) int) []int {
		claims := make([]Claim, len(stocks))
		for i := range claims {
			claims[i].Cap = min(preferred(i), there(i))
		}
		for i, count := range Divide(total, claims) {
			claims[i] = Claim{Floor: count, Cap: there(i)}
		}
		return Divide(total, claims)
	}
	next := pick(func(i int) int { return stocks[i].Planned }, func(i int) int { return stocks[i].Lasting })
	keeps := pick(func(i int) int { return next[i] }, func(i int) int { return stocks[i].Kept })
	for i := range keeps {
		keeps[i] = max(keeps[i], next[i])
	}
	return keeps
}
