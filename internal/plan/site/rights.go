package site

import (
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/tuning"
)

func (s *survey) slowerThanFleet(n *surveyed, factor float64) bool {
	return n.sheds() || plan.RelativeSpeed(n.Service, s.plan.Outlook.Service) < 1/factor
}

func (s *survey) sluggish(n *surveyed) bool {
	return n.Live > 1 && s.slowerThanFleet(n, tuning.SluggishBy)
}
func (s *survey) brisk(n *surveyed) bool {
	return n.fast() && !s.slowerThanFleet(n, tuning.BriskWithin)
}

// useful is the rights that a node with the image should have in hand. They are
// stranded if it dies, so it gets no more than a quarter of the quota unasked.
func (s *survey) useful(n *surveyed) int { return min(n.room, (s.fn.Quota+3)/4) }

// forSuccessor is the rights with which a node can start a slow instance before it ends the one that this replaces, or 0.
func (s *survey) forSuccessor(n *surveyed) int {
	return min(n.room, n.Ready+1) * btoi(n.Outgoing > 0 && n.StartTime >= pool.SlowStart)
}

func (s *survey) moveRights() {
	if s.Now < s.rebalanceAt && len(s.leaving) == 0 {
		return
	}
	equipped := max(1, len(s.where((*surveyed).expected)))
	evenShare := (s.prepare + equipped - 1) / equipped
	if slices.ContainsFunc(s.members, func(n *surveyed) bool { return n.target > n.Rights }) {
		evenShare = 0 // an instance that is asked for comes before one that may be
	}
	fast := len(s.where((*surveyed).fast)) // they carry the load until the others' images are whole
	rights := s.total(func(n *surveyed) int { return n.Rights })
	mayRecall := s.policy.Automatic() && s.pins == nil && rights > s.plan.Outlook.Floor
	short := mayRecall && s.want > rights
	stray, loner := s.stray(), s.loner()
	destroying := slices.ContainsFunc(s.leaving, func(m quota.Move) bool { return m.To == quota.Nobody })
	usable := func(n *surveyed) int { return n.Rights - n.Leaving }
	accounts := make([]quota.Account, len(s.members))
	byName := make(map[string]*surveyed, len(s.members))
	for i, n := range s.members {
		a := quota.Account{Name: n.Name, Held: n.Rights, Used: n.Live, Room: n.room, Most: s.most(n, destroying)}
		if destroying {
			a.Held = usable(n)
		}
		if n.expected() {
			a.Useful = s.useful(n)
			a.Needed = min(n.room, max(n.target, evenShare, s.want*btoi(n.fast())/max(1, fast)))
			if s.isGathered() {
				a.Needed = min(n.room, max(n.target, s.nearRights()*btoi(!s.isFar(n))))
			}
		}
		// Room that has been allotted comes before room that could be taken from others, since none is taken while any is free.
		a.First = max(s.forSuccessor(n), min(n.allotment.Room, n.room)*btoi(n.expected() && n.allotment.Room > n.Live))
		a.Needed = max(a.Needed, a.First)
		n.recall = s.recalled && mayRecall
		switch {
		case mayRecall && n == stray:
			a.Used, a.Needed, a.First, n.recall = n.Live-1, 0, 0, true
		case short && s.brisk(n) && !s.isFar(n):
			a.First = max(a.Needed, a.Useful)
		case short && s.sluggish(n):
			// Its last right stays, unless a brisk node or another site wants it.
			a.Used, a.First, n.recall = n.Live-1, min(n.Live, n.Rights), true
		}
		switch {
		case destroying:
		case n.paired:
			a.First, a.Needed = max(a.First, 2), max(a.Needed, 2)
		case n.unpaired:
			a.First, a.Needed, a.Useful, a.Room = s.forSuccessor(n), s.forSuccessor(n), 0, 0
			if mayRecall && n == loner {
				a.Used, n.recall = 0, true
			}
		}
		if a.Exceeds() && !destroying {
			n.recall, n.retain = true, a.Most
		}
		accounts[i], byName[n.Name] = a, n
	}
	if s.pins != nil && !destroying {
		if s.favourPins(accounts); s.plan.Overdue {
			s.favourMinimum(accounts)
		}
	}
	moves := quota.Rebalance(accounts, quota.Retaining(s.leaving, s.total(usable), s.retained))
	for _, move := range moves {
		n := byName[move.From]
		if n.give == nil {
			n.give = map[string]int{}
		}
		n.give[move.To] += move.Count
		if destroying {
			n.retain = quota.Left(n.Name, usable(n), moves)
		}
	}
	s.leaving, s.recalled, s.rebalanceAt = nil, false, s.Now+4*tuning.SitePeriod
	if len(moves) > 0 {
		s.rebalanceAt = s.Now + tuning.RebalanceEvery
	}
}
