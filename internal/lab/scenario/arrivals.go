package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/arrivals"
)

// An Arrival is one buyer.
type Arrival struct {
	Due      time.Duration
	Function int    // index in Scenario.Functions
	Site     int    // where the buyer enters
	Node     int    // index in Fleet.Nodes; a site's nodes take turns
	Key      uint64 // the record asked for
}

// A Share is one load generator's part of the traffic; the zero Share is all
// of it. Different shares are independent Poisson streams, so shares that
// cover the traffic add up to the scenario's load, with the same hot keys.
type Share struct {
	Sites []int `json:"sites,omitempty"` // entry sites; none means all
	// The share is number Part, from 0, of Parts equal parts of those sites'
	// traffic. Parts of 0 means 1.
	Part  int `json:"part,omitempty"`
	Parts int `json:"parts,omitempty"`
}

// Validate reports whether the share is part of the fleet's traffic.
func (sh Share) Validate(f Fleet) error {
	if sh.Parts < 0 || sh.Part < 0 || sh.Part >= max(sh.Parts, 1) {
		return fmt.Errorf("there is no part %d of %d: parts count from 0", sh.Part, cmp.Or(sh.Parts, 1))
	}
	for _, site := range sh.Sites {
		if site < 0 || site >= len(f.Sites) {
			return fmt.Errorf("there is no site %d: the scenario's are 0 to %d", site, len(f.Sites)-1)
		}
	}
	return nil
}

// Fraction is how much of a site's traffic belongs to the share.
func (sh Share) Fraction(site int) float64 {
	if len(sh.Sites) > 0 && !slices.Contains(sh.Sites, site) {
		return 0
	}
	return 1 / float64(max(sh.Parts, 1))
}

// Arrivals is a stream of buyers in the order they are due. It stores none.
type Arrivals struct {
	streams []*stream // one for each function that still has buyers
}

// Arrivals returns the buyers of a valid share. records gives the number of
// records of each function. If it is nil, keys are left at zero, which is
// quicker and changes nothing else.
func (s *Scenario) Arrivals(share Share, records []uint64) *Arrivals {
	a := &Arrivals{}
	for function := range s.Functions {
		st := s.newStream(function, share)
		if records != nil && records[function] > 0 {
			st.keys = s.newKeys(function, share, records[function])
		}
		if st.advance() {
			a.streams = append(a.streams, st)
		}
	}
	return a
}

// Next returns the next buyer, or false once the traffic has ended.
func (a *Arrivals) Next() (Arrival, bool) {
	if len(a.streams) == 0 {
		return Arrival{}, false
	}
	first := 0
	for i := 1; i < len(a.streams); i++ {
		if a.streams[i].next.Due < a.streams[first].next.Due {
			first = i
		}
	}
	arrival := a.streams[first].next
	if !a.streams[first].advance() {
		a.streams = slices.Delete(a.streams, first, first+1)
	}
	return arrival, true
}

// A stream is one function's buyers.
type stream struct {
	next     Arrival
	rand     *rand.Rand
	times    arrivals.Poisson
	fraction float64 // of the function's whole rate
	sites    picker
	turns    []turn // by site
	keys     *keys
}

// A turn says which of a site's nodes takes its next buyer.
type turn struct{ first, size, next int }

func (s *Scenario) newStream(function int, share Share) *stream {
	f := s.Functions[function]
	var curve []arrivals.Point
	for _, point := range f.Traffic.RPS {
		curve = append(curve, arrivals.Point(point))
	}
	st := &stream{
		next:  Arrival{Function: function},
		rand:  s.Rand(fmt.Sprint("arrivals of ", f.Name, share)),
		times: arrivals.Along(curve),
	}
	weights := s.SiteShares(function)
	first := 0
	for site, size := range s.Fleet.Sites {
		weights[site] *= share.Fraction(site)
		st.fraction += weights[site]
		st.turns = append(st.turns, turn{first: first, size: size, next: share.Part % size})
		first += size
	}
	st.sites = newPicker(weights)
	return st
}

// advance draws the next buyer.
func (st *stream) advance() bool {
	due, ok := st.times.Next(st.rand, st.fraction)
	if !ok {
		return false
	}
	st.next.Due, st.next.Site = due, st.sites.draw(st.rand)
	turn := &st.turns[st.next.Site]
	st.next.Node = turn.first + turn.next
	turn.next++
	if turn.next == turn.size {
		turn.next = 0
	}
	if st.keys != nil {
		st.next.Key = st.keys.draw(st.next.Due)
	}
	return true
}

// keys draws the records that one function's buyers ask for.
type keys struct {
	rand        *rand.Rand
	ranks       zipf
	scatter     shuffle         // of the records of one show
	show, shows uint64          // the one that sells now, and how many have all their records
	hotSets     *rand.Rand      // the same in every share
	moves       []time.Duration // those still to come
}

func (s *Scenario) newKeys(function int, share Share, records uint64) *keys {
	f := s.Functions[function]
	inShow := max(uint64(float64(f.ShowShare()*float64(records))+0.5), 1)
	k := &keys{
		shows:   records / inShow,
		rand:    s.Rand(fmt.Sprint("keys of ", f.Name, share)),
		ranks:   newZipf(inShow, f.Traffic.KeySkew),
		hotSets: s.Rand("hot sets of " + f.Name),
		moves:   f.Traffic.HotSetMovesAt,
	}
	k.move(inShow)
	return k
}

// move picks new busiest keys, in another show if there is one.
func (k *keys) move(inShow uint64) {
	k.scatter = newShuffle(inShow, k.hotSets)
	if k.shows > 1 {
		k.show = (k.show + 1 + k.hotSets.Uint64N(k.shows-1)) % k.shows
	}
}

func (k *keys) draw(at time.Duration) uint64 {
	for ; len(k.moves) > 0 && k.moves[0] <= at; k.moves = k.moves[1:] {
		k.move(k.scatter.n)
	}
	return k.show*k.scatter.n + k.scatter.at(k.ranks.draw(k.rand))
}
