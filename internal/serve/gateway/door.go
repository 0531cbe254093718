package gateway

import (
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

// A door has what a flood's refusals need of the router and the pool, so that they take neither's lock.
type door struct {
	shutUntil  atomic.Int64 // route.Router.ShutUntil
	retryAfter atomic.Int64 // seconds, as last reckoned
}

func (f *Function) isShut() bool {
	until := f.door.shutUntil.Load()
	return until > 0 && time.Duration(until) > f.gateway.now()
}

// refusesAtTheDoor reports whether a request would be refused whoever sent it, and then drops its body.
func (f *Function) refusesAtTheDoor(x *Exchange, spec *manifest.Function) bool {
	if !f.isShut() || x.call != nil || spec.RateLimit > 0 || f.room.Load() != nil || f.binds(x, spec) || x.length > spec.MaxBodyBytes {
		return false
	}
	if x.h2 != nil {
		x.bodyUnread = x.bodyUnread && !x.h2.dropBodyIfWhole()
	} else if !x.request.MayContinue() {
		x.skipArrivedBody()
	}
	if x.bodyUnread {
		return false
	}
	f.count(&f.entered)
	f.latencies.record(0, spec.Deadline, false)
	return true
}

// dropBodyIfWhole is dropBody, but only if all of the request has come.
func (s *h2Stream) dropBodyIfWhole() bool {
	s.wire.mu.Lock()
	whole := s.received
	s.wire.mu.Unlock()
	return whole && s.dropBody()
}
