package site

import "github.com/forktree/forktree/internal/plan"

// onlyPinned says that the site's whole floor is on nodes that a hold names.
func (s *survey) onlyPinned() bool { return s.pins != nil && s.plan.Unpinned == 0 }

// pinnedTotal is the part of the floor that calls for no copy to any other node.
func (s *survey) pinnedTotal() int {
	total := 0
	for _, count := range s.pins {
		total += count
	}
	return total * btoi(s.onlyPinned())
}

func (s *survey) sumPins() (sum plan.Pins) {
	for _, count := range s.pins {
		sum.Unplaced += count
	}
	for _, n := range s.members {
		placed := min(s.pins[n.Name], n.room)
		sum.Unplaced -= placed
		sum.Startable += placed * btoi(n.Serving && n.Refusal == "")
		sum.Running += min(placed, n.lasting())
	}
	return sum
}
