package source

import (
	"slices"
	"time"
)

// A fetch that takes in less than its node could is held back by its parents. It then turns to further sources, and
// takes from its sources what a peer is slow to pass on. journal/decisions/spares.md has the evidence.
const (
	shortOf       = 0.85                   // of what the node could take in
	settleAfter   = 300 * time.Millisecond // until then the connections are gathering speed
	paceSmoothing = 150 * time.Millisecond

	// A chunk that has been at one peer alone for one or two times staleAfter is not about to come from there.
	staleAfter = 100 * time.Millisecond

	// So much of the image is asked of a second source as soon as it is overdue.
	lastShare = 0.03

	maxSpares  = 3
	spareEvery = 200 * time.Millisecond
	worthADial = 500 * time.Millisecond // of the fetch must be left
	// A long path takes up to rampLasts to fill. A quick copy would end meanwhile, and then wait for a spare's path to fill too.
	rampLasts  = 800 * time.Millisecond
	leastShare = 0.05 // of the intake, below which a spare makes way for another

	// leastPeerConns are shared out among the peers, since one connection carries less than a link.
	leastPeerConns = 3
)

// A pace is how a fetch is doing, beside what the node could take in.
type pace struct {
	bytes      int     // in this tick
	rate, best float64 // bytes a second, smoothed
	short      bool
	ending     bool // it is short, and only the last chunks are missing

	stale, ageing Set // were at a peer at the last look but one, and at the last
	lookedAt      time.Duration

	spareAt time.Duration // when the next may be dialled
	next    int           // into the spares
}

// keepPace runs once a tick, which lasted so long. A speed test goes only as fast as its
// peers, so the fetch's own best rate counts if that is more.
func (m *Machine) keepPace(tick time.Duration) {
	p, intake := &m.pace, m.config.Feed.Intake
	if tick == 0 {
		return
	}
	p.rate += tick.Seconds() / paceSmoothing.Seconds() * (float64(p.bytes)/tick.Seconds() - p.rate)
	p.bytes, p.best = 0, max(p.best, p.rate)
	p.short = intake > 0 && m.awake >= settleAfter && p.rate < shortOf*max(intake, p.best)
	p.ending = p.short && float64(m.missing) < lastShare*float64(m.config.Chunks)
	if m.awake >= p.lookedAt+staleAfter {
		p.stale, p.ageing, p.lookedAt = p.ageing, p.stale, m.awake
		copy(p.ageing, m.nearby)
	}
	for _, c := range slices.Clone(m.conns) {
		if c.lately *= 1 - tick.Seconds()/period.Seconds(); c.extra && c.leaving {
			m.leave(c)
		}
	}
	left := float64(m.missing * m.config.ChunkBytes)
	mayEndSoon := m.awake < rampLasts && left < intake*rampLasts.Seconds()
	if p.short && m.awake >= p.spareAt && left > p.rate*worthADial.Seconds() && !mayEndSoon {
		p.spareAt = m.awake + spareEvery
		m.trySpare()
	}
}

// trySpare adds a source, in place of the spare that gives least if there are enough.
func (m *Machine) trySpare() {
	var worst *conn
	kept := 0
	for _, c := range m.conns {
		if c.extra && !c.leaving {
			if kept++; m.awake > c.opened+period+10*c.roundTrip && (worst == nil || c.lately < worst.lately) {
				worst = c
			}
		}
	}
	if kept >= maxSpares && (worst == nil || worst.lately > leastShare*m.pace.rate) {
		return
	}
	for range m.spares {
		node := m.spares[m.pace.next%len(m.spares)]
		if m.pace.next++; m.usable(node) && !slices.ContainsFunc(m.conns, func(c *conn) bool { return c.role == Bulk && c.node == node }) {
			m.open(&conn{role: Bulk, node: node, extra: true, stripe: m.anyStripe()})
			if kept >= maxSpares {
				m.leave(worst)
			}
			return
		}
	}
}

// bypass asks a source that has nothing new for what one peer alone has long had. Each
// ask starts somewhere new, since the other peers may be doing the same.
func (m *Machine) bypass(c *conn, spare int) {
	open := m.scratch
	for i := range open {
		open[i] = c.has[i] & m.pace.stale[i] &^ (m.have[i] | m.asked[i] | m.claimed[i] | m.common[i])
	}
	for spare >= m.leastAsk(c) {
		chunk := first(m.random.IntN(len(open)), open, func(i int) uint64 { return open[i] })
		if chunk < 0 {
			return
		}
		spare -= m.askRun(c, open, chunk, spare)
	}
}

// ConnsToPeer is how many connections a node with this feed has to each of its peers.
func (f Feed) ConnsToPeer() int {
	if f.Intake == 0 || len(f.Peers) == 0 {
		return 1
	}
	return (leastPeerConns + len(f.Peers) - 1) / len(f.Peers)
}
