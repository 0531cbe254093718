package site

import (
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/share"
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
		if settled := n.lasting() - n.Outgoing; s.pins[n.Name] > 0 && settled > 0 && n.NodeReport.HoldOrder >= s.hold.Order && !s.Doubtful {
			sum.Beyond, sum.Occupied = sum.Beyond+max(0, settled-s.pins[n.Name]), sum.Occupied+1
		}
	}
	return sum
}

// startable is the named instances that a node has the room and the image for.
func (s *survey) startable(n *surveyed) int {
	return min(s.pins[n.Name], n.room) * btoi(n.Serving && n.Refusal == "")
}

// keepPins is assignKeeps for a hold that names nodes. Beside the named instances, the
// site keeps its part of the minimum, in ready ones as far as it can. Those that only
// demand calls for are not kept, or their rights could never go to a named node.
func (s *survey) keepPins(minimum int) {
	claims := s.divideUnpinned()
	stocks := make([]share.Stock, len(s.members))
	for i, n := range s.members {
		stocks[i] = share.Stock{Planned: min(s.pins[n.Name], n.lasting()) + claims[i].Floor, Lasting: n.lasting(), Kept: n.kept()}
	}
	for i, keep := range share.Keep(minimum, stocks) {
		s.members[i].keep = new(max(keep, s.pins[s.members[i].Name]))
	}
}

// divideUnpinned shares out the part of the minimum that the hold does not name, as the
// floors of claims that are in the order of the members.
func (s *survey) divideUnpinned() []share.Claim {
	claims := make([]share.Claim, len(s.members))
	for _, tier := range []func(*surveyed) int{
		func(n *surveyed) int { return min(n.target, n.lasting()) },
		func(n *surveyed) int { return n.target },
	} {
		for i, n := range s.members {
			claims[i].Cap = max(0, tier(n)-s.pins[n.Name])
		}
		for i, count := range share.Divide(s.plan.Unpinned, claims) {
			claims[i].Floor = count
		}
	}
	return claims
}

// favourMinimum lets a minimum that has long been short take the rights of named nodes that cannot start yet.
func (s *survey) favourMinimum(accounts []quota.Account) {
	for i, claim := range s.divideUnpinned() {
		accounts[i].First += claim.Floor * btoi(s.members[i].Serving)
	}
}

// favourPins puts the named instances before demand, in accounts that are in the
// order of the members. The lead brings the site no more rights than its floor. Once
// those are here, what a named node still lacks, here or in another site, is taken
// from running instances that are not to be kept.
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
		kept := a.First
		if n.keep != nil {
			kept = max(kept, *n.keep)
		}
		if taken := min(lacking, used-kept); taken > 0 {
			a.Used, lacking = used-taken, lacking-taken
			n.recall, n.retain = true, a.Used
		}
	}
}
