package mesh

import "context"

// An interim message may come ahead of a call's reply, or be lost. It travels as a kindAlive
// with the call's number and more than a duration's bytes, which a node from before it ignores.

const (
	leastInterim, mostInterim = 9, 16 << 10
	// None is added to a control lane that holds interimBacklog.
	interimBacklog = 256 << 10
)

type (
	hearerKey struct{}
	servedKey struct{}
)

// WithInterims returns the context for a call whose interim messages go to hear, until the call ends. That must not wait, or use the mesh.
func WithInterims(ctx context.Context, hear func(payload []byte)) context.Context {
	return context.WithValue(ctx, hearerKey{}, hear)
}

// A served is the context of a peer's call.
type served struct {
	context.Context
	conn *conn
	id   uint64
}

func (s *served) Value(key any) any {
	if key == (servedKey{}) {
		return s
	}
	return s.Context.Value(key)
}

// SendInterim is for the call that is being served with that context. It never waits, and keeps payload.
func SendInterim(ctx context.Context, payload []byte) {
	s, ok := ctx.Value(servedKey{}).(*served)
	if !ok || len(payload) < leastInterim || len(payload) > mostInterim {
		return
	}
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.outbox.control.bytes < interimBacklog {
		if _, flush := c.queue(newMessage(kindAlive, s.id, payload)); flush {
			go c.flushAll()
		}
	}
}

func (c *conn) hearInterim(f frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.calls[f.id]; call != nil && call.hear != nil {
		c.contain(func() { call.hear(f.payload) })
	}
}
