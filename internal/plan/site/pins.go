package site

import (
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/quota"
)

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
		sum.Startable += s.startable(n)
		sum.Running += min(placed, n.lasting())
	}
	return sum
}

// startable is the named instances that a node has the room and the image for.
func (s *survey) startable(n *surveyed) int {
	return min(s.pins[n.Name], n.room) * btoi(n.Serving && n.Refusal == "")
}

// favourPins puts the named instances before demand, in accounts that are in the
// order of the members. The lead brings the site no more rights than its floor. Once
// those are here, what a named node still lacks is taken from running instances.
func (s *survey) favourPins(accounts []quota.Account) {
	held, claimed, unnamed := 0, 0, 0
	for i, n := range s.members {
		a := &accounts[i]
		a.First = s.startable(n)
		held, claimed, unnamed = held+a.Held, claimed+a.First, unnamed+max(0, min(a.Used, a.Held)-a.First)
	}
	outlook := s.plan.Outlook
	if outlook.HoldOrder < s.hold.Order || held < min(outlook.Floor, outlook.FleetHeld) {
		return
	}
	if s.recalled {
		for _, m := range s.leaving {
			held -= m.Count
		}
	}
	lacking := min(claimed+unnamed-held, unnamed-s.plan.Unpinned)
	for i, n := range s.members {
		a := &accounts[i]
		used := min(a.Used, a.Held)
		if taken := min(lacking, used-a.First); taken > 0 {
			a.Used, lacking = used-taken, lacking-taken
			n.recall, n.retain = true, a.Used
		}
	}
}
