package reads

import (
	"bytes"
	"sync"

	"golang.org/x/net/http2"
)

// farewellBytes is more than it takes to say goodbye in any protocol, even under TLS. A host that hangs up after that cuts nothing.
const farewellBytes = 96

// A Conversation follows one of a server's connections. It is safe for concurrent use, and a nil one notes nothing.
type Conversation struct {
	record *Record
	to     string

	mu       sync.Mutex // guards the rest
	protocol protocol   // nil until either end has spoken
	accepted bool
	leaving  bool
	ended    bool
}

// A protocol finds the outcomes of calls in a connection's bytes.
type protocol interface {
	sent(data []byte)
	received(data []byte)
	// end is given the outcome of a call that is still open.
	end(open Outcome)
}

// Follow begins a conversation as the server begins to connect.
func (r *Record) Follow(to string) *Conversation {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		return nil
	}
	c := &Conversation{record: r, to: to}
	r.open[c] = struct{}{}
	return c
}

// Accepted says that the host has been reached.
func (c *Conversation) Accepted() {
	c.unlessEnded(func() {
		c.accepted = true
		c.record.edit(c.to, func(*host) {}) // it is on record though a pool only opens it
	})
}

// Sent takes the server's bytes, before the host has them.
func (c *Conversation) Sent(data []byte) {
	c.unlessEnded(func() {
		if c.protocol == nil {
			c.protocol = c.protocolOf(data)
		}
		c.protocol.sent(data)
	})
}

// Received takes the host's bytes, before the server has them.
func (c *Conversation) Received(data []byte) { c.unlessEnded(func() { c.receive(data) }) }

func (c *Conversation) receive(data []byte) {
	switch {
	case c.protocol != nil:
	case greetsAsMySQL(data):
		c.protocol = newMySQL(c)
	case greetsInHTTP2(data):
		c.protocol = newHTTP2(c)
	default:
		c.protocol = &opaque{of: c}
	}
	c.protocol.received(data)
}

// HangUp says that the host has ended the connection.
func (c *Conversation) HangUp() { c.end(Cut) }

// Leaving says that the server will send no more. A host that hangs up after that only follows suit.
func (c *Conversation) Leaving() { c.unlessEnded(func() { c.leaving = true }) }

// End says that the server or the node has.
func (c *Conversation) End() { c.end(Unanswered) }

func (c *Conversation) end(open Outcome) {
	c.unlessEnded(func() {
		if c.ended = true; c.leaving {
			open = Unanswered
		}
		if !c.accepted {
			c.note(Unreached)
		} else if c.protocol != nil {
			c.protocol.end(open)
		} else if open == Cut { // as a balancer with nothing behind it does
			c.note(Unanswered)
		}
		c.record.mu.Lock()
		defer c.record.mu.Unlock()
		delete(c.record.open, c)
	})
}

func (c *Conversation) unlessEnded(f func()) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended {
		f()
	}
}

func (c *Conversation) note(outcome Outcome) { c.record.Note(c.to, outcome) }

// protocolOf goes by a server's first bytes.
func (c *Conversation) protocolOf(first []byte) protocol {
	switch {
	case requestLine.Match(first):
		return newHTTP(c)
	case bytes.HasPrefix(first, []byte(http2.ClientPreface)):
		return newHTTP2(c)
	case bytes.HasPrefix(first, []byte{tlsHandshake, 3}):
		return newTLS(c)
	case string(first) == postgresTLSRequest:
		return &postgresOffer{of: c}
	case len(first) > 8 && bytes.HasPrefix(first, []byte{0, 0}) && bytes.HasPrefix(first[4:], []byte{0, 3}):
		return &Postgres{Note: c.note}
	}
	return &opaque{of: c, redis: bytes.HasPrefix(first, []byte("*"))}
}
