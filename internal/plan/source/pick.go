package source

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	// stealAfter is the least that a chunk must have been on offer, with no peer asking for
	// it, before the next stripe in line does. It allows for the peers' sources getting
	// the chunk at different times, and for their claims to be heard.
	stealAfter = 40 * time.Millisecond

	// claimLasts is how long a peer's claim is believed, beyond this node's own wait for chunks.
	claimLasts = 600 * time.Millisecond

	// A peer's chunks are taken from the sources again if all the peers, at its speed,
	// would be lagFactor times slower than one source.
	lagFactor = 4

	// A window is refilled in so many lots.
	lotsPerWindow = 8

	// A fault promotes so many runs on either side of its own.
	neighbourRuns = 1
)

// A priority is an index into chunks.byPriority.
const (
	urgent     = iota // the code, and what lies around a fault
	workingSet        // what instances are reading now
	awaited           // what children have asked for ahead
	ordinary          // everything
	priorities
)

// chunks is what a fetch knows of each chunk.
type chunks struct {
	have       Set
	missing    int
	asked      Set // of a parent that is not stalled
	claims     Set // asked of a source, at any time
	byPriority [priorities]Set

	// The peers that are neither stalled nor lagging have these, once or more and twice or more.
	nearby, common Set
	claimed        Set     // by a peer, lately
	claimLog       []claim // oldest first

	// turnLasts is long enough for one node's claim to reach the next in line, behind the chunks
	// that are queued between them.
	turnLasts time.Duration
	scratch   Set
}

type claim struct {
	Word
	by *conn
	at time.Duration
}

func newChunks(config Config) chunks {
	n := config.Chunks
	c := chunks{
		missing: n, have: NewSet(n), asked: NewSet(n), claims: NewSet(n), nearby: NewSet(n), common: NewSet(n), claimed: NewSet(n),
		byPriority: [priorities]Set{NewSet(n), NewSet(n), NewSet(n), FullSet(n)}, scratch: NewSet(n),
	}
	for i := range min(config.First, n) {
		c.byPriority[urgent].Add(i)
	}
	return c
}

// Claims returns the chunks that sources have been asked for, for the peers to be told.
// The set goes on growing, and is not to be changed.
func (m *Machine) Claims() Set { return m.claims }

// Prefer has chunks fetched before the ordinary ones.
func (m *Machine) Prefer(chunks []Word) {
	for _, w := range chunks {
		if w = w.within(m.config.Chunks); w.Bits != 0 {
			m.byPriority[workingSet][w.Index] |= w.Bits
		}
	}
}

// Awaited has a chunk that a child has asked for ahead fetched before the others of its kind.
func (m *Machine) Awaited(chunk int) {
	if m.byPriority[workingSet].Has(chunk) {
		m.byPriority[urgent].Add(chunk)
	} else {
		m.byPriority[awaited].Add(chunk)
	}
}

// Faulted has a chunk that somebody waits for, and its neighbours, fetched before all others.
func (m *Machine) Faulted(chunk int) {
	run := m.config.Run
	first := (chunk/run - neighbourRuns) * run
	for i := max(first, 0); i < min(first+(2*neighbourRuns+1)*run, m.config.Chunks); i++ {
		m.byPriority[urgent].Add(i)
	}
}

func (m *Machine) takeOffer(c *conn, offer Offer) {
	for _, w := range offer.Has {
		if w = w.within(m.config.Chunks); w.Bits == 0 {
			continue
		}
		w.Bits &^= c.has[w.Index]
		c.has[w.Index] |= w.Bits
		if !c.peer {
			for i := range w.Chunks() {
				if run := i / m.config.Run; c.offeredAt[run] == 0 {
					c.offeredAt[run] = max(m.awake, 1)
				}
			}
		} else if !c.lagging && !c.twin {
			m.common[w.Index] |= m.nearby[w.Index] & w.Bits
			m.nearby[w.Index] |= w.Bits
		}
	}
	for _, w := range offer.Claimed {
		if w = w.within(m.config.Chunks); c.peer && w.Bits != 0 {
			w.Bits &^= c.claimed[w.Index] // which bounds the log
			c.claimed[w.Index] |= w.Bits
			if w.Bits != 0 {
				m.claimed[w.Index] |= w.Bits
				m.claimLog = append(m.claimLog, claim{w, c, m.awake})
			}
		}
	}
}

// recount works out afresh what can be expected of the parents.
func (m *Machine) recount() {
	var peers, sourceRate float64
	var wait, queued time.Duration
	var keepingUp int
	for _, c := range m.conns {
		switch {
		case !c.serving():
		case c.peer:
			// A lagging peer's chunks are fetched again anyway, so no turn waits for its claims.
			if peers++; !c.lagging {
				queued, keepingUp = queued+c.latency, keepingUp+1
			}
		default:
			sourceRate, wait = max(sourceRate, c.rate), max(wait, c.patience())
		}
	}
	if sourceRate == 0 { // a source that is yet to be tried, or found, is taken to be just passable
		sourceRate = slowRate / float64(m.config.ChunkBytes)
	}
	m.turnLasts = stealAfter + 2*queued/time.Duration(max(keepingUp, 1))
	clear(m.asked)
	clear(m.nearby)
	clear(m.common)
	for _, c := range m.conns {
		if c.role != Bulk || c.stalled {
			continue
		}
		for _, a := range c.asks {
			m.asked.Add(a.chunk)
			c.overtaken = c.overtaken || m.have.Has(a.chunk) && !c.has.Has(a.chunk)
		}
		if c.lagging = c.peer && c.limit(m.awake)*peers*lagFactor < sourceRate; c.peer && !c.lagging && !c.twin {
			for i, w := range c.has {
				m.common[i] |= m.nearby[i] & w
				m.nearby[i] |= w
			}
		}
	}
	for len(m.claimLog) > 0 && m.awake-m.claimLog[0].at > claimLasts+wait {
		m.claimLog = m.claimLog[1:]
	}
	clear(m.claimed)
	for _, c := range m.claimLog {
		if c.by.serving() {
			m.claimed[c.Index] |= c.Bits &^ c.by.has[c.Index]
		}
	}
	m.excusePeers()
}

// excusePeers treats what a peer has or has asked for as claimed, for a while after it
// has stalled or begun to lag. Most such peers were only kept from their cores, and the
// sources have other chunks to send meanwhile. Urgent chunks do not wait.
func (m *Machine) excusePeers() {
	for _, c := range m.conns {
		switch {
		case !c.peer:
		case !c.stalled && !c.lagging:
			c.keptUp = m.awake
		case m.awake-c.keptUp < claimLasts:
			for i := range m.claimed {
				m.claimed[i] |= (c.has[i] | c.claimed[i]) &^ m.byPriority[urgent][i]
			}
		}
	}
}

// meetingPeers reports whether one of the first feed's peers has yet to say what it has.
// It may have begun earlier, and a source would be asked for the same chunks again.
func (m *Machine) meetingPeers() bool {
	return m.awake < claimLasts && slices.ContainsFunc(m.conns, func(c *conn) bool { return c.peer && c.opened == 0 && c.firstAnswer == 0 })
}

// peersHeard returns the time up to which the peers' claims are known. Only until then
// does the lack of a claim mean that none of them has asked.
func (m *Machine) peersHeard() time.Duration {
	heard := m.awake
	for _, c := range m.conns {
		if c.peer && !c.stalled && c.firstAnswer > 0 {
			heard = min(heard, c.heard)
		}
	}
	return heard
}

// refill asks a parent for as much as its window allows. It waits until a whole run
// and a whole lot fit, since every packet of asks wakes both ends.
func (m *Machine) refill(c *conn) {
	if c.role == Bulk && !c.accepted && !c.stalled {
		m.askAhead(c)
	}
	spare := c.spare()
	worthAsking := func() bool { return spare >= m.leastAsk(c) }
	if !c.serving() || c.leaving || !worthAsking() || spare < int(c.size)/lotsPerWindow || !c.peer && m.meetingPeers() {
		return
	}
	open := m.scratch
	var present [priorities]uint64 // not 0 if some chunk of that priority is open
	for i := range open {
		if open[i] = c.has[i] &^ m.have[i] &^ m.asked[i]; !c.peer {
			open[i] &^= m.nearby[i] | m.claimed[i]
		}
		for p := range present {
			present[p] |= open[i] & m.byPriority[p][i]
		}
	}
	for p, wanted := range m.byPriority {
		for present[p] != 0 && worthAsking() {
			chunk := m.pick(c, open, p)
			if chunk < 0 {
				break
			}
			spare -= m.askRun(c, open, chunk, spare)
		}
		spare = m.hedge(c, wanted, spare)
	}
	if m.pace.short && !c.peer {
		m.bypass(c, spare)
	}
	m.askAhead(c)
}

func (m *Machine) leastAsk(c *conn) int { return max(1, min(m.config.Run, int(c.size)/2)) }

// askRun asks for a chunk and the open ones after it in its run, up to so many. It takes
// them out of the open ones, and returns their number. One of the working set, which may
// be of lone chunks, brings along only others of that.
func (m *Machine) askRun(c *conn, open Set, chunk, most int) (count int) {
	set := m.byPriority[workingSet]
	joins := func(next int) bool { return open.Has(next) && (set.Has(next) || !set.Has(chunk)) }
	for end := min((chunk/m.config.Run+1)*m.config.Run, m.config.Chunks, chunk+most); chunk+count < end && joins(chunk+count); count++ {
		open[(chunk+count)/64] &^= 1 << ((chunk + count) % 64)
	}
	m.ask(c, chunk, count)
	return count
}

// askAhead fills what is left of a planned source's window with chunks of its stripe that
// it has not offered yet. A node takes a stripe in the same order as its source, so a source that
// is itself receiving passes each on as it comes, and no hop waits a round trip for its offer.
func (m *Machine) askAhead(c *conn) {
	spare := int(c.size) - len(c.asks)
	if c.peer || !c.planned || c.overtaken || m.config.Patient || spare < m.leastAsk(c) || m.meetingPeers() {
		return
	}
	open := m.scratch
	for i := range open {
		open[i] = c.stripe.chunks[i] &^ m.have[i] &^ m.asked[i] &^ m.nearby[i] &^ m.claimed[i]
	}
	for _, wanted := range m.byPriority {
		for spare >= m.leastAsk(c) {
			chunk := first(c.stripe.start, open, func(i int) uint64 { return wanted[i] })
			if chunk < 0 {
				break
			}
			spare -= m.askRun(c, open, chunk, spare)
		}
	}
}

// pick returns the best of the open chunks of one priority to ask for, or -1.
func (m *Machine) pick(c *conn, open Set, priority int) int {
	wanted := m.byPriority[priority]
	if c.peer {
		// Rarest first. The children of one peer begin at different places, so that
		// they can pass on to each other what a busy peer has sent only once.
		if chunk := first(c.start, open, func(i int) uint64 { return wanted[i] &^ m.common[i] }); chunk >= 0 {
			return chunk
		}
		return first(c.start, open, func(i int) uint64 { return wanted[i] })
	}
	if chunk := first(c.stripe.start, open, func(i int) uint64 { return wanted[i] & c.stripe.chunks[i] }); chunk >= 0 {
		return chunk
	}
	if priority == urgent {
		return m.steal(c, open, wanted, 0)
	}
	return m.steal(c, open, wanted, c.ownAskAt)
}

// first returns the first chunk of a set that passes a mask, from one word on and round again.
func first(start int, s Set, mask func(word int) uint64) int {
	for _, span := range [2][2]int{{start, len(s)}, {0, start}} {
		for i := span[0]; i < span[1]; i++ {
			if s[i] != 0 && s[i]&mask(i) != 0 {
				return 64*i + bits.TrailingZeros64(s[i]&mask(i))
			}
		}
	}
	return -1
}

// steal picks a chunk of another stripe. For each run the other stripes stand in a
// different order, and each waits its turn. Once several turns have come, two nodes can
// ask for one chunk before either has heard the other's claim. That is rare only if they
// look in different places, so each theft starts somewhere new. No turn begins before
// since, or every turn would have come for all the nodes that end their stripes together.
func (m *Machine) steal(c *conn, open, wanted Set, since time.Duration) int {
	n, best, bestTurn := m.stripeCount, -1, math.MaxInt
	start, heard := m.random.IntN(len(open)), m.peersHeard()
	for step, last := 0, -1; step < len(open) && bestTurn > 1 && heard-since >= m.turnLasts; step++ {
		i := (start + step) % len(open)
		for chunk := range (Word{i, open[i] & wanted[i]}).Chunks() {
			run, turn := chunk/m.config.Run, 1
			if run == last {
				continue
			}
			last = run
			if len(m.peers) > 0 && n > 1 {
				turn += ((c.stripe.index-run%n+n)%n + run/n) % (n - 1)
			}
			if turn < bestTurn && heard-max(c.offeredAt[run], since) >= time.Duration(turn)*m.turnLasts {
				best, bestTurn = chunk, turn
			}
		}
	}
	return best
}

// hedge asks a parent for what is overdue from the others.
func (m *Machine) hedge(c *conn, wanted Set, spare int) (left int) {
	least := c.patience()
	for _, other := range m.conns {
		patience := least
		if !c.peer && !m.pace.ending || other.node == c.node { // a second copy from a source is dear, and from the same node no sooner
			patience += claimLasts
		}
		for _, a := range other.asks {
			if other == c || spare <= 0 || m.awake-a.at < patience {
				break
			}
			i := a.chunk
			if a.ahead && !c.peer && m.awake-c.offeredAt[i/m.config.Run] < patience {
				continue // until lately no source may have had it
			}
			if wanted.Has(i) && c.has.Has(i) && !m.have.Has(i) && (c.peer || !m.nearby.Has(i)) && !m.askedSince(i, m.awake-patience) && !c.holds(i) {
				m.ask(c, i, 1)
				spare--
			}
		}
	}
	return spare
}

func (m *Machine) askedSince(chunk int, since time.Duration) bool {
	for _, c := range m.conns {
		for i := len(c.asks) - 1; i >= 0 && c.asks[i].at > since; i-- {
			if c.asks[i].chunk == chunk {
				return true
			}
		}
	}
	return false
}

func (m *Machine) ask(c *conn, chunk, count int) {
	for i := chunk; i < chunk+count; i++ {
		c.add(m.awake, i, !c.has.Has(i))
		if m.asked.Add(i); !c.peer {
			if m.claims.Add(i); c.stripe.chunks.Has(i) {
				c.ownAskAt = m.awake
			}
		}
	}
	a := c.action(Ask)
	a.Chunk, a.Count = chunk, count
	m.emit(a)
}

// offers reports whether a parent has a chunk that is missing here and at the peers.
func (m *Machine) offers(c *conn) bool {
	return c.serving() && first(0, c.has, func(i int) uint64 {
		if c.peer {
			return ^m.have[i]
		}
		return ^m.have[i] &^ m.nearby[i]
	}) >= 0
}
