package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	readTimeout  = 10 * time.Second // for a whole request, and for a new connection's first byte
	writeTimeout = 30 * time.Second
	idleTimeout  = 10 * time.Minute // load balancers keep connections for a spike

	// drainGrace lets a request that is already on its way reach a stopping node.
	drainGrace = 100 * time.Millisecond
	// lingerTime is how long what a refused client still sends is thrown away.
	// Closing on unread bytes would reset the connection, and lose the answer.
	lingerTime = 500 * time.Millisecond
	// acceptPause follows a failed accept, as when descriptors have run out.
	acceptPause = 50 * time.Millisecond
)

// A Handler answers a request. If it does not, the client is hung up on.
type Handler func(*Exchange)

// A Server speaks HTTP/1 to clients, with one goroutine for each connection.
//
// The parser is fasthttp's. Its server is not used, because that reads a body
// before the handler can refuse it. The reasons are in
// journal/request-path.md.
type Server struct {
	listener net.Listener
	handler  Handler
	tls      *tls.Config // nil for plain HTTP
	log      *slog.Logger
	hangUps  *hangUpPoller
	draining atomic.Bool
	serving  sync.WaitGroup

	mu      sync.Mutex // guards clients, and orders additions to serving before Drain's wait
	clients map[*client]struct{}
}

// NewServer takes over a TCP listener.
func NewServer(listener net.Listener, handler Handler, log *slog.Logger) (*Server, error) {
	hangUps, err := newHangUpPoller()
	if err != nil {
		listener.Close()
		return nil, err
	}
	return &Server{listener: listener, handler: handler, log: log, hangUps: hangUps, clients: map[*client]struct{}{}}, nil
}

// Serve accepts clients until Drain or Close.
func (s *Server) Serve() {
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.log.Warn("the gateway cannot accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		c := &client{server: s, socket: conn.(*net.TCPConn), conn: s.streamOf(conn), peer: addressOf(conn)}
		c.hangUp = newHangUp(c.conn)
		s.mu.Lock()
		if s.draining.Load() {
			conn.Close()
		} else {
			s.clients[c] = struct{}{}
			s.serving.Go(c.serve)
		}
		s.mu.Unlock()
	}
}

// Drain takes no more connections, and waits for the requests in progress.
func (s *Server) Drain(ctx context.Context) {
	s.stop((*client).cutIdleShort)
	drained := make(chan struct{})
	go func() {
		s.serving.Wait()
		close(drained)
	}()
	select {
	case <-drained:
	case <-ctx.Done():
	}
}

// Close hangs up on everyone.
func (s *Server) Close() {
	s.stop(func(c *client) {
		c.conn.Close()
		c.hangUp.cancel()
	})
	s.hangUps.close()
}

func (s *Server) stop(each func(*client)) {
	s.listener.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draining.Store(true)
	for c := range s.clients {
		each(c)
	}
}

// A client is one connection. Between requests it holds no buffer.
type client struct {
	server *Server
	socket *net.TCPConn
	conn   stream // the socket, or TLS over it
	peer   address
	hangUp *hangUp

	mu   sync.Mutex // guards idle, and the read deadline that goes with it
	idle bool
}

func (c *client) serve() {
	defer func() {
		if bug := recover(); bug != nil {
			c.server.log.Error("the gateway failed on a request", "panic", bug, "stack", string(debug.Stack()))
		}
		c.conn.Close()
		c.server.mu.Lock()
		defer c.server.mu.Unlock()
		delete(c.server.clients, c)
	}()
	id, err := c.server.hangUps.watch(c.socket, c.hangUp)
	defer c.server.hangUps.forget(id)
	if err != nil {
		c.server.log.Warn("the gateway cannot watch a connection", "err", err)
		return
	}
	for patience := readTimeout; c.await(patience); patience = idleTimeout {
		if !c.serveArrived() {
			return
		}
	}
}

// await reports whether another request has begun to arrive.
func (c *client) await(patience time.Duration) bool {
	c.mu.Lock()
	if c.idle = true; c.server.draining.Load() {
		patience = drainGrace
	}
	c.conn.SetReadDeadline(time.Now().Add(patience))
	c.mu.Unlock()

	err := c.conn.Await()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = false
	return err == nil
}

func (c *client) cutIdleShort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle {
		c.conn.SetReadDeadline(time.Now().Add(drainGrace))
	}
}

// serveArrived answers requests until none is buffered, and reports whether
// the connection can carry more.
func (c *client) serveArrived() bool {
	x := newExchange(c.hangUp, c.peer, &c.server.draining)
	defer x.release()
	for {
		c.conn.SetReadDeadline(time.Now().Add(readTimeout))
		if err := x.readHeader(); errors.Is(err, io.EOF) || errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
		if c.server.handler(x); !x.answered {
			return false
		}
		if x.last {
			c.linger()
			return false
		}
		if !x.moreArrived() {
			return true
		}
	}
}

func (c *client) linger() {
	c.conn.CloseWrite()
	c.conn.SetReadDeadline(time.Now().Add(lingerTime))
	io.Copy(io.Discard, c.conn)
}
