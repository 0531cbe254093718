package process

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/runtime"
)

const (
	// mostSessions take an instance's requests in turn, so that a server's workers can share them.
	mostSessions = 8
	// streamWindow is how far a server can get ahead of a slow client.
	streamWindow = 256 << 10
)

// A session is a connection to a server that speaks HTTP/2, and further ones whenever that has all the streams that the server allows.
type session struct {
	*http.Transport
	dial func(deadline time.Time) (connection, error)

	mu    sync.Mutex
	conns map[connection]bool // nil once it is closed
}

func newSession(c client) *session {
	s := &session{dial: c.dial, conns: map[connection]bool{}}
	s.Transport = &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: streamWindow},
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, err := s.open(time.Now().Add(c.timeout))
			if err != nil {
				return nil, fmt.Errorf("%w: %v", runtime.ErrNotStarted, err)
			}
			return conn, nil
		},
	}
	s.Protocols.SetUnencryptedHTTP2(true)
	return s
}

func (s *session) open(deadline time.Time) (net.Conn, error) {
	conn, err := s.dial(deadline)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conns == nil {
		conn.Close()
		return nil, net.ErrClosed
	}
	s.conns[conn] = true
	return sessionConn{conn, s}, nil
}

// close returns once every connection is closed, which a snapshot relies on.
func (s *session) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn := range s.conns {
		conn.Close()
	}
	s.conns = nil
}

// A sessionConn is a net.Conn.
type sessionConn struct {
	connection
	of *session
}

func (sessionConn) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (sessionConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }

func (c sessionConn) Close() error {
	c.of.mu.Lock()
	defer c.of.mu.Unlock()
	delete(c.of.conns, c.connection)
	return c.connection.Close()
}

// session returns one for a request, after which release must be called. k may be nil, to keep none.
func (k *keepAlive) session(c client) (_ *session, release func()) {
	if k != nil {
		k.mu.Lock()
		defer k.mu.Unlock()
	}
	if k == nil || k.ended {
		own := newSession(c)
		return own, own.close
	}
	if len(k.sessions) < min(c.lanes, mostSessions) {
		k.sessions = append(k.sessions, newSession(c))
	}
	k.turn++
	return k.sessions[k.turn%len(k.sessions)], func() {}
}

// closeSessions is for a server that has no request. mu is held.
func (k *keepAlive) closeSessions() {
	for _, s := range k.sessions {
		s.close()
	}
	k.sessions = nil
}
