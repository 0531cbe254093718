package standby

import (
	"cmp"
	"slices"
)

// shortlist is how many of the best offers are made anew after a copy has been accepted. That changes
// the worth of the others little or not at all, and there may be thousands of them.
const shortlist = 32

// A search is the state of Site.Improve.
type search struct {
	Site
	supplies []supply
	shelves  []*shelf // by node; nil until it is needed
	accepted int
}

// A shelf is what is the same for every offer to one node.
type shelf struct {
	open     bool // it can take a copy
	free     int64
	crowding float64
	idle     []idleImage // the least worth first
}

type idleImage struct {
	function int
	worth    float64
}

func newSearch(s Site) *search {
	return &search{Site: s, supplies: s.supplies(), shelves: make([]*shelf, len(s.Nodes))}
}

// allOffers returns each function's best offer, the best first.
func (s *search) allOffers() (offers []offer) {
	for f := range s.Functions {
		if best := s.bestOffer(f); best.worth > 0 {
			offers = append(offers, best)
		}
	}
	slices.SortFunc(offers, compareOffers)
	return offers
}

// next returns the offers with one in front that is up to date.
func (s *search) next(offers []offer) []offer {
	for len(offers) > 0 && offers[0].after != s.accepted {
		count := min(shortlist, len(offers))
		var renewed []offer
		for _, old := range offers[:count] {
			if best := s.bestOffer(old.Function); best.worth > 0 {
				renewed = append(renewed, best)
			}
		}
		slices.SortFunc(renewed, compareOffers)
		offers = offers[count-len(renewed):]
		copy(offers, renewed)
	}
	return offers
}

func (s *search) accept(c Copy) {
	n := s.Nodes[c.Node]
	set := func(f int, holding Holding) {
		without := s.supplies[f].plus(-1, s.of(n, f))
		n.Holds[f] = holding
		s.supplies[f] = without.plus(1, s.of(n, f))
	}
	for _, victim := range c.Displaces {
		set(victim, Lacks)
	}
	set(c.Function, Filling)
	clear(s.shelves)
	s.accepted++
}

func (s *search) shelf(node int) *shelf {
	if s.shelves[node] != nil {
		return s.shelves[node]
	}
	n := s.Nodes[node]
	sh := &shelf{open: n.Room > 0 && n.Limit > 0 && !slices.Contains(n.Holds, Filling), free: n.Limit}
	s.shelves[node] = sh
	if !sh.open {
		return sh
	}
	sh.crowding = s.crowding(s.supplies, n)
	for f, holding := range n.Holds {
		if holding == Idle || holding == Pressing {
			sh.free -= s.Functions[f].Bytes
		}
	}
	return sh
}

// bestOffer returns one of no worth if the function has none.
func (s *search) bestOffer(f int) (best offer) {
	for i, n := range s.Nodes {
		if n.Holds[f] != Lacks || !s.shelf(i).open {
			continue
		}
		worth := s.worth(s.supplies, f, n)
		victims, loss, fits := s.makeRoom(i, s.Functions[f].Bytes, worth)
		if !fits || s.Settled && len(victims) > 0 && s.supplies[f].onDisk > 0 {
			continue
		}
		if o := (offer{Copy{f, i, victims}, worth, loss, n.holdsInOther(f), s.shelf(i).crowding, s.accepted}); compareOffers(o, best) < 0 {
			best = o
		}
	}
	return best
}

func (s *search) idleImages(node int) []idleImage {
	sh, n := s.shelf(node), s.Nodes[node]
	if sh.idle == nil {
		sh.idle = []idleImage{}
		for f, holding := range n.Holds {
			if holding == Idle {
				sh.idle = append(sh.idle, idleImage{f, s.worth(s.supplies, f, n)})
			}
		}
		slices.SortStableFunc(sh.idle, func(a, b idleImage) int { return cmp.Compare(a.worth, b.worth) })
	}
	return sh.idle
}

// makeRoom returns the images that a new one of that worth would displace, and what
// they are worth together.
func (s *search) makeRoom(node int, bytes int64, worth float64) (victims []int, loss float64, fits bool) {
	free := s.shelf(node).free
	if free >= bytes {
		return nil, 0, true
	}
	for _, image := range s.idleImages(node) {
		if free >= bytes {
			break
		}
		if image.worth*margin > worth {
			return nil, 0, false
		}
		size := s.Functions[image.function].Bytes
		victims, free, loss = append(victims, image.function), free+size, loss+image.worth*float64(size)
	}
	// Each exchange raises the site's total, so exchanges come to an end.
	return victims, loss, free >= bytes && loss*margin <= worth*float64(bytes)
}
