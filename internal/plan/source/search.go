package source

import (
	"slices"
	"time"
)

const (
	// A fetch that takes in less than slowRate for a period looks for one more source.
	// If its parents had nothing to send it waits for starveAfter, so that a node
	// further up mends the supply once, and not every node below it for itself.
	slowRate    = 32e6 // bytes a second
	period      = 500 * time.Millisecond
	crawlAfter  = 2 * period
	starveAfter = 5 * period
	maxBackoff  = 3 // doublings of those waits, while further sources do not help
	maxFound    = 4 // sources from the search that are kept at once

	// A round asks one node at a time, and twice as many for each widenEvery without a find.
	widenEvery        = 100 * time.Millisecond
	maxWidenings      = 8
	searchDialTimeout = time.Second
	roundPause        = 200 * time.Millisecond

	// A fetch is lost when nothing has come or been on offer for lostAfter, and a whole
	// round has found nothing. Descendants stall at the same moment, so they reach the
	// same verdict without waiting to be told. hopelessAfter ends even a fetch whose
	// holders make offers but never deliver.
	lostAfter     = 3 * time.Second
	hopelessAfter = 25 * time.Second
)

// A search looks for a source beyond those that the feed names first. It keeps only
// a node that has a missing chunk, so a fetch cannot wait for good on its own descendant.
type search struct {
	active       bool
	stripe       *stripe       // that a find is asked for first
	began, pause time.Duration // pause is when the next round may begin
	queue        []string      // not yet dialled in this round

	periodAt   time.Duration
	received   int           // chunks in this period
	busy       time.Duration // for which some parent had been asked for something, in this period
	slowFor    time.Duration
	backoff    int
	slow       Cause         // why one more source is wanted, if it is
	progressed time.Duration // when a missing chunk last came
	offered    time.Duration // when one was last on offer
}

// judgeRate runs once a tick, which lasted so long.
func (m *Machine) judgeRate(tick time.Duration) {
	r := &m.search
	if slices.ContainsFunc(m.conns, func(c *conn) bool { return c.serving() && c.spare() < int(c.size) }) {
		r.busy, r.offered = r.busy+tick, m.awake
	}
	if m.config.Patient && slices.ContainsFunc(m.conns, func(c *conn) bool { return c.planned && c.serving() && !c.peer }) {
		r.offered = m.awake // a wait for its turn is no sign that nobody has the chunks
	}
	elapsed := m.awake - r.periodAt
	if elapsed < period {
		return
	}
	if r.slowFor += elapsed; float64(r.received*m.config.ChunkBytes) >= slowRate*elapsed.Seconds() {
		r.slowFor, r.slow = 0, ""
	}
	backoff := r.backoff
	if m.config.Feed.Intake > 0 && !m.pace.short { // a slow node that found a source would take chunks that its peers then wait for
		backoff = maxBackoff
	}
	switch stuck := m.awake - r.progressed; {
	case m.config.Patient && stuck < hopelessAfter-lostAfter:
	case r.busy > elapsed/2 && r.slowFor >= crawlAfter<<backoff:
		r.slow = Crawling
	case r.slowFor >= starveAfter<<backoff || stuck >= starveAfter:
		r.slow = Starved
	}

	// A find has had a whole period to do better than the planned sources.
	best := 0
	for _, c := range m.conns {
		if c.planned && !c.peer {
			best = max(best, c.delivered)
		}
	}
	for _, c := range slices.Clone(m.conns) {
		if c.found() && c.opened+c.firstAnswer <= r.periodAt && c.delivered <= best && (best > 0 || !m.offers(c)) {
			m.close(c)
		}
		c.delivered = 0
	}
	r.periodAt, r.received, r.busy = m.awake, 0, 0
}

func (c *conn) found() bool   { return !c.planned && !c.extra && c.accepted }
func (c *conn) probing() bool { return !c.planned && !c.extra && !c.accepted }

func (m *Machine) count(match func(*conn) bool) (n int) {
	for _, c := range m.conns {
		if match(c) {
			n++
		}
	}
	return n
}

// advanceSearch takes a stripe whose planned sources have all failed, if there is one.
func (m *Machine) advanceSearch(unfed *stripe) {
	r := &m.search
	if m.awake-r.progressed > hopelessAfter {
		m.end(Action{Kind: Lost})
		return
	}
	found := m.count(func(c *conn) bool { return c.found() && !c.stalled })
	alone := m.count(func(c *conn) bool { return c.role == Bulk && c.planned && !c.stalled }) == 0
	mayAdd := found < maxFound || m.stuck()
	if needy := found == 0 && (unfed != nil || alone) || mayAdd && r.slow != ""; !needy {
		m.endRound()
		return
	}
	if !r.active {
		if m.awake < r.pause {
			return
		}
		if r.stripe = unfed; unfed == nil {
			r.stripe = m.anyStripe()
		}
		r.active, r.began = true, m.awake
		r.queue = m.candidates(r.stripe.sources, slices.Concat(m.config.Feed.Stripes...), m.holders(), m.lazy.parents)
	}
	limit := 1 << min((m.awake-r.began)/widenEvery, maxWidenings)
	for probes := m.count((*conn).probing); probes < limit && len(r.queue) > 0; r.queue = r.queue[1:] {
		node := r.queue[0]
		if !slices.ContainsFunc(m.conns, func(c *conn) bool { return c.role == Bulk && c.node == node }) {
			m.open(&conn{role: Bulk, node: node, stripe: r.stripe})
			probes++
		}
	}
	if len(r.queue) > 0 || m.count((*conn).probing) > 0 {
		return
	}
	// An early round does not count: a holder may have come back since.
	since := max(r.progressed, r.offered)
	if m.awake-since >= lostAfter && r.began-since >= lostAfter/2 && !slices.ContainsFunc(m.conns, m.offers) {
		m.end(Action{Kind: Lost})
		return
	}
	r.active, r.pause = false, m.awake+roundPause
	if m.awake-r.progressed < period {
		m.settleForSlow()
	}
}

// anyStripe returns one of the node's stripes, or makes one up for a node that has none.
func (m *Machine) anyStripe() *stripe {
	if len(m.stripes) > 0 {
		return m.stripes[0]
	}
	return m.newStripe(m.random.IntN(m.stripeCount), nil)
}

// judgeFind takes the first offer of a node that the search has dialled.
func (m *Machine) judgeFind(c *conn) {
	r := &m.search
	if m.config.Patient && slices.Contains(m.stripes, c.stripe) && slices.Index(c.stripe.sources, c.node) == 0 {
		c.planned = true // its own parent is back, and may offer nothing until its turn
		return
	}
	if !m.offers(c) {
		m.close(c)
		return
	}
	if at := slices.IndexFunc(m.conns, func(c *conn) bool { return c.planned && c.serving() && !c.peer }); at >= 0 && r.slow != "" {
		m.orphaned(&m.orphan, m.conns[at], r.slow)
	}
	r.offered = m.awake
	m.settleForSlow()
	m.endRound()
}

func (m *Machine) settleForSlow() {
	if r := &m.search; r.slow != "" {
		r.slow, r.slowFor, r.backoff = "", 0, min(r.backoff+1, maxBackoff)
		if m.stuck() {
			r.backoff = 0
		}
	}
}

// stuck says that nothing comes at all. Sources that only make offers must then not hold back the search for one that delivers.
// That adds at most one connection a second, until hopelessAfter.
func (m *Machine) stuck() bool { return m.awake-m.search.progressed >= starveAfter }

func (m *Machine) endRound() {
	if r := &m.search; r.active {
		r.active, r.pause = false, r.began+roundPause/4
		for _, c := range slices.Clone(m.conns) {
			if c.probing() {
				m.close(c)
			}
		}
	}
}
