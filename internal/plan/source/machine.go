package source

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"
)

// TickEvery is how often the caller must call Tick.
const TickEvery = 10 * time.Millisecond

// BeatEvery is the longest that a live parent stays silent.
const BeatEvery = 40 * time.Millisecond

// OfferEvery is how often a parent tells a child of the chunks that it has gained.
const OfferEvery = 15 * time.Millisecond

// A Config describes one fetch.
type Config struct {
	Self       string
	Feed       Feed
	Chunks     int             // in the snapshot
	ChunkBytes int             // of each
	Run        int             // neighbouring chunks that are asked for together; the same on every node
	First      int             // chunks at the start that nothing can run without
	Holders    func() []string // everyone worth asking once the feed runs out, best first; may be nil

	// Patient is for parents that forward nothing until they have everything:
	// a live parent is kept however little it sends.
	Patient bool
}

// A Machine steers one node's fetch of one snapshot. Tell it what happens on
// its connections, call Tick every TickEvery, and after each call carry out
// its Actions in order. Times count from any fixed moment.
type Machine struct {
	config Config
	random *rand.Rand // seeded by the node's name

	// now is the caller's clock. Timeouts run on awake, which stands still
	// while ticks are overdue: a node that was paused or starved of CPU heard
	// nothing through its own fault, and must not blame its parents.
	now, awake              time.Duration
	lastTick, lastTickAwake time.Duration

	chunks
	stripeCount int
	stripes     []*stripe // those that this node brings in
	peers       []string
	spares      []string
	pace        pace
	lazy        lazyLink
	search      search
	orphan      orphan
	conns       []*conn // the open ones, oldest first
	lastID      ConnID

	suspectUntil map[string]time.Duration
	strikes      map[string]int

	account     account
	actions     []Action
	ended       bool
	lastParents []string
}

// New starts a fetch. Its first Actions open the connections.
func New(config Config, now time.Duration) *Machine {
	seed := crc32.ChecksumIEEE([]byte(config.Self))
	m := &Machine{
		config: config, random: rand.New(rand.NewPCG(uint64(seed), 0)),
		now: now, lastTick: now, chunks: newChunks(config),
		suspectUntil: map[string]time.Duration{}, strikes: map[string]int{}, account: account{began: now, from: map[string]int{}},
	}
	m.pace = pace{stale: NewSet(config.Chunks), ageing: NewSet(config.Chunks), next: int(seed >> 8)}
	m.Follow(now, config.Feed)
	return m
}

// Follow takes newer advice. A feed that names no parent can only add a lazy link.
func (m *Machine) Follow(now time.Duration, feed Feed) {
	if m.setClock(now); m.ended {
		return
	}
	if m.stripeCount == 0 || len(feed.Parents()) > 0 && !feed.SameParents(m.config.Feed) {
		m.regroup(feed)
	}
	m.addLazy(feed.Lazy)
	m.advance()
}

// Actions returns what is to be done, and forgets it.
func (m *Machine) Actions() []Action {
	actions := m.actions
	m.actions = nil
	return actions
}

// Have says which chunks the node has, wherever they came from. See Set.AddBitmap.
func (m *Machine) Have(now time.Duration, bitmap []byte) {
	m.setClock(now)
	m.have.AddBitmap(bitmap)
	if missing := m.config.Chunks - m.have.Count(); missing < m.missing {
		m.missing, m.search.progressed = missing, m.awake
	}
}

// Accepted says that the parent agreed to a bulk stream or a lazy link, and what it has.
func (m *Machine) Accepted(now time.Duration, id ConnID, offer Offer) {
	c := m.hear(now, id)
	if c == nil || c.accepted {
		return
	}
	if c.accepted = true; c.role == Lazy {
		m.grantLazy(c)
		return
	}
	c.fit(c.firstAnswer/3, m.config.ChunkBytes)
	if m.takeOffer(c, offer); !c.planned && !c.extra {
		m.judgeFind(c)
		m.advance()
	}
	m.refill(c)
}

// Offered passes on a parent's news.
func (m *Machine) Offered(now time.Duration, id ConnID, offer Offer) {
	if c := m.hear(now, id); c != nil && c.serving() {
		m.takeOffer(c, offer)
		m.refill(c)
	}
}

// Received says that a chunk has come on a connection, in so many bytes, and has been verified and kept.
func (m *Machine) Received(now time.Duration, id ConnID, chunk, bytes int) {
	c := m.hear(now, id)
	m.pace.bytes += bytes
	if !m.have.Has(chunk) {
		m.have.Add(chunk)
		m.missing--
		m.search.received++
		m.search.progressed = m.awake
	}
	if c != nil && c.serving() {
		c.deliver(m.awake, chunk)
		c.has.Add(chunk)
		m.account.from[c.node]++
		c.lately += float64(bytes) / period.Seconds()
		c.delivered, c.proved = c.delivered+1, true
		if m.replaces(c) {
			m.rescued(&m.orphan, c)
		}
		m.refill(c)
	}
	if m.missing == 0 {
		m.advance()
	}
}

// replaces reports whether a parent that delivers makes up for the one that was lost.
// Chunks that were already on their way from a lost node do not.
func (m *Machine) replaces(c *conn) bool {
	o := m.orphan
	return o.is && (c.node != o.of.node || o.cause == Frozen || c.opened > o.of.heard)
}

// Heard reports a sign of life. Once a tick is often enough.
func (m *Machine) Heard(now time.Duration, id ConnID) { m.hear(now, id) }

// Failed says that a connection ended or was refused. It needs no Close.
func (m *Machine) Failed(now time.Duration, id ConnID, cause Cause) {
	m.setClock(now)
	if c := m.find(id); c != nil {
		m.forget(c)
		m.fail(c, cause)
		m.advance()
	}
}

// Tick lets time pass.
func (m *Machine) Tick(now time.Duration) {
	m.setClock(now)
	tick := m.awake - m.lastTickAwake
	m.lastTick, m.lastTickAwake = m.now, m.awake
	if m.ended {
		return
	}
	for _, c := range slices.Clone(m.conns) {
		m.checkSilence(c)
	}
	m.charge(tick)
	m.keepPace(tick)
	m.judgeRate(tick)
	m.advance()
	m.recount()
	for _, c := range m.conns {
		m.refill(c)
	}
}

func (m *Machine) fail(c *conn, cause Cause) {
	if cause == BadChunk {
		m.strikes[c.node]++
	}
	if cause != NoSlot && cause != NoOwnSlot {
		m.suspectUntil[c.node] = m.awake + suspectFor
	}
	switch {
	case c.role == Lazy:
		m.failLazy(c, cause)
	case c.extra: // nothing depended on it
	case c.accepted && !c.stalled, !c.accepted && c.planned && !c.peer && !m.fedBesides(c.stripe):
		m.orphaned(&m.orphan, c, cause)
	}
}

func (m *Machine) fedBesides(s *stripe) bool {
	return slices.ContainsFunc(m.conns, func(c *conn) bool { return c.stripe == s && c.serving() })
}

// advance opens and closes whatever connections the state now calls for.
func (m *Machine) advance() {
	switch {
	case m.ended:
	case m.missing == 0:
		m.end(Action{Kind: Done})
	default:
		unfed := m.connect()
		m.advanceLazy()
		m.advanceSearch(unfed)
	}
}

func (m *Machine) end(verdict Action) {
	m.lastParents = m.Parents()
	for len(m.conns) > 0 {
		m.close(m.conns[0])
	}
	m.ended = true
	m.emit(verdict)
}

func (m *Machine) setClock(now time.Duration) {
	overdue := m.lastTick + 3*TickEvery
	m.awake += max(min(now, overdue)-m.now, 0)
	m.now = max(m.now, now)
}

func (m *Machine) hear(now time.Duration, id ConnID) *conn {
	m.setClock(now)
	c := m.find(id)
	if c != nil {
		if c.heard, c.heardAt = m.awake, m.now; c.stalled {
			c.stalled = false
			m.recount()
		}
		if c.firstAnswer == 0 {
			c.firstAnswer = max(m.awake-c.opened, 1)
		}
	}
	return c
}

func (m *Machine) open(c *conn) *conn {
	m.lastID++
	m.account.dials++
	c.id, c.opened, c.heard, c.heardAt = m.lastID, m.awake, m.awake, m.now
	m.conns = append(m.conns, c)
	m.emit(c.action(Open))
	if c.role == Bulk {
		if c.has = NewSet(m.config.Chunks); c.peer {
			c.claimed, c.start = NewSet(m.config.Chunks), m.random.IntN(max(len(c.has), 1))
		} else {
			c.offeredAt = make([]time.Duration, m.runs())
		}
		c.queue = queueFor(len(m.peers))
		c.fit(0, m.config.ChunkBytes)
		m.askAhead(c) // behind the hello, which saves a round trip
	}
	return c
}

func (m *Machine) close(c *conn) {
	m.forget(c)
	m.emit(c.action(Close))
}

func (m *Machine) forget(c *conn) {
	c.closed = true
	m.conns = slices.DeleteFunc(m.conns, func(other *conn) bool { return other == c })
}

func (m *Machine) find(id ConnID) *conn {
	if i := slices.IndexFunc(m.conns, func(c *conn) bool { return c.id == id }); i >= 0 {
		return m.conns[i]
	}
	return nil
}

func (m *Machine) emit(a Action) { m.actions = append(m.actions, a) }
