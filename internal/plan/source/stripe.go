package source

import "time"

// maxDials bounds the sources that one stripe dials at once.
const maxDials = 3

// A stripe is one share of the chunks, with a parent of its own.
type stripe struct {
	index   int
	sources []string // from the feed
	tried   int      // how many of them
	missing int

	stream *conn   // the accepted one, if any
	dials  []*conn // not yet accepted
	parent string  // of the latest stream

	home       *conn // a call to a source that fell silent, not yet accepted
	calledHome time.Duration
	returns    int

	orphan orphan
	// leaving is why the dials are to replace a stream that still works.
	leaving Cause
	freezes int
	pace    pace

	fed        time.Duration // when the stream began or last brought a chunk
	progressed time.Duration // when missing last fell
	offered    time.Duration // when a holder was last known, or taken, to have some of what is missing
	// emptyHanded says that the parent has told a probe, since its last chunk, that
	// it has nothing more. Until then it may be only slow.
	emptyHanded bool
}

// An orphan remembers the loss of a parent until there is a new one.
type orphan struct {
	is    bool
	since time.Duration // the caller's time of the old parent's last sign of life
}

func (m *Machine) orphaned(o *orphan, c *conn, cause Cause) {
	if !o.is {
		*o = orphan{is: true, since: c.heardAt}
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

func (m *Machine) advanceStripe(s *stripe) {
	if s.missing == 0 {
		m.closeDials(s)
		m.hangUpHome(s)
		if s.stream != nil {
			m.close(s.stream)
			s.stream = nil
		}
		return
	}
	if s.stream != nil || !m.mayDial(s) {
		return
	}
	// The feed's sources were all attached before this node, so it is safe to
	// wait on one that has nothing yet.
	for s.tried < len(s.sources) {
		node := s.sources[s.tried]
		s.tried++
		if m.askable(node) && !m.suspect(node) {
			m.dial(s, node)
			return
		}
	}
}

// mayDial reports whether the stripe's dials, if any, all seem to hang.
func (m *Machine) mayDial(s *stripe) bool {
	for _, c := range s.dials {
		wait := hedgeAfter + m.leeway(c)
		if m.suspect(c.node) { // another connection has found it wanting
			wait /= 2
		}
		if m.awake-c.heard < wait {
			return false
		}
	}
	return len(s.dials) < maxDials
}

func (m *Machine) dial(s *stripe, node string) { s.dials = append(s.dials, m.open(Bulk, node, s)) }

func (m *Machine) closeDials(s *stripe) {
	for _, c := range s.dials {
		m.close(c)
	}
	s.dials = nil
}

// adopt makes an accepted connection the stripe's stream. A stream that still
// works is closed only now, so that leaving it costs no time.
func (m *Machine) adopt(c *conn) {
	s := c.stripe
	s.dials = without(s.dials, c)
	for _, slow := range s.dials {
		if slow.id < c.id && slow.firstAnswer == 0 { // overtaken, so other stripes need not wait for it
			m.suspectUntil[slow.node], m.fellSilent[slow.node] = m.awake+suspectFor, m.awake
			m.orphaned(&s.orphan, slow, Frozen)
		}
	}
	m.closeDials(s)
	if s.home != nil && !m.prefers(s, s.home.node, c.node) {
		m.hangUpHome(s)
	}
	if old := s.stream; old != nil {
		m.close(old)
		m.orphaned(&s.orphan, old, s.leaving)
	}
	m.rescued(&s.orphan, c)
	s.stream, s.parent, s.fed, s.emptyHanded = c, c.node, m.awake, false
	s.pace.restart(m.awake)
}

func (m *Machine) failBulk(c *conn, cause Cause) {
	s := c.stripe
	if cause == Frozen {
		s.freezes++
	}
	if c == s.stream {
		if s.stream = nil; !s.emptyHanded {
			s.offered = max(s.offered, c.heard)
		}
	} else {
		s.dials = without(s.dials, c)
	}
	s.pace.trial = trial{}
	if s.stream == nil && s.missing > 0 {
		m.orphaned(&s.orphan, c, cause)
	}
}
