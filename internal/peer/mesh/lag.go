package mesh

import (
	"context"
	"encoding/binary"
	"time"
)

// A message's lag is how much longer than at best it took to begin to arrive: what it waited in the outbox, in the
// network, and for the reader. The two nodes' clocks need not agree on the time, and may drift or stand still.
//
//   - A call's number is the age of its sender's connection, marked with stampedBit. A pong bears that age too.
//   - Ahead of the reply to such a call goes a kindAlive that says how long the peer has had it.
//
// A node from before these takes the number for any other, and ignores the rest. No lag is known of its messages.

const (
	stampedBit = 1 << 62
	// noticedLag is the least that is reported. Less is the noise of a busy machine.
	noticedLag = 10 * time.Millisecond
)

type lagKey struct{}

// LagOf returns the lag of the call that is being served with that context.
func LagOf(ctx context.Context) time.Duration {
	lag, _ := ctx.Value(lagKey{}).(time.Duration)
	return lag
}

// Lag returns that of the last call that the node has answered, there and back.
func (m *Mesh) Lag(node string) time.Duration {
	if c := m.conn(node); c != nil {
		return time.Duration(c.lag.Load())
	}
	return 0
}

// A peerClock turns the ages that the peer tells into this end's. It belongs to the reader.
type peerClock struct {
	known  bool
	offset time.Duration // from the peer's age to this end's, when a message with no lag arrives
}

// lagOf takes a message that the peer sent at its own age, and that arrived at this end's.
func (p *peerClock) lagOf(sent, arrived time.Duration) time.Duration {
	if !p.known || arrived-sent < p.offset {
		p.known, p.offset = true, arrived-sent
	}
	return arrived - sent - p.offset
}

// check takes a ping that left at this end's age and was answered at the peer's. With no lag the answer would have come a
// round trip later. If the offset says sooner, the peer's clock has fallen behind, which would pass for a lag for ever.
func (p *peerClock) check(pinged, answered, roundTrip time.Duration) {
	p.offset = max(p.offset, pinged+roundTrip-answered)
}

func noticed(lag time.Duration) time.Duration {
	if lag < noticedLag {
		return 0
	}
	return lag
}

// nextCallID needs mu.
func (c *conn) nextCallID() uint64 {
	c.lastID = max(c.lastID+1, stampedBit|uint64(c.age()))
	return c.lastID
}

// sentAt returns the age of the sender's connection when it made a call.
func sentAt(callID uint64) (age time.Duration, stamped bool) {
	return time.Duration(callID &^ stampedBit), callID&stampedBit != 0
}

// contextFor returns the context in which to serve a call. Only the reader may call it.
func (c *conn) contextFor(call frame) context.Context {
	sent, stamped := sentAt(call.id)
	if !stamped {
		return context.Background()
	}
	lag := noticed(c.clock.lagOf(sent, call.arrived))
	if lag == 0 {
		return context.Background()
	}
	c.ping() // to check the clock
	return context.WithValue(context.Background(), lagKey{}, lag)
}

// tellHeld goes ahead of a call's reply, with mu held. The caller must see to a flush if told to.
func (c *conn) tellHeld(call frame) (flush bool) {
	if _, stamped := sentAt(call.id); stamped {
		_, flush = c.queue(newMessage(kindAlive, call.id, encodeDuration(c.age()-call.arrived)))
	}
	return flush
}

func (c *conn) hearHeld(f frame) {
	if held, ok := parseDuration(f.payload); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		if call := c.calls[f.id]; call != nil {
			call.held, call.heldKnown = held, true
		}
	}
}

func (c *conn) noteLag(call *call, answer frame) {
	sent, _ := sentAt(call.id)
	if roundTrip := time.Duration(c.roundTrip.Load()); call.heldKnown && roundTrip > 0 {
		c.lag.Store(int64(noticed(answer.arrived - sent - call.held - roundTrip)))
	}
}

func encodeDuration(d time.Duration) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(d)) }

func parseDuration(b []byte) (_ time.Duration, ok bool) {
	if len(b) != 8 {
		return 0, false
	}
	return time.Duration(binary.LittleEndian.Uint64(b)), true
}
