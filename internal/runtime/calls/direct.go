package calls

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

// An instance that has no sockets of its own hands each call to the gateway in memory.

// ServeDirect has serve answer those calls, each on a connection of its own, which it must close. Call it once.
func (l *Listener) ServeDirect(serve func(hungUp context.Context, conn *Conn)) {
	l.serve = serve
	close(l.open)
}

// Send gives the gateway a whole request in HTTP/1.1, and returns the answer's bytes as they come.
// Unless all of those are read, the caller must hang up.
func (c *Caller) Send(ctx context.Context, callee string, request []byte) (answer io.Reader, hangUp func(), err error) {
	l := c.gateway
	if l == nil {
		return nil, nil, errNoGateway
	}
	select {
	case <-l.open:
	case <-l.closed:
		return nil, nil, errNoGateway
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	near, far := net.Pipe()
	hungUp, cancel := context.WithCancel(context.Background())
	conn := &Conn{&memorySocket{far, bytes.NewReader(request)}, c, callee}
	l.crew.Go(func() { l.serve(hungUp, conn) })
	return near, func() {
		cancel()
		near.Close()
	}, nil
}

// A memorySocket has one request, all of which has arrived.
type memorySocket struct {
	net.Conn
	request *bytes.Reader
}

var errNoDescriptor = errors.New("the call is in memory")

func (s *memorySocket) Read(p []byte) (int, error) {
	if s.request.Len() > 0 {
		return s.request.Read(p)
	}
	return s.Conn.Read(p) // which waits for a deadline or a close
}

// Close stops the deadlines' timers, which a pipe would leave running.
func (s *memorySocket) Close() error {
	_ = s.SetDeadline(time.Time{}) // it fails only after a hang-up
	return s.Conn.Close()
}

func (s *memorySocket) Await() error                          { return nil }
func (s *memorySocket) CloseWrite() error                     { return s.Close() }
func (s *memorySocket) SyscallConn() (syscall.RawConn, error) { return nil, errNoDescriptor }
