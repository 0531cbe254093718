package egress

import (
	"net"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/sys/rawio"
)

// parseTime is for the gateway to find a call in bytes that it has read. They may hold none, as HTTP/2's acknowledgements do not.
const parseTime = 100 * time.Millisecond

// serveCalls gives the gateway the server's own connection to a function, so that nothing is relayed. It returns once that is closed.
func (s *Session) serveCalls(c *connection, g *gate, first syn) {
	c.said.Accepted()
	g.admit(first)
	inside := c.awaitInside()
	if inside == nil {
		return // the server has given up
	}
	closed := make(chan struct{})
	socket := &callSocket{Conn: rawio.Wrap(inside), of: c, tap: s.config.Tap, closed: sync.OnceFunc(func() { close(closed) })}
	if c.caller.Offer(s.ctx, socket, c.callee) == nil {
		<-closed
	}
}

// A callSocket keeps a connection up to date with what the gateway reads and writes.
type callSocket struct {
	*rawio.Conn
	of     *connection
	tap    Tap
	closed func()
}

func (s *callSocket) Read(into []byte) (int, error) {
	n, err := s.Conn.Read(into)
	if c := s.of; n > 0 {
		c.note(func() { c.taken, c.asked, c.askedAt = c.taken+uint64(n), true, time.Now() })
		c.said.Sent(into[:n])
		if s.tap.Copy != nil {
			s.tap.Copy(c.target, into[:n])
		}
	}
	return n, err
}

func (s *callSocket) Write(data []byte) (int, error) {
	s.of.note(func() { s.of.asked, s.of.delivering = false, true })
	defer s.of.note(func() { s.of.delivering = false })
	s.of.said.Received(data)
	return s.Conn.Write(data)
}

func (s *callSocket) Close() error {
	defer s.closed()
	return s.Conn.Close()
}

// callsBusy is busy for a connection to a function, with mu held. It need not wait for silence, as the gateway knows when a call is over.
func (c *connection) callsBusy(inside *net.TCPConn) bool {
	return c.caller.Calling() || c.delivering || c.asked && time.Since(c.askedAt) < parseTime || infoOf(inside).Bytes_received > c.taken
}
