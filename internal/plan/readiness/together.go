package readiness

import (
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/plan/share"
)

// A Claim is what one function would ask of the fleet's room.
type Claim struct {
	Priority int
	Min      int
	Most     int // if it had the fleet to itself
}

// Together divides the room as if all functions rose at once: first the minimums, then by priority, and evenly among equals.
func Together(room int, claims []Claim) []int {
	divided := make([]share.Claim, len(claims))
	byPriority := map[int][]int{}
	for i, c := range claims {
		divided[i].Cap = min(c.Min, c.Most)
		byPriority[c.Priority] = append(byPriority[c.Priority], i)
	}
	shares := share.Divide(room, divided)
	for _, priority := range slices.Backward(slices.Sorted(maps.Keys(byPriority))) {
		for i := range divided {
			divided[i] = share.Claim{Floor: shares[i]}
		}
		for _, i := range byPriority[priority] {
			divided[i].Cap = claims[i].Most
		}
		shares = share.Divide(room, divided)
	}
	return shares
}
