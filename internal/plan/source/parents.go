package source

import (
	"slices"
	"time"
)

const (
	// A parent that is silent for stallAfter, or for as long as it took to answer at
	// first, is stalled: its work goes to others, but it gets more if it speaks again.
	stallAfter = 200 * time.Millisecond
	// A first answer takes three round trips, 180 ms on a long path.
	dialStallsAfter = 250 * time.Millisecond
	giveUpAfter     = 2 * time.Second

	suspectFor = time.Second // a node that failed is passed over for this long
	maxStrikes = 3           // bad chunks, after which a node is never asked again
)

// A conn is a connection to a parent.
type conn struct {
	id       ConnID
	role     Role
	node     string
	planned  bool    // the feed names it; the search found the others
	peer     bool    // otherwise a bulk stream is from a source
	stripe   *stripe // the one that a source is asked for first
	extra    bool    // one of the feed's spares
	twin     bool    // a further connection to a peer
	accepted bool
	leaving  bool // it is asked for no more
	closed   bool

	opened, heard time.Duration // awake time
	heardAt       time.Duration // the caller's time
	firstAnswer   time.Duration // how long it took; 0 until then

	// The rest is for bulk streams.
	window
	has, claimed     Set
	offeredAt        []time.Duration // by run: when this source first had some of it; 0 until then
	ownAskAt         time.Duration   // when a source was last asked for a chunk of its stripe
	start            int             // the word at which picking from a peer begins
	keptUp           time.Duration   // when a peer was last neither stalled nor lagging
	stalled, lagging bool
	overtaken        bool    // a chunk that it was asked for ahead came sooner from elsewhere
	proved           bool    // it has delivered since it last stalled
	lately           float64 // bytes a second, smoothed
	delivered        int     // chunks in the present period of the search
}

// serving reports whether a bulk stream can be asked for chunks.
func (c *conn) serving() bool { return c.role == Bulk && c.accepted && !c.stalled && !c.closed }

// spare is how many more of the chunks that it has offered a parent may be asked for.
func (c *conn) spare() int {
	spare := int(c.size)
	for _, a := range c.asks {
		if c.has.Has(a.chunk) {
			spare--
		}
	}
	return spare
}

func (c *conn) action(kind Kind) Action {
	return Action{Kind: kind, Conn: c.id, Role: c.role, Node: c.node, Peer: c.peer, Planned: c.planned}
}

// A stripe is a share of the chunks that this node brings in for its peers.
type stripe struct {
	index   int
	start   int // the word at which it begins
	sources []string
	chunks  Set
}

func (m *Machine) runs() int { return (m.config.Chunks + m.config.Run - 1) / m.config.Run }

func (m *Machine) newStripe(index int, sources []string) *stripe {
	s := &stripe{index: index, sources: m.candidates(sources), chunks: NewSet(m.config.Chunks)}
	if starts := m.config.Feed.Starts; len(starts) > 0 {
		s.start = len(s.chunks) * int(uint8(starts[index%len(starts)])) / 256
	}
	for run := index; run < m.runs(); run += m.stripeCount {
		for i := run * m.config.Run; i < min((run+1)*m.config.Run, m.config.Chunks); i++ {
			s.chunks.Add(i)
		}
	}
	return s
}

// regroup takes the peers and stripes of a feed. A connection that is still planned is
// kept. Any other source is treated as a find of the search, so it goes on helping, by
// stealing, for as long as it does better than the planned ones.
func (m *Machine) regroup(feed Feed) {
	stripes := feed.Stripes[:min(len(feed.Stripes), MaxStripes)]
	m.config.Feed, m.stripeCount, m.stripes = feed, max(len(stripes), 1), nil
	m.peers = m.candidates(feed.Peers[:min(len(feed.Peers), MaxPeers)])
	m.spares = m.candidates(feed.Spares[:min(len(feed.Spares), MaxPeers)])
	m.endRound()
	for _, c := range slices.Clone(m.conns) {
		c.queue = queueFor(len(m.peers))
		if c.peer && !slices.Contains(m.peers, c.node) {
			m.close(c)
		}
	}
	spare := slices.DeleteFunc(slices.Clone(m.conns), func(c *conn) bool { return c.role != Bulk || c.peer || c.extra })
	for i, sources := range stripes {
		if len(sources) == 0 {
			continue
		}
		s := m.newStripe(i, sources)
		m.stripes = append(m.stripes, s)
		for _, node := range s.sources {
			if at := slices.IndexFunc(spare, func(c *conn) bool { return c.node == node }); at >= 0 {
				spare[at].stripe, spare[at].planned = s, true
				spare = slices.Delete(spare, at, at+1)
				break
			}
		}
	}
	for _, c := range spare {
		if c.planned, c.leaving = false, false; !c.accepted || slices.Contains(m.peers, c.node) {
			m.close(c)
		} else {
			c.stripe = &stripe{index: c.stripe.index % m.stripeCount, chunks: NewSet(m.config.Chunks)}
		}
	}
}

// Parents returns the sources that the node is drawing on or dialling, once for each
// connection, or failing that one of its peers. They stay as they are once the fetch has ended.
func (m *Machine) Parents() []string {
	if m.ended {
		return m.lastParents
	}
	var sources, peers []string
	for _, c := range m.conns {
		switch {
		case c.role != Bulk || c.stalled || !c.planned && !c.accepted:
		case c.peer:
			peers = append(peers, c.node)
		default:
			sources = append(sources, c.node)
		}
	}
	if len(sources) > 0 {
		return sources
	}
	return peers[:min(len(peers), 1)]
}

// checkSilence stalls, or gives up, a connection that has been quiet for too long.
func (m *Machine) checkSilence(c *conn) {
	silence, limit := m.awake-c.heard, giveUpAfter
	if c.role == Lazy {
		limit = m.lazyPatience(c)
	} else if !c.planned && !c.accepted {
		limit = searchDialTimeout
	}
	switch {
	case silence > limit:
		m.close(c)
		m.fail(c, Frozen)
	case c.role == Lazy || c.stalled:
	case c.firstAnswer == 0 && silence > dialStallsAfter, c.firstAnswer > 0 && silence > max(stallAfter, c.firstAnswer):
		c.stalled, c.proved = true, false
		if c.accepted && !c.extra {
			m.orphaned(&m.orphan, c, Frozen)
		}
	}
}

// connect keeps a connection to every peer, and for each stripe to the first of its
// sources that works. It reports whether some stripe has none left.
func (m *Machine) connect() (unfed *stripe) {
	for _, node := range m.peers {
		for n := m.count(func(c *conn) bool { return c.peer && c.node == node }); n < m.config.Feed.ConnsToPeer() && m.usable(node); n++ {
			twin := slices.ContainsFunc(m.conns, func(c *conn) bool { return c.peer && c.node == node && !c.twin })
			m.open(&conn{role: Bulk, node: node, planned: true, peer: true, twin: twin})
		}
	}
	for _, s := range m.stripes {
		if !m.connectStripe(s) {
			unfed = s
		}
	}
	return unfed
}

// connectStripe goes back to an earlier source as soon as that delivers again, since
// the later ones are further away or have other work.
func (m *Machine) connectStripe(s *stripe) (fed bool) {
	proved := false
	for _, node := range s.sources {
		at := slices.IndexFunc(m.conns, func(c *conn) bool { return c.planned && c.stripe == s && c.node == node })
		switch {
		case at >= 0 && proved:
			m.leave(m.conns[at])
		case at >= 0:
			m.conns[at].leaving = false
			fed, proved = fed || !m.conns[at].stalled, m.conns[at].proved
		case !fed && m.usable(node):
			m.open(&conn{role: Bulk, node: node, planned: true, stripe: s})
			fed = true
		}
	}
	return fed
}

// leave hangs up on a source once it has sent what it was asked for. Much of that is
// on its way already, and would have to cross again.
func (m *Machine) leave(c *conn) {
	c.leaving = true
	if !c.serving() || !slices.ContainsFunc(c.asks, func(a ask) bool { return !m.have.Has(a.chunk) }) {
		m.close(c)
	}
}

// An orphan remembers the loss of a parent until another delivers.
type orphan struct {
	is    bool
	of    *conn
	cause Cause
	since time.Duration // the caller's time of the old parent's last sign of life
}

func (m *Machine) orphaned(o *orphan, c *conn, cause Cause) {
	if !o.is {
		*o = orphan{is: true, of: c, cause: cause, since: c.heardAt}
		a := c.action(Orphaned)
		a.Cause = cause
		m.emit(a)
	}
}

func (m *Machine) rescued(o *orphan, c *conn) {
	if o.is {
		o.is = false
		a := c.action(Rescued)
		a.Took = m.now - o.since
		m.emit(a)
	}
}

func (m *Machine) suspect(node string) bool { return m.awake < m.suspectUntil[node] }

// askable reports whether a node may be asked at all.
func (m *Machine) askable(node string) bool {
	return node != "" && node != m.config.Self && m.strikes[node] < maxStrikes
}

func (m *Machine) usable(node string) bool { return m.askable(node) && !m.suspect(node) }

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
