package source

import (
	"slices"
	"time"
)

// A stripe that is taken from another site crosses the site's link once more, and
// the last fallbacks anywhere are holders that are busy with requests. So a parent
// in the child's own site gets the benefit of the doubt, and a child that has
// left any of its sources for its silence goes back if it speaks again.
const (
	// A node whose own ticks are late is short of CPU, and in a spike so are its
	// neighbours. It allows them leewayFactor times its worst delay, and
	// remembers that delay for lateFor.
	leewayFactor = 16
	lateFor      = 2 * time.Second

	// nearFactor lengthens the wait before a near parent that is itself waiting
	// is left for being slow. The node at the site's door should move instead.
	nearFactor = 4

	// maxReturns keeps a parent that accepts and then fails from holding a stripe for good.
	maxReturns = 3
)

// lateness is the worst recent delay of a tick, beyond what the clock allows for.
type lateness struct{ worst, until time.Duration }

func (m *Machine) noteLateness() {
	if by := max(m.now-m.lastTick-3*TickEvery, 0); by >= m.late.worst || m.awake >= m.late.until {
		m.late = lateness{by, m.awake + lateFor}
	}
}

// near reports whether a node is one of the stripe's sources in this site, in a
// feed that could also lead out of it.
func (m *Machine) near(s *stripe, node string) bool {
	far := m.config.Feed.Far
	return len(far) > 0 && slices.Contains(s.sources, node) && !slices.Contains(far, node)
}

// leeway is the extra time that a connection gets. It is 0 on a node that is on
// time, and whose parents are. Clones wait for a lazy link, so that gets none.
func (m *Machine) leeway(c *conn) time.Duration {
	if c.role != Bulk {
		return 0
	}
	// A stripe that has gone back has had its limit doubled for that stall, so
	// the same stall must not lengthen it again.
	var counted string
	if c.stripe.returns > 0 {
		counted = c.node
	}
	return max(m.ownLeeway(c), m.stuttering(counted))
}

func (m *Machine) ownLeeway(c *conn) time.Duration {
	if !m.near(c.stripe, c.node) {
		return 0
	}
	return min(leewayFactor*m.late.worst, maxSilence)
}

// prefers reports whether a stripe would rather have one of its sources than
// another node: a near source first, and otherwise the earlier in the feed.
func (m *Machine) prefers(s *stripe, source, other string) bool {
	if near := m.near(s, source); near != m.near(s, other) {
		return near
	}
	rank := slices.Index(s.sources, other)
	return rank < 0 || slices.Index(s.sources, source) < rank
}

// callHome dials a source that has just fallen silent, if the stripe is turning
// to a worse one. A node that was only stalled answers when it runs again.
// There is one call: after a longer freeze the node is too far behind to wait for.
func (m *Machine) callHome(s *stripe) {
	if s.missing == 0 || s.home != nil || s.returns == maxReturns {
		return
	}
	for _, node := range s.sources {
		at := m.fellSilent[node]
		if at <= s.calledHome || m.awake-at >= dialTimeout || !m.askable(node) || node == s.pace.outrun {
			continue
		}
		worse := func(c *conn) bool { return c != nil && m.prefers(s, node, c.node) }
		if worse(s.stream) || s.stream == nil && slices.ContainsFunc(s.dials, worse) {
			s.home, s.calledHome = m.open(Bulk, node, s), m.awake
			return
		}
	}
}

func (m *Machine) hangUpHome(s *stripe) {
	if s.home != nil {
		m.close(s.home)
		s.home = nil
	}
}

// goHome makes the call that was answered the stripe's stream.
func (m *Machine) goHome(s *stripe) {
	c := s.home
	m.closeDials(s)
	if s.stream != nil {
		m.close(s.stream)
	}
	s.stream, s.home, s.pace.trial = nil, nil, trial{}
	s.tried = slices.Index(s.sources, c.node) + 1
	s.returns++
	s.freezes++ // a false alarm, so the next silence must be longer
	m.noteGap(c.node, minSilence+m.awake-m.fellSilent[c.node])
	delete(m.suspectUntil, c.node)
	m.adopt(c)
}
