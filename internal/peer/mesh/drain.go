package mesh

import (
	"context"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

// Drain turns peers' further calls away unserved, and waits until those that it has
// taken are answered and the peers have read the answers. This node may still call.
func (m *Mesh) Drain(ctx context.Context) {
	m.draining.Store(true)
	await := func(busy func(*conn) bool) {
		for slices.ContainsFunc(m.allConns(nil), busy) && poll.Sleep(ctx, time.Millisecond) {
		}
	}
	await(func(c *conn) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, s := range c.senders {
			if s.answered { // its client may have left, sure that the function gets it all
				return true
			}
		}
		return !c.closed && (len(c.serving) > 0 || c.outbox.short.bytes+c.outbox.long.bytes > 0)
	})
	// Closing a socket with unread bytes resets it, and drops what it has not sent.
	// A peer that answers a ping has read all that went before; one that does not is hung up on.
	sent := map[*conn]time.Duration{}
	for _, c := range m.allConns(nil) {
		sent[c] = c.age()
	}
	await(func(c *conn) bool {
		at, old := sent[c]
		if !old || time.Duration(c.echoed.Load()) >= at {
			return false
		}
		c.ping()
		return true
	})
}
