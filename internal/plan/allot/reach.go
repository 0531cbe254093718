package allot

import "sort"

// Reach returns how many instances the claim could have on each node if it came to need so many: its allotment,
// all that is free, and as much of what it may take from others as makes that total up. Images and rights go by
// this, so that they are in place before any instance is ended. The claim need not have been part of the division.
func (s *Site) Reach(c *Claim, instances int) (onEach []int, total int) {
	onEach = make([]int, len(s.Free))
	unopposed := s.reach(c, 0, onEach)
	if unopposed >= instances {
		return onEach, unopposed
	}
	// The more that it has, the less it may take from its equals.
	more := sort.Search(instances-unopposed, func(i int) bool { return s.reach(c, unopposed+i+1, onEach) <= unopposed+i })
	return onEach, s.reach(c, unopposed+more, onEach)
}

func (s *Site) reach(c *Claim, goal int, onEach []int) (total int) {
	for node, free := range s.Free {
		p := &c.Places[node]
		onEach[node] = min(p.Allotted, p.Most) + free.Fits(p)
		total += onEach[node]
	}
	if total >= goal {
		return total
	}
	b, taken := c.bid(goal, Forecast), map[*Claim]int{}
	for _, usable := range []bool{true, false} {
		for node := range s.Free {
			if p := &c.Places[node]; total < goal && onEach[node] < p.Most && p.Usable > 0 == usable {
				total -= onEach[node]
				onEach[node] = s.reachOn(b, node, min(p.Most, goal-total), taken)
				total += onEach[node]
			}
		}
	}
	return total
}

// reachOn returns how near to a goal the bid could come on one node, and adds what that costs the others to taken.
func (s *Site) reachOn(b bid, node, goal int, taken map[*Claim]int) int {
	place, free := &b.Places[node], s.Free[node]
	for _, other := range s.holders[node] {
		p := &other.Places[node]
		inSite, onNode := b.leaves(other, node, s.Free)
		for left := p.Allotted; left > onNode && other.total-taken[other] > inSite && place.Allotted+free.Fits(place) < goal; left-- {
			free.Room, free.Bytes = free.Room+1, free.Bytes+p.bytes(left)-p.bytes(left-1)
			taken[other]++
		}
	}
	return min(goal, place.Allotted+free.Fits(place))
}
