package source

import (
	"slices"
	"time"
)

const (
	// A lazy link is never hedged, as that would take a second slot.
	lazyDialTimeout = 500 * time.Millisecond

	// Clones are running on a link that is lost, so other holders are asked
	// too, and asked again. Until one agrees, the bulk streams resolve faults.
	lazyHolders    = 8
	lazyRetryAfter = time.Second
)

type lazyLink struct {
	parents []string // from the feed
	queue   []string // still to ask
	conn    *conn
	granted bool // at some time
	retry   time.Duration
	orphan  orphan
	freezes int
}

// addLazy asks for a lazy link from the first of the parents that has a slot,
// unless there is a link already.
func (m *Machine) addLazy(parents []string) {
	if l := &m.lazy; len(parents) > 0 {
		l.parents = parents
		l.queue = m.candidates(parents)
		if l.conn != nil {
			l.queue = slices.DeleteFunc(l.queue, func(node string) bool { return node == l.conn.node })
		}
	}
}

// LazyParent returns the node at the other end of the lazy link, or "".
func (m *Machine) LazyParent() string {
	if c := m.lazy.conn; c != nil && c.accepted && !m.ended {
		return c.node
	}
	return ""
}

// LazyPending reports whether a first lazy link is still being asked for.
func (m *Machine) LazyPending() bool { return m.lazy.conn != nil && !m.lazy.granted && !m.ended }

func (m *Machine) advanceLazy() {
	l := &m.lazy
	if l.conn != nil {
		return
	}
	if len(l.queue) == 0 && l.granted && m.awake >= l.retry {
		holders := m.holders()
		l.queue = m.candidates(l.parents, holders[:min(len(holders), lazyHolders)])
		l.retry = m.awake + lazyRetryAfter
	}
	if len(l.queue) > 0 {
		next := max(slices.IndexFunc(l.queue, func(node string) bool { return !m.suspect(node) }), 0)
		l.conn = m.open(&conn{role: Lazy, node: l.queue[next], planned: true})
		l.queue = slices.Delete(l.queue, next, next+1)
	}
}

func (m *Machine) grantLazy(c *conn) {
	m.lazy.granted, m.lazy.queue = true, nil
	m.rescued(&m.lazy.orphan, c)
}

func (m *Machine) failLazy(c *conn, cause Cause) {
	l := &m.lazy
	l.conn = nil
	if cause == NoOwnSlot {
		l.queue = nil // no other parent would help
	}
	if !c.accepted {
		a := c.action(Refused)
		a.Cause = cause
		m.emit(a)
		return
	}
	if cause == Frozen {
		l.freezes++
	}
	l.retry = min(l.retry, c.opened+BeatEvery) // at once, but a flapping link must not spin
	l.queue = nil
	m.orphaned(&l.orphan, c, cause)
}

// lazyPatience returns how long the link may stay silent. It doubles with each
// freeze after the second, so a path that merely stutters is put up with in the end.
func (m *Machine) lazyPatience(c *conn) time.Duration {
	if c.firstAnswer == 0 {
		if !m.lazy.granted && len(m.lazy.queue) == 0 {
			return giveUpAfter // nobody else would be asked, so haste gains nothing
		}
		return lazyDialTimeout
	}
	backoff := min(max(m.lazy.freezes-1, 0), 4)
	return min(max(stallAfter<<backoff, c.firstAnswer), giveUpAfter)
}
