// Package h2c sends requests to one server in HTTP/2 in the clear, as a proxy must.
//
// Unlike package http's client it sends nothing twice, and goes on with a request's body whatever the answer is.
// A connection carries one request at a time, since servers bound memory and flow by the connection, and one
// client's request would use up another's share. See journal/decisions/two-halves-of-an-exchange.md.
package h2c

import (
	"io"
	"slices"
	"sync"
	"time"
)

// mostParting bounds the connections that stay open for a body to be read. Beyond it the oldest is not waited for.
const mostParting = 1024

// A Socket is a connection to the server.
type Socket interface {
	io.ReadWriteCloser
	CloseWrite() error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// A Pool holds the connections to one server. The zero value keeps none.
type Pool struct {
	MostIdle int

	mu              sync.Mutex // guards the rest
	open            map[*conn]bool
	idle            []*conn // they take turns, so that a server's workers share the requests
	parting         []*conn // the oldest is first
	closed, retired bool
}

// Reuse begins a stream on an idle connection. It returns nil if there is none.
func (p *Pool) Reuse() *Stream {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		c := p.idle[0]
		p.idle = p.idle[1:]
		if s := c.newStream(); s != nil {
			return s
		}
		p.retire(c)
	}
	return nil
}

// Open takes over a new connection, and begins a stream on it.
func (p *Pool) Open(socket Socket) *Stream {
	c := newConn(p, socket)
	s := c.newStream() // before a write can fail, after which it would take none
	c.writePreface()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == nil {
		p.open = map[*conn]bool{}
	}
	p.open[c] = true
	go func() {
		c.read()
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.open, c)
		p.parting = slices.DeleteFunc(p.parting, func(other *conn) bool { return other == c })
	}()
	return s
}

// put takes back a connection whose stream is over.
func (p *Pool) put(c *conn, reusable bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.closed || p.MostIdle == 0:
		c.socket.Close()
	case !reusable || p.retired:
		p.retire(c)
	case len(p.idle) < p.MostIdle:
		p.idle = append(p.idle, c)
	default:
		p.retire(p.idle[0])
		p.idle = append(p.idle[1:], c)
	}
}

// retire ends a connection, with mu held. A handler may still be reading a body that has been sent and answered, which nothing
// on the wire shows, and Node.js drops that with the connection. So such a one stays open for a while.
// It gets no GOAWAY, after which Node.js would not notice its close.
func (p *Pool) retire(c *conn) {
	switch readBy := c.bodiesReadBy(); {
	case !p.open[c] || slices.Contains(p.parting, c):
	case time.Until(readBy) < partingTime:
		c.hangUp()
	default:
		if len(p.parting) == mostParting {
			p.parting[0].hangUp()
			p.parting = p.parting[1:]
		}
		p.parting = append(p.parting, c)
		_ = c.socket.SetReadDeadline(readBy) // fails only if it is closed
	}
}

// Retire is for a server that is about to stop. It fails the open streams, and from now on no connection is kept.
func (p *Pool) Retire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		p.retire(c)
	}
	for c := range p.open {
		c.interrupt()
	}
	p.idle, p.retired = nil, true
}

// Close returns once every connection is closed, which a snapshot relies on. Later ones are not kept.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.open {
		c.socket.Close()
	}
	p.idle, p.closed = nil, true
}
