package site

import "slices"

// A node that had all of a function's rights would stop it by dying, until it came
// back or was removed. With one right elsewhere the function goes on. So while two
// nodes can use them, neither gets the whole quota, unless a request names it.

func (n *surveyed) usesRights() bool { return n.equipped() && n.room > 0 }

// most is the limit on a node's rights. An instance that runs is given up only
// for one that can start at once.
func (s *survey) most(n *surveyed, destroying bool) int {
	if n.room < s.fn.Quota {
		return 0 // rights beyond a node's room are moved on anyway
	}
	if s.forSuccessor(n) >= s.fn.Quota && !destroying {
		return 0 // or the function would surely stop for as long as a start takes
	}
	most := s.fn.AllButOne(s.hold, destroying)
	relieves := func(other *surveyed) bool {
		return other != n && other.usesRights() && (other.fast() || n.Live <= most)
	}
	return most * btoi(slices.ContainsFunc(s.members, relieves))
}

// needsSecondHolder says that the site has a use for the whole quota. Without a
// second copy, the last right would have to serve its buyers from another site.
func (s *survey) needsSecondHolder() bool {
	wanted := max(s.want, s.plan.Outlook.Floor, s.total(func(n *surveyed) int { return n.Live }))
	most := s.fn.AllButOne(s.hold, false)
	return s.policy.Automatic() && most > 0 && wanted > most
}

// fullMinimumHolders is how many nodes the site's part of a minimum that fills the quota should
// start on. No right will be spare to move an instance, so each is to run a quarter at most.
func (s *survey) fullMinimumHolders() int {
	floor, quarter := s.plan.Outlook.Floor, max(1, (s.fn.Quota+3)/4)
	if !s.policy.Automatic() || s.fn.Min < s.fn.Quota || s.pins != nil || s.total(func(n *surveyed) int { return n.Live }) >= floor {
		return 0
	}
	return (floor + quarter - 1) / quarter
}
