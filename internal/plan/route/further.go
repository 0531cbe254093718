package route

import (
	"slices"
	"time"
)

const (
	// lostAfter outlasts the dialling of a site that has just been listed.
	lostAfter = 750 * time.Millisecond
	// lostLingers keeps the further sites at hand while the nearest change places.
	lostLingers = 5 * time.Second
	// furtherAtOnce is how many further sites are dialled in each detourPause, and how many are used.
	furtherAtOnce = 3
)

// A search is for a site that answers, when none does that the planner lists unasked.
type search struct {
	short      bool // of sites that answer
	shortSince time.Duration
	lostUntil  time.Duration
	turn       int
	turnAt     time.Duration // when to go on to the next
}

// Lost says that the node wants Table.Further, since all of Table.Sites, or all but one, have been silent.
func (r *Router) Lost(now time.Duration) bool { return now < r.search.lostUntil }

// widen returns the table as it is while one of its sites answers. Otherwise it adds
// further sites that do, or dials a few in turn.
func (r *Router) widen(now time.Duration, t *Table, connect func(node string)) *Table {
	s := &r.search
	answers := func(site Site) bool { return r.firstUsable(site, r.rank*entrances) != "" }
	answering := 0
	for _, site := range t.Sites {
		if answers(site) {
			answering++
		}
	}
	// The last that answers may cease to be among the nearest at any moment, and must then be at hand.
	switch {
	case answering >= min(2, len(t.Sites)):
		s.short = false
	case !s.short:
		s.short, s.shortSince = true, now
	case now >= s.shortSince+lostAfter:
		s.lostUntil = now + lostLingers
	}
	if answering > 0 || len(t.Further) == 0 {
		return t
	}
	var found []Site
	for _, site := range t.Further {
		if len(found) < furtherAtOnce && answers(site) {
			found = append(found, site)
		}
	}
	if len(found) > 0 {
		wider := *t
		wider.Sites = slices.Concat(t.Sites, found)
		return &wider
	}
	if now >= s.turnAt {
		s.turn, s.turnAt = s.turn+1, now+detourPause
	}
	count := min(furtherAtOnce, len(t.Further))
	for i := (s.turn - 1) * count; i < s.turn*count; i++ {
		// Each pass over the sites tries other entrances.
		t.Further[i%len(t.Further)].dial(r.rank+i/len(t.Further), connect)
	}
	return t
}
