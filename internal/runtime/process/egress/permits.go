package egress

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/runtime/outbound"
)

const (
	// permitWait outlasts the return of another node's idle permit, and not a clone's wait for rest.
	permitWait = 2 * time.Second
	// permitKept is how long an instance that has got a permit at last has, to be given a request and to connect.
	permitKept = time.Second
)

// A claim is an instance's part in one host's connection_limits. The session's mu guards it.
type claim struct {
	held, waiting int
	since         time.Time   // it has held none, and wanted one; zero otherwise
	kept          chan func() // offers the permit that standInLine has got
	inLine        bool
}

func (c *claim) change(held, waiting int) {
	c.held, c.waiting = c.held+held, c.waiting+waiting
	if c.held > 0 || c.waiting == 0 {
		c.since = time.Time{}
	} else if c.since.IsZero() {
		c.since = time.Now()
	}
}

func (s *Session) changeClaim(target string, held, waiting int) *claim {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claims == nil {
		s.claims = map[string]*claim{}
	}
	c := s.claims[target]
	if c == nil {
		c = &claim{kept: make(chan func())}
		s.claims[target] = c
	}
	if c.change(held, waiting); c.held+c.waiting == 0 && !c.inLine {
		delete(s.claims, target)
	}
	return c
}

func (s *Session) awaitPermit(target string) (func(), error) {
	limit := outbound.LimitOf(s.config.Limits, target)
	if limit == 0 || s.relay.Permits == nil {
		return func() {}, nil
	}
	c := s.changeClaim(target, 0, 1)
	defer s.changeClaim(target, 0, -1)
	var release func()
	select {
	case release = <-c.kept:
	default:
		ctx, cancel := context.WithTimeout(s.ctx, permitWait)
		defer cancel()
		s.unpermitted.Add(1)
		var err error
		if release, err = s.relay.Permits.Acquire(ctx, target, limit); err != nil {
			s.standInLine(c, target, limit)
			return nil, err
		}
		s.unpermitted.Add(-1)
	}
	s.changeClaim(target, 1, 0)
	return func() {
		release()
		s.changeClaim(target, -1, 0)
	}, nil
}

// standInLine goes on waiting for an instance that has no connection. That gets no requests meanwhile, and so would never ask again.
func (s *Session) standInLine(c *claim, target string, limit int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.held > 0 || c.inLine {
		return
	}
	c.inLine = true
	c.change(0, 1)
	go func() {
		release, err := s.relay.Permits.Acquire(s.ctx, target, limit)
		s.changeClaim(target, 0, -1)
		if err == nil {
			select {
			case c.kept <- release:
			case <-time.After(permitKept):
				release()
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		c.inLine = false
	}()
}

// AwaitsPermit is the longest that the instance has waited for a host to which it has no connection, or 0.
func (s *Session) AwaitsPermit() (waited time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.claims {
		if !c.since.IsZero() {
			waited = max(waited, time.Since(c.since))
		}
	}
	return waited
}

// LackedPermit reports whether a connection has gone without a permit so far. The session may be nil.
func (s *Session) LackedPermit() bool { return s != nil && s.unpermitted.Load() > 0 }
