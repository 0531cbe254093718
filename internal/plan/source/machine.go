package source

import (
	"slices"
	"time"
)

// TickEvery is how often the caller must call Tick.
const TickEvery = 10 * time.Millisecond

// BeatEvery is the longest that a live parent stays silent.
const BeatEvery = 40 * time.Millisecond

const (
	// A parent is frozen after this much silence, or after as long as it took
	// to answer at first if that is longer. It doubles with each freeze, so a
	// path that merely stutters is put up with in the end.
	minSilence = 200 * time.Millisecond
	maxSilence = 2 * time.Second

	// A first answer takes three round trips, 180 ms on a long path. After
	// hedgeAfter the next source is tried too, and the first to accept wins.
	hedgeAfter  = 250 * time.Millisecond
	dialTimeout = 2 * time.Second

	suspectFor = time.Second // a node that failed is passed over for this long
	maxStrikes = 3           // bad chunks, after which a node is never asked again
)

// A Config describes one fetch.
type Config struct {
	Self    string
	Feed    Feed
	Chunks  int             // in the snapshot
	Holders func() []string // everyone worth asking once the feed runs out, best first; may be nil

	// Patient is for parents that forward nothing until they have everything:
	// a live parent is kept however little it sends.
	Patient bool
}

// A Machine steers one node's fetch of one snapshot. Tell it what happens on
// its connections, call Tick every TickEvery, and after each call carry out
// its Actions in order. Times count from any fixed moment.
type Machine struct {
	config Config

	// now is the caller's clock. Timeouts run on awake, which stands still
	// while ticks are overdue: a node that was paused or starved of CPU heard
	// nothing through its own fault, and must not blame its parents.
	now, awake, lastTick time.Duration
	late                 lateness

	stripes []*stripe
	lazy    lazyLink
	search  search
	conns   []*conn // the open ones, oldest first
	lastID  ConnID

	suspectUntil map[string]time.Duration
	fellSilent   map[string]time.Duration // when a node was last given up for frozen or dead
	stutters     map[string]stutter
	strikes      map[string]int
	bestRate     float64 // chunks a second that any stripe has kept up

	actions []Action
	ended   bool
}

type conn struct {
	id       ConnID
	role     Role
	node     string
	stripe   *stripe // for a bulk stream
	accepted bool

	opened, heard time.Duration // awake time
	heardAt       time.Duration // the caller's time
	firstAnswer   time.Duration // how long it took; 0 until then
}

// New starts a fetch. Its first Actions open the connections.
func New(config Config, now time.Duration) *Machine {
	m := &Machine{
		config: config, now: now, lastTick: now,
		suspectUntil: map[string]time.Duration{}, fellSilent: map[string]time.Duration{}, strikes: map[string]int{},
		stutters: map[string]stutter{},
	}
	n := min(max(len(config.Feed.Stripes), 1), MaxStripes)
	for i := range n {
		s := &stripe{index: i, missing: (config.Chunks + n - 1 - i) / n}
		if i < len(config.Feed.Stripes) {
			s.sources = config.Feed.Stripes[i]
		}
		m.stripes = append(m.stripes, s)
	}
	m.AddLazy(now, config.Feed.Lazy)
	return m
}

// Stripes returns the number of stripes.
func (m *Machine) Stripes() int { return len(m.stripes) }

// Actions returns what is to be done, and forgets it.
func (m *Machine) Actions() []Action {
	actions := m.actions
	m.actions = nil
	return actions
}

// Parents returns each stripe's parent: the present one, the last one of a
// finished stripe, or the one being dialled. It is "" during a search.
func (m *Machine) Parents() []string {
	parents := make([]string, len(m.stripes))
	for i, s := range m.stripes {
		switch {
		case s.stream != nil || s.missing == 0:
			parents[i] = s.parent
		case len(s.dials) > 0:
			parents[i] = s.dials[0].node
		}
	}
	return parents
}

// Missing says how many of a stripe's chunks the node still lacks, wherever
// the others came from.
func (m *Machine) Missing(now time.Duration, stripe, chunks int) {
	m.setClock(now)
	if s := m.stripes[stripe]; chunks < s.missing {
		s.missing, s.progressed = chunks, m.awake
	}
}

// Accepted says that the parent agreed to a bulk stream or a lazy link.
func (m *Machine) Accepted(now time.Duration, id ConnID) {
	if c := m.hear(now, id); c != nil && !c.accepted && c.role != Probe {
		c.accepted = true
		switch {
		case c.role == Lazy:
			m.grantLazy(c)
		case c == c.stripe.home:
			m.goHome(c.stripe)
		default:
			m.adopt(c)
		}
		m.advance()
	}
}

// Heard reports a sign of life, and what came since the last report. It may be
// called once a tick instead of for each frame.
func (m *Machine) Heard(now time.Duration, id ConnID, news News) {
	if c := m.hear(now, id); c != nil && c.role == Bulk && c.accepted {
		c.stripe.pace.note(news)
		if news.Chunks > 0 {
			c.stripe.fed, c.stripe.emptyHanded = m.awake, false
		}
	}
}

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
	m.noteLateness()
	m.lastTick = m.now
	for _, c := range slices.Clone(m.conns) {
		if m.awake-c.heard > m.patienceWith(c)+m.leeway(c) {
			m.close(c)
			m.fail(c, Frozen)
		}
	}
	for _, s := range m.stripes {
		m.judgePace(s)
	}
	m.advance()
}

// patienceWith returns how long a connection may stay silent.
func (m *Machine) patienceWith(c *conn) time.Duration {
	switch {
	case c.role == Probe:
		return probeTimeout
	case c.firstAnswer == 0 && c.role == Lazy:
		return lazyDialTimeout
	case c.firstAnswer == 0:
		return dialTimeout
	}
	freezes := m.lazy.freezes
	if c.role == Bulk {
		freezes = c.stripe.freezes
	}
	// The first two are free: losing two parents is bad luck, not a bad path.
	backoff := min(max(freezes-1, 0), 4)
	return min(max(minSilence<<backoff, c.firstAnswer), maxSilence)
}

func (m *Machine) fail(c *conn, cause Cause) {
	if s := c.stripe; s != nil && c == s.home {
		s.home, s.calledHome = nil, m.awake
		return
	}
	if cause == Frozen || cause == Crashed && c.accepted { // a parent hangs up on a child that stalls
		m.fellSilent[c.node] = m.awake
	}
	if cause == BadChunk {
		m.strikes[c.node]++
	}
	if cause != NoSlot && cause != NoOwnSlot {
		m.suspectUntil[c.node] = m.awake + suspectFor
	}
	switch c.role {
	case Bulk:
		m.failBulk(c, cause)
	case Lazy:
		m.failLazy(c, cause)
	}
}

// advance does whatever the state now calls for.
func (m *Machine) advance() {
	if m.ended {
		return
	}
	for _, s := range m.stripes {
		m.advanceStripe(s)
		m.callHome(s)
	}
	if !slices.ContainsFunc(m.stripes, func(s *stripe) bool { return s.missing > 0 }) {
		m.end(Action{Kind: Done})
		return
	}
	m.advanceLazy()
	m.advanceSearch()
}

func (m *Machine) end(verdict Action) {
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
		if c.role == Bulk && c.accepted {
			m.noteGap(c.node, m.awake-c.heard)
		}
		c.heard, c.heardAt = m.awake, m.now
		if c.firstAnswer == 0 {
			c.firstAnswer = max(m.awake-c.opened, 1)
		}
	}
	return c
}

func (m *Machine) open(role Role, node string, s *stripe) *conn {
	m.lastID++
	c := &conn{id: m.lastID, role: role, node: node, stripe: s, opened: m.awake, heard: m.awake, heardAt: m.now}
	m.conns = append(m.conns, c)
	m.emit(c.action(Open))
	return c
}

func (m *Machine) close(c *conn) {
	m.forget(c)
	m.emit(c.action(Close))
}

func (m *Machine) forget(c *conn) { m.conns = without(m.conns, c) }

func (m *Machine) find(id ConnID) *conn {
	if i := slices.IndexFunc(m.conns, func(c *conn) bool { return c.id == id }); i >= 0 {
		return m.conns[i]
	}
	return nil
}

func (m *Machine) emit(a Action) { m.actions = append(m.actions, a) }

func (m *Machine) suspect(node string) bool { return m.awake < m.suspectUntil[node] }

// askable reports whether a node may be asked at all.
func (m *Machine) askable(node string) bool {
	return node != "" && node != m.config.Self && m.strikes[node] < maxStrikes
}

// candidates joins lists of names, in order, without repeats.
func (m *Machine) candidates(lists ...[]string) []string {
	var names []string
	seen := map[string]bool{}
	for _, node := range slices.Concat(lists...) {
		if !seen[node] && m.askable(node) {
			seen[node] = true
			names = append(names, node)
		}
	}
	return names
}

func (m *Machine) holders() []string {
	if m.config.Holders == nil {
		return nil
	}
	return m.config.Holders()
}

func (c *conn) action(kind Kind) Action {
	a := Action{Kind: kind, Conn: c.id, Role: c.role, Node: c.node}
	if c.stripe != nil {
		a.Stripe = c.stripe.index
	}
	return a
}

func without(conns []*conn, c *conn) []*conn {
	return slices.DeleteFunc(conns, func(other *conn) bool { return other == c })
}
