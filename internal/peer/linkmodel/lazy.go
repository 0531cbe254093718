package linkmodel

import (
	"context"
	"sync"
)

type lazyKey struct{}

// MarkLazy returns a context whose dials the model counts as lazy links, so
// that a checker need not take a node's word for its slots. It changes nothing
// else, and nothing at all on a real network.
//
// A refused attempt is a connection too, so a marked connection counts at each
// end only from when the parent has sent more than a handshake and a refusal,
// until that end closes it.
func MarkLazy(ctx context.Context) context.Context {
	return context.WithValue(ctx, lazyKey{}, true)
}

func isLazy(ctx context.Context) bool { return ctx.Value(lazyKey{}) != nil }

// grantedAfterBytes is well above a mutual TLS handshake and below most chunks.
const grantedAfterBytes = 8 << 10

// lazyLink counts one end of a marked connection. A nil one counts nothing.
type lazyLink struct {
	node *nodeState

	mu         sync.Mutex // guards the fields below
	fromParent int
	closed     bool
}

func (l *lazyLink) carried(n int) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || l.fromParent >= grantedAfterBytes {
		return
	}
	if l.fromParent += n; l.fromParent < grantedAfterBytes {
		return
	}
	open := l.node.lazyLinks.Add(1)
	for {
		peak := l.node.peakLazyLinks.Load()
		if open <= peak || l.node.peakLazyLinks.CompareAndSwap(peak, open) {
			return
		}
	}
}

func (l *lazyLink) close() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed && l.fromParent >= grantedAfterBytes {
		l.node.lazyLinks.Add(-1)
	}
	l.closed = true
}
