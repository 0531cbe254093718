// Package connlimit bounds the connections that a whole fleet has open to a host.
// A node opens one only under a permit from the catalog. It takes permits as
// connections wait for them, and returns those that it has not needed for a moment.
package connlimit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// linger spares etcd a write for each short connection.
	linger = 500 * time.Millisecond
	// retryPeriod is the mean time between looks for a permit while none is free.
	retryPeriod = 200 * time.Millisecond
	// thoroughEvery is how many such looks go by between two that read who holds what,
	// and so find the permits of nodes that have been removed.
	thoroughEvery = 10
	etcdTimeout   = 5 * time.Second
	// closeTimeout outlasts the connections of instances that have just ended.
	closeTimeout = 5 * time.Second
)

// ErrFull is wrapped by the error for a connection that found every permit taken.
var ErrFull = errors.New("the fleet has as many connections open to it as connection_limits allows")

// A Limiter is one node's. It is safe for concurrent use.
type Limiter struct {
	ctx     context.Context
	cancel  context.CancelFunc
	catalog *catalog.Catalog
	// inherited is closed once the connections of the node's earlier process count as in use.
	inherited chan struct{}

	mu    sync.Mutex // guards hosts and their fields
	hosts map[string]*host
}

// A host exists for as long as the node may hold or want one of its permits.
type host struct {
	view   *catalog.View // that lowest was found in
	lowest int

	name    string
	limit   int
	usable  int             // permits within limit that the catalog surely has down to this node
	inUse   int             // above usable only after limit was lowered, or a restart
	waiting []chan struct{} // first come first served; closed to grant
	wake    chan struct{}

	peak       int // of inUse, lately
	peakAt     time.Time
	answeredAt time.Time // when etcd last did
}

// New returns a limiter that works until ctx ends, or Close.
func New(ctx context.Context, c *catalog.Catalog) *Limiter {
	ctx, cancel := context.WithCancel(ctx)
	l := &Limiter{ctx: ctx, cancel: cancel, catalog: c, inherited: make(chan struct{}), hosts: map[string]*host{}}
	go l.inherit()
	return l
}

// Close returns the node's permits as their connections close, for a few seconds. Those
// that are left stay taken until the node starts again, or is removed.
func (l *Limiter) Close() {
	defer l.cancel()
	ctx, cancel := context.WithTimeout(l.ctx, closeTimeout)
	defer cancel()
	for l.holdsAny() && poll.Sleep(ctx, retryPeriod/10) {
	}
}

func (l *Limiter) holdsAny() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.hosts) > 0
}

// host needs the lock.
func (l *Limiter) host(name string) *host {
	if l.hosts[name] == nil {
		l.hosts[name] = &host{name: name, wake: make(chan struct{}, 1)}
		go l.tend(l.hosts[name])
	}
	return l.hosts[name]
}

// lowestLimit goes through the functions once for each view. It needs the lock.
func (h *host) lowestLimit(view *catalog.View) int {
	if h.view != view {
		h.view, h.lowest = view, math.MaxInt
		for _, fn := range view.Functions {
			if limit := limitOf(fn, h.name); limit > 0 {
				h.lowest = min(h.lowest, limit)
			}
		}
	}
	return h.lowest
}

// setLimit returns the limit that holds from now on, which is the catalog's if that is lower. It needs the lock.
func (h *host) setLimit(limit int, view *catalog.View) int {
	if limit = min(limit, h.lowestLimit(view)); limit < h.limit {
		h.usable = 0 // the fleet may have too many now
	}
	h.limit = limit
	return limit
}

// Acquire waits for a permit until ctx ends. Call release once the connection is closed.
// A lower limit that any function in the catalog has for the host takes the place of the caller's.
func (l *Limiter) Acquire(ctx context.Context, name string, limit int) (release func(), err error) {
	granted, began := make(chan struct{}), time.Now()
	l.mu.Lock()
	h := l.host(name)
	limit = h.setLimit(limit, l.catalog.View())
	h.waiting = append(h.waiting, granted)
	if h.grant(); len(h.waiting) > 0 {
		poll.Nudge(h.wake)
	}
	l.mu.Unlock()

	select {
	case <-granted:
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !poll.Closed(granted) {
		h.waiting = slices.DeleteFunc(h.waiting, func(other chan struct{}) bool { return other == granted })
		if h.answeredAt.Before(began) {
			return nil, errors.New("connection_limits needs etcd to allow this node one more connection, and etcd does not answer")
		}
		return nil, fmt.Errorf("%w, %d; a node that does not answer keeps its part until `forktree node remove`", ErrFull, limit)
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		h.need() // notes the peak
		h.inUse--
		h.grant()
	}, nil
}

// limitOf returns the lowest limit for a host among a function's revisions in use, or 0.
func limitOf(fn catalog.Function, host string) int {
	limit := outbound.LimitOf(fn.Spec.ConnectionLimits, host)
	for _, p := range fn.Previous {
		if p.Generation == fn.Canary.Revision && p.Kept != nil {
			if other := outbound.LimitOf(p.Kept.Spec.ConnectionLimits, host); limit == 0 || other > 0 && other < limit {
				limit = other
			}
		}
	}
	return limit
}

func (h *host) grant() {
	for ; len(h.waiting) > 0 && h.inUse < h.usable; h.waiting = h.waiting[1:] {
		close(h.waiting[0])
		h.inUse++
	}
}

// need is how many permits the node should have.
func (h *host) need() int {
	if h.inUse >= h.peak || time.Since(h.peakAt) > linger {
		h.peak, h.peakAt = h.inUse, time.Now()
	}
	return max(h.inUse+len(h.waiting), h.peak)
}

// unknown stands for the number of permits held, before the catalog has said or after an error.
const unknown = -1

// tend keeps the node's permits for a host in step with its needs, until it has neither.
func (l *Limiter) tend(h *host) {
	<-l.inherited
	for held, refusals := unknown, 0; l.ctx.Err() == nil; {
		l.mu.Lock()
		need, limit := h.need(), h.setLimit(h.limit, l.catalog.View())
		short := need > h.usable
		if need == 0 && held == 0 {
			delete(l.hosts, h.name)
			l.mu.Unlock()
			return
		}
		l.mu.Unlock()

		if short && refusals%thoroughEvery != 0 && l.isFull(h, limit) {
			refusals++
		} else if before := held; short || held != need {
			if held = l.set(h, limit); held != unknown && held != before {
				refusals = 0
				continue // there may be more to do than one transaction holds
			}
			refusals++
		}
		wake := h.wake
		if short {
			wake = nil // or each new connection would ask again
		}
		select {
		case <-wake:
		case <-time.After(retryPeriod/2 + rand.N(retryPeriod)):
		}
	}
}

func (l *Limiter) isFull(h *host, limit int) bool {
	ctx, cancel := context.WithTimeout(l.ctx, etcdTimeout)
	defer cancel()
	taken, err := l.catalog.PermitsTaken(ctx, h.name)
	if err != nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	h.answeredAt = time.Now()
	return taken >= limit
}

// set returns how many permits the node then holds.
func (l *Limiter) set(h *host, limit int) (held int) {
	ctx, cancel := context.WithTimeout(l.ctx, etcdTimeout)
	defer cancel()
	valid, excess, err := l.catalog.SetPermits(ctx, h.name, limit, func() (want, inUse int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		want = h.need()
		h.usable = min(h.usable, want)
		return want, h.inUse
	})
	if err != nil {
		return unknown
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if h.answeredAt = time.Now(); h.limit >= limit {
		h.usable = valid
		h.grant()
	}
	return valid + excess
}
