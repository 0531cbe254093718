// Package allot divides a site's room and memory between its functions. Minimums come first, then each priority in
// turn, and equals rise together. It starts from the instances that run, so nothing moves unless some function is short.
// journal/decisions/priority.md has the evidence.
package allot

import (
	"cmp"
	"slices"
)

// A Claim is one function's in one site. Its counts are of instances.
type Claim struct {
	Priority int
	Min      int // comes before every priority
	Held     int // only a higher priority or a callee takes from these
	Demand   int // requests that come now call for these
	Urgent   int // requests need these now, so a lower priority makes way where the image is, though other nodes have room
	Need     int // what it may take from equals too, as far as its fair share
	Want     int // Need, with headroom that is kept from lower priorities
	Reserve  int // beyond Want, in room that no function needs

	Callees  map[*Claim]bool // of the functions that it can reach
	Cornered bool            // no other site has room for it
	// ServesMinimum says that a function with a min or an open window can reach it, and OwesMinimum that such a one is BelowMin.
	ServesMinimum, OwesMinimum bool

	// A function that runs nowhere may take the site's last instance of an equal that also runs elsewhere.
	RunsNowhere, RunsElsewhere bool

	// Awaited says that a caller's instance is ending, and may need one of this function's to finish its work.
	Awaited bool
	// LastCalls says that such an instance has been retired, so that a call which fails may never be made again.
	LastCalls bool
	// Down says that no site has a ready instance.
	Down bool
	// BelowMin says that the sites together have fewer lasting instances than its minimum.
	BelowMin bool
	// Quiet says that no request is open or has just come. Demand outlasts them by several starts.
	Quiet bool

	// MayBorrow says that the lead lets this site take a caller's place for it. Other callees may be taking EarlierLoans places there.
	MayBorrow    bool
	EarlierLoans int
	// OtherSitesRun is the instances that a caller has there.
	OtherSitesRun int
	// Lender says that one of its places has gone to the callee of another function, whose last calls may still come. Divide sets it.
	Lender bool

	Slow bool // to end its instances

	Places []Place // for each node

	total       int
	borrows     lenders
	wouldBorrow bool
	placeless   bool
}

// A Place is a function's part of one node.
type Place struct {
	Allotted  int  // begins as the instances that it has there
	Meanwhile int  // what it may have until Slow claims have made way
	Outranked bool // a higher priority or a minimum has taken some
	Lent      bool // a callee has borrowed one

	Lasting   int // of those, the ones that are ready and have not been told to end
	Min, Held int // of those, the ones that make up the claim's
	Named     int // that a scale request puts here
	Usable    int // the most that it has the image and the rights for
	Most      int // the most that it could run if it had the node to itself

	WithSuccessor int  // that it needs to start a slow instance before it ends the one which that replaces
	Canary        bool // runs here, which takes a second instance

	InstanceBytes int64
	ImageBytes    int64 // that the first instance takes as well, and the last frees
}

// bytes is the memory that so many instances take.
func (p *Place) bytes(instances int) int64 {
	return int64(instances)*p.InstanceBytes + int64(min(instances, 1))*p.ImageBytes
}

// Total is what has been allotted, on nodes that may go on running the function.
func (c *Claim) Total() int { return c.total }

// Stranded reports whether the function's calls wait for its first instance, which only this site can give it.
func (c *Claim) Stranded() bool { return c.Demand > 0 && c.Down && c.Cornered }

// WouldBorrow reports whether it is stranded, and a caller has a place to lend it, or is making way for it.
func (c *Claim) WouldBorrow() bool {
	return c.wouldBorrow || c.MayBorrow && c.Stranded() && c.total > 0
}

// Placeless reports whether it is stranded, and the site has no place for it even as a loan.
func (c *Claim) Placeless() bool { return c.placeless && c.total == 0 }

// Free is what no function has of a node.
type Free struct {
	Room  int
	Bytes int64
}

// Fits is how many more instances a place could have.
func (f Free) Fits(p *Place) int {
	bytes := f.Bytes
	if p.Allotted == 0 {
		bytes -= p.ImageBytes
	}
	if bytes < 0 {
		return 0
	}
	more := min(f.Room, p.Most-p.Allotted)
	if p.InstanceBytes > 0 {
		more = int(min(int64(more), bytes/p.InstanceBytes))
	}
	return max(0, more)
}

// A Site is the state of one division.
type Site struct {
	Free       []Free     // for each node
	holders    [][]*Claim // for each node, those that have had a part of it
	sparesSlow bool
}

// Divide changes each claim's Allotted, and leaves the rest in free.
func Divide(free []Free, claims []*Claim) *Site {
	s := &Site{Free: free, holders: make([][]*Claim, len(free))}
	claims = slices.SortedStableFunc(slices.Values(claims), func(a, b *Claim) int { return cmp.Compare(b.Priority, a.Priority) })
	for _, c := range claims {
		c.total, c.borrows, c.wouldBorrow, c.placeless = 0, nobody, false, false
		for node, p := range c.Places {
			c.total += min(p.Allotted, p.Most)
			if p.Allotted > 0 {
				s.holders[node] = append(s.holders[node], c)
			}
		}
	}
	for _, c := range claims {
		if c.total == 0 && c.Stranded() && c.Awaited && c.LastCalls {
			s.placeForLastCalls(c)
		}
	}
	for _, c := range claims {
		if c.Lender && c.total < min(c.Demand, max(1, c.upTo(Hold))) {
			s.takeBack(c)
		}
	}
	// What can be had soon is divided by itself first, or one function could have all of that and its equal only a promise.
	s.sparesSlow = true
	s.meet(claims)
	for _, c := range claims {
		c.settle()
	}
	s.sparesSlow = false
	if slow := slices.DeleteFunc(slices.Clone(claims), func(c *Claim) bool { return !c.Slow }); len(slow) > 0 {
		s.meet(claims)
		for _, c := range slow {
			c.settle()
		}
	}
	return s
}

func (c *Claim) settle() {
	for i := range c.Places {
		c.Places[i].Meanwhile = c.Places[i].Allotted
	}
}

// meet takes claims in order of priority.
func (s *Site) meet(claims []*Claim) {
	for _, c := range claims {
		if c.Awaited && c.total == 0 {
			s.grow(c, Minimum)
		}
	}
	for _, equals := range byPriority(claims) {
		s.raise(equals, Minimum)
	}
	for _, equals := range byPriority(claims) {
		for _, c := range equals {
			s.placeNamed(c)
		}
		s.raise(equals, Demand)
		s.raise(equals, Forecast)
		for _, c := range equals {
			s.placeSuccessors(c)
		}
		s.raise(equals, Headroom)
	}
	for _, c := range claims {
		if c.total == 0 && c.Stranded() {
			s.borrowFromCallers(c)
		}
	}
	for _, equals := range byPriority(claims) {
		s.raise(equals, Reserve)
	}
}

// borrowFromCallers is the last resort of a stranded function.
func (s *Site) borrowFromCallers(c *Claim) {
	c.borrows, c.placeless = nobody, false
	if s.couldTake(c.bid(1, Demand)) { // it only waits for its image or a right
		return
	}
	c.borrows = callers
	c.wouldBorrow = s.couldTake(c.bid(1, Demand))
	if c.placeless = !c.wouldBorrow; c.MayBorrow {
		s.grow(c, Demand)
	} else {
		c.borrows = nobody
	}
}

// takeBack puts a lender's requests before a call that may never come.
func (s *Site) takeBack(c *Claim) {
	if !s.takeFree(c, c.usable) && !s.takeFree(c, anywhere) {
		s.take(bid{Claim: c, nth: c.total + 1, kind: Demand, takesBack: true}, anywhere)
	}
}

// placeForLastCalls waits for neither an image nor a right. The claim would meanwhile be given its caller's room, which is free too late.
func (s *Site) placeForLastCalls(c *Claim) {
	b := c.bid(1, Minimum)
	if s.takeFree(c, c.usable) || s.takeFree(c, anywhere) {
		return
	}
	if !s.couldTake(b) {
		c.borrows = strangers
	}
	if !s.take(b, c.usable) {
		s.take(b, anywhere)
	}
}

func (s *Site) couldTake(b bid) bool {
	for node := range s.Free {
		if _, ok := s.victims(b, node); ok {
			return true
		}
	}
	return false
}

func (c *Claim) usable(node int) bool { return c.Places[node].Allotted < c.Places[node].Usable }
func anywhere(int) bool               { return true }

func byPriority(sorted []*Claim) (groups [][]*Claim) {
	first := 0
	for i, c := range sorted {
		if i+1 == len(sorted) || sorted[i+1].Priority != c.Priority {
			groups, first = append(groups, sorted[first:i+1]), i+1
		}
	}
	return groups
}

// raise gives one more instance to whichever claim has fewest, until each has all of that kind or can get no more.
func (s *Site) raise(claims []*Claim, kind Kind) {
	short := slices.DeleteFunc(slices.Clone(claims), func(c *Claim) bool { return c.total >= c.upTo(kind) })
	for len(short) > 0 {
		c := slices.MinFunc(short, func(a, b *Claim) int { return cmp.Compare(a.total, b.total) })
		if !s.grow(c, kind) || c.total >= c.upTo(kind) {
			short = slices.DeleteFunc(short, func(other *Claim) bool { return other == c })
		}
	}
}

func (s *Site) placeNamed(c *Claim) {
	for node := range c.Places {
		for p := &c.Places[node]; p.Allotted < p.Named; {
			if !s.take(c.bid(c.total+1, Hold), func(n int) bool { return n == node }) {
				break
			}
		}
	}
}

// placeSuccessors takes no equal's room, since a release can do without.
func (s *Site) placeSuccessors(c *Claim) {
	for node, p := range c.Places {
		here := func(n int) bool { return n == node }
		if p.Allotted < p.WithSuccessor && !s.takeFree(c, here) {
			s.take(bid{Claim: c, nth: c.total + 1, kind: Headroom}, here)
		}
	}
}

// grow finds one more instance's room, in the way that serves soonest without ending more than it must.
func (s *Site) grow(c *Claim, kind Kind) bool {
	b, usable := c.bid(c.total+1, kind), c.usable
	if s.takeFree(c, usable) {
		return true
	}
	if b.nth <= c.Urgent && s.take(bid{Claim: c, nth: b.nth, kind: Demand, onlyLower: true}, usable) {
		return true
	}
	if s.takeFree(c, anywhere) || s.take(b, usable) {
		return true
	}
	// Instances run on until the image and the rights have come to their node, unless those cannot come for want of memory.
	for node, free := range s.Free {
		free.Room = 1
		if _, ok := s.victims(b, node); ok && free.Fits(&c.Places[node]) > 0 {
			return false
		}
	}
	return s.take(b, anywhere)
}

// takeFree spreads the claim evenly, as the site spreads its instances.
func (s *Site) takeFree(c *Claim, qualifies func(node int) bool) bool {
	best := -1
	for node, free := range s.Free {
		if !qualifies(node) || free.Fits(&c.Places[node]) == 0 {
			continue
		}
		if best < 0 || cmp.Or(c.Places[node].Allotted-c.Places[best].Allotted, s.Free[best].Room-free.Room) < 0 {
			best = node
		}
	}
	if best >= 0 {
		s.add(c, best, 1)
	}
	return best >= 0
}

// take chooses the node where the instances that must end matter least.
func (s *Site) take(b bid, qualifies func(node int) bool) bool {
	best := -1
	var ended []victim
	for node := range s.Free {
		if !qualifies(node) {
			continue
		}
		if victims, ok := s.victims(b, node); ok && (best < 0 || compareHarm(victims, ended) < 0) {
			best, ended = node, victims
		}
	}
	if best < 0 {
		return false
	}
	for _, v := range ended {
		s.add(v.Claim, best, -1)
		v.Places[best].Lent = v.Places[best].Lent || b.borrows != nobody
		v.Lender = v.Lender || b.borrows == strangers
		if !b.speculative() && (b.Priority > v.Priority || b.kind == Minimum) {
			v.Places[best].Outranked = true
		}
	}
	s.add(b.Claim, best, 1)
	return true
}

func (s *Site) add(c *Claim, node, instances int) {
	p, free := &c.Places[node], &s.Free[node]
	after := p.Allotted + instances
	free.Room, free.Bytes = free.Room-instances, free.Bytes+p.bytes(p.Allotted)-p.bytes(after)
	c.total, p.Allotted = c.total+min(after, p.Most)-min(p.Allotted, p.Most), after
	if !slices.Contains(s.holders[node], c) {
		s.holders[node] = append(s.holders[node], c)
	}
}

func compareHarm(a, b []victim) int {
	if len(a) == 0 || len(b) == 0 {
		return len(a) - len(b)
	}
	return cmp.Or(compareVictims(a[len(a)-1], b[len(b)-1]), len(a)-len(b))
}

// victims returns the instances that must end for the bid to fit on a node, the least missed first.
func (s *Site) victims(b bid, node int) (victims []victim, ok bool) {
	place := &b.Places[node]
	if place.Allotted >= place.Most {
		return nil, false
	}
	for free := s.Free[node]; free.Fits(place) == 0; {
		next := s.nextVictim(b, node, victims)
		if next.Claim == nil {
			return nil, false
		}
		p := &next.Places[node]
		free.Room, free.Bytes = free.Room+1, free.Bytes+p.bytes(next.onNode)-p.bytes(next.onNode-1)
		victims = append(victims, next)
	}
	return victims, true
}

func (s *Site) nextVictim(b bid, node int, chosen []victim) (next victim) {
	for _, other := range s.holders[node] {
		if other.Slow && s.sparesSlow {
			continue
		}
		v := victim{Claim: other, inSite: other.total, onNode: other.Places[node].Allotted}
		for _, earlier := range chosen {
			if earlier.Claim == other {
				v.inSite, v.onNode = v.inSite-1, v.onNode-1
			}
		}
		v.lasting = v.onNode <= other.Places[node].Lasting
		inSite, onNode := b.leaves(other, node, s.Free)
		if v.inSite > inSite && v.onNode > onNode && (next.Claim == nil || compareVictims(v, next) < 0) {
			next = v
		}
	}
	return next
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
