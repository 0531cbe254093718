package egress

import (
	"maps"
	"slices"
	"time"
)

// watchPeriod is the time between two looks at a session's connections. One goroutine takes them all, so that a
// call that waits costs no wake-up of its own. It counts looks and not time, so that a freeze of the node uses up only one.
const watchPeriod = 250 * time.Millisecond

// A watch is what that goroutine keeps about a connection.
type watch struct {
	*connection
	abandonment abandonment
	copier      timeoutCopier
}

// watch has a connection looked at until stop is called.
func (s *Session) watch(c *connection) (stop func()) {
	w := &watch{connection: c, copier: newTimeoutCopier()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.watched == nil {
		s.watched = map[*watch]struct{}{}
		go s.watchAll()
	}
	s.watched[w] = struct{}{}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watched, w)
	}
}

// watchAll returns once it finds no connection.
func (s *Session) watchAll() {
	for range time.Tick(watchPeriod) {
		s.mu.Lock()
		watched := slices.Collect(maps.Keys(s.watched))
		if len(watched) == 0 {
			s.watched = nil
			s.mu.Unlock()
			return
		}
		s.mu.Unlock()
		for _, w := range watched {
			host := infoOf(w.outside.Load())
			s.closeIfAbandoned(w.connection, &w.abandonment, host)
			w.copier.look(s.config.Network, w.connection, host)
		}
	}
}
