package source

import (
	"slices"
	"time"
)

const (
	// starveAfter is how long a live parent may send nothing before the child
	// looks elsewhere. It is long enough for an ancestor to find a new parent,
	// so that one death does not scatter a whole subtree.
	starveAfter = time.Second
	// A near parent gets longer. If the site's door is starved, so is everyone
	// behind it, and each that moved would bring the stripe in again.
	starveNearAfter = 2500 * time.Millisecond

	// A stripe is lost when it has been neither fed nor offered for lostAfter, and
	// a whole round has found nothing. Descendants stall at the same moment, so they
	// reach the same verdict without waiting to be told. hopelessAfter ends
	// even a fetch whose holders answer probes but never deliver.
	lostAfter     = 3 * time.Second
	hopelessAfter = 25 * time.Second

	// A round begins with the few best names, and doubles its width for as long
	// as they disappoint.
	narrowProbes = 4
	widenEvery   = 80 * time.Millisecond
	maxWidenings = 6 // to 256 at once
	probeTimeout = time.Second

	// A node that has only part of a stripe may be stuck in the same way, so it
	// is taken only when none with all of it has answered by settleAfter.
	settleAfter = 300 * time.Millisecond
	roundPause  = 200 * time.Millisecond
)

// A search asks the holders what they have, in rounds. A stripe attaches only
// to a node that has a chunk which it lacks, so it cannot wait for good on its
// own descendant.
type search struct {
	active       bool
	began, pause time.Duration // pause is when the next round may begin
	queue        []string      // not yet probed in this round
	best         []find        // by stripe
	offered      []bool        // by stripe: somebody has something, in this round
	hopeful      []*stripe     // have a slow parent, and want one round for a better
}

type find struct {
	node string
	rank int // 0 for none
}

const (
	rankSuspect = 1 + iota // it offers something, but has just failed
	rankSome
	rankAll
)

// Offered gives a probe's answer, one offer for each stripe. The probe needs
// no Close.
func (m *Machine) Offered(now time.Duration, id ConnID, offers []Offer) {
	c := m.hear(now, id)
	if c == nil || c.role != Probe {
		return
	}
	m.forget(c)
	for i, offer := range offers[:min(len(offers), len(m.stripes))] {
		if s := m.stripes[i]; s.parent == c.node {
			s.emptyHanded = offer == None
		}
		if offer == None {
			continue
		}
		m.search.offered[i], m.stripes[i].offered = true, m.awake
		rank := rankSome
		if s := m.stripes[i]; s.stream != nil && s.parent == c.node {
			continue
		} else if m.starvedBy(s, c.node) {
			s.fed = m.awake
			continue
		} else if m.suspect(c.node) {
			rank = rankSuspect
		} else if offer == All {
			rank = rankAll
		}
		if rank > m.search.best[i].rank {
			m.search.best[i] = find{c.node, rank}
		}
	}
	m.advance()
}

// starvedBy reports whether a stripe's live parent has brought nothing since
// before one of its fallbacks fell silent. That node probably fed the parent.
// When it is back, the parent gets time to return to it: otherwise the whole
// subtree would find it first, and each member take a copy of its own.
func (m *Machine) starvedBy(s *stripe, node string) bool {
	rank := slices.Index(s.sources, s.parent)
	return s.stream != nil && m.needy(s) && m.fellSilent[node] > s.fed && rank >= 0 && slices.Contains(s.sources[rank:], node)
}

// needy reports whether a stripe has nowhere to turn but the search.
func (m *Machine) needy(s *stripe) bool {
	switch {
	case s.missing == 0 || !m.mayDial(s):
		return false
	case s.stream == nil:
		return s.tried == len(s.sources)
	case m.config.Patient:
		return m.awake-s.fed > hopelessAfter-lostAfter
	case m.near(s, s.parent):
		return m.awake-s.fed > max(starveNearAfter, starveAfter+m.ownLeeway(s.stream))
	}
	return m.awake-s.fed > starveAfter
}

func (m *Machine) searching(s *stripe) bool {
	return m.needy(s) || s.missing > 0 && slices.Contains(m.search.hopeful, s)
}

func (m *Machine) advanceSearch() {
	r := &m.search
	for _, s := range m.stripes {
		if s.missing > 0 && m.awake-s.progressed > hopelessAfter {
			m.end(Action{Kind: Lost, Stripe: s.index})
			return
		}
	}
	if !r.active {
		if m.awake < r.pause || !slices.ContainsFunc(m.stripes, m.searching) {
			return
		}
		r.active, r.began = true, m.awake
		r.best, r.offered = make([]find, len(m.stripes)), make([]bool, len(m.stripes))
		r.queue = m.candidates(m.holders(), slices.Concat(m.config.Feed.Stripes...), m.lazy.parents)
	}

	probes := m.probes()
	exhausted := len(r.queue) == 0 && len(probes) == 0
	m.takeFinds(exhausted || m.awake-r.began >= settleAfter)
	if exhausted || !slices.ContainsFunc(m.stripes, m.searching) {
		m.endRound(exhausted)
		return
	}
	limit := narrowProbes << min((m.awake-r.began)/widenEvery, maxWidenings)
	for n := len(probes); n < limit && len(r.queue) > 0; n++ {
		m.open(Probe, r.queue[0], nil)
		r.queue = r.queue[1:]
	}
}

func (m *Machine) probes() []*conn {
	return slices.DeleteFunc(slices.Clone(m.conns), func(c *conn) bool { return c.role != Probe })
}

func (m *Machine) takeFinds(settle bool) {
	r := &m.search
	for i, s := range m.stripes {
		found := r.best[i]
		switch {
		case found.rank == 0 || found.rank < rankAll && !settle:
		case slices.ContainsFunc(s.dials, func(c *conn) bool { return c.node == found.node }):
		case m.needy(s):
			m.leave(s, found.node, Starved)
			r.best[i] = find{}
		case found.rank == rankAll && m.searching(s) && len(s.dials) == 0:
			m.leave(s, found.node, Crawling)
			s.pace.trial = trial{from: s.parent, rate: s.pace.lastRate}
			r.hopeful = slices.DeleteFunc(r.hopeful, func(other *stripe) bool { return other == s })
			r.best[i] = find{}
		}
	}
}

func (m *Machine) endRound(exhausted bool) {
	r := &m.search
	for _, c := range m.probes() {
		m.close(c)
	}
	for _, s := range r.hopeful { // there is no better parent to be had
		s.pace.backoff = min(s.pace.backoff+1, maxBackoff)
	}
	r.active, r.hopeful, r.pause = false, nil, m.awake+roundPause
	if !exhausted {
		r.pause = r.began + roundPause/4
		return
	}
	for i, s := range m.stripes {
		// An early round does not count: a holder may have come back since.
		// Nor does the time spent waiting on a slow holder that was still there.
		since := max(s.progressed, s.offered)
		stalled := m.awake-since >= lostAfter && r.began-since >= lostAfter/2
		if m.needy(s) && stalled && !r.offered[i] {
			m.end(Action{Kind: Lost, Stripe: i})
			return
		}
	}
}
