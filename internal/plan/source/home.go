package source

import (
	"slices"
	"time"
)

// A stripe that is taken from another site crosses the site's link once more.
// So a parent in the child's own site gets the benefit of the doubt, and a
// child that has left one for its silence goes back if it speaks again.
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

// leeway is the extra time that a connection gets. It is 0 on a node that is on time.
func (m *Machine) leeway(c *conn) time.Duration {
	if c.role != Bulk || !m.near(c.stripe, c.node) {
		return 0
	}
	return min(leewayFactor*m.late.worst, maxSilence)
}

// callHome dials a near source that has just fallen silent, if the stripe is
// turning elsewhere. A node that was only stalled answers when it runs again.
// There is one call: after a longer freeze the node is too far behind to wait for.
func (m *Machine) callHome(s *stripe) {
	away := func(c *conn) bool { return c != nil && !m.near(s, c.node) }
	leaving := away(s.stream) || s.stream == nil && slices.ContainsFunc(s.dials, away)
	if s.missing == 0 || s.home != nil || s.returns == maxReturns || !leaving {
		return
	}
	for _, node := range s.sources {
		if at := m.fellSilent[node]; at > s.calledHome && m.awake-at < dialTimeout && m.near(s, node) && m.askable(node) {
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
	delete(m.suspectUntil, c.node)
	m.adopt(c)
}
