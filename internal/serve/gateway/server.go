package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/sys/panics"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/sys/rawio"
)

const (
	readTimeout  = 10 * time.Second // for a whole request, and for a new connection's first byte
	writeTimeout = 30 * time.Second // how far a reader may fall behind steadyRate
	idleTimeout  = 10 * time.Minute // load balancers keep connections for a spike

	// drainGrace lets a request that is already on its way reach a stopping node.
	drainGrace = 100 * time.Millisecond
	// lingerTime is how long what a refused client still sends is thrown away.
	// Closing on unread bytes would reset the connection, and lose the answer.
	lingerTime = 500 * time.Millisecond
	// maxUnsent is how much of an answer may wait in the kernel, outside the budget.
	maxUnsent = 64 << 10
)

// A Handler answers a request. If it does not, the client is hung up on.
type Handler func(*Exchange)

// A Server speaks HTTP/1 and HTTP/2 to clients, with one goroutine for each connection.
//
// HTTP/1's parser is fasthttp's. Its server is not used, because that reads a body
// before the handler can refuse it. The reasons are in
// journal/decisions/request-path.md.
type Server struct {
	listener   net.Listener
	handler    Handler
	tls        *tls.Config // nil for plain HTTP
	proxies    Proxies
	log        *slog.Logger
	hangUps    *hangUpPoller
	handshakes *handshakePacer
	crew       *crew
	closer     rawio.Closer
	budget     *Budget
	draining   atomic.Bool
	// finishing counts the answers in pieces, and the requests that go on after those, apart from their connections.
	finishing atomic.Int64
	serving   sync.WaitGroup

	mu      sync.Mutex // guards these
	clients map[*client]struct{}
	closed  bool
}

// NewServer takes over a TCP listener.
func NewServer(listener net.Listener, handler Handler, budget *Budget, log *slog.Logger) (*Server, error) {
	hangUps, err := newHangUpPoller()
	if err != nil {
		listener.Close()
		return nil, err
	}
	handshakes, err := newHandshakePacer()
	if err != nil {
		listener.Close()
		hangUps.close()
		return nil, err
	}
	return &Server{
		listener: listener, handler: handler, budget: budget, log: log, hangUps: hangUps, handshakes: handshakes,
		crew: newCrew(log), clients: map[*client]struct{}{},
	}, nil
}

// Serve begins to accept clients, until Drain or Close.
func (s *Server) Serve() {
	if tcp, ok := s.listener.(*net.TCPListener); ok {
		if raw, err := rawio.TakeOver(tcp); err == nil { // otherwise it only costs more
			s.listener = raw
		}
	}
	if forCalls, ok := s.listener.(*calls.Listener); ok {
		forCalls.ServeDirect(s.serveDirect)
	}
	s.serving.Go(s.accept)
}

// Drain takes no more connections, and waits for the requests in progress.
func (s *Server) Drain(ctx context.Context) {
	s.emptyBacklog(ctx)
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
	s.AwaitFinishing(ctx)
}

// AwaitFinishing waits for the answers in pieces, and for the requests that go on after them. It turns no new one away.
func (s *Server) AwaitFinishing(ctx context.Context) {
	for s.finishing.Load() > 0 && poll.Sleep(ctx, sweepEvery/10) {
	}
}

// Close hangs up on everyone.
func (s *Server) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.stop(func(c *client) {
		c.conn.Close()
		c.hangUp.cancel()
	})
	s.hangUps.close()
	s.handshakes.close()
	s.crew.dismiss()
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
	connection
	server  *Server
	proxied *proxiedStream // nil unless the peer must send the PROXY protocol
	used    bool           // it has carried a request in HTTP/1
	watched uint64         // its id at the hangUpPoller, once it is used
	left    bool           // it has closed the connection between requests
	unkept  bool           // it ends with its first answer, for want of room
	preface []byte         // if it has turned out to speak HTTP/2, all that was read until then

	mu   sync.Mutex // guards these, and the deadline that goes with idle
	idle bool
	h2   *h2Conn // nil unless it speaks HTTP/2
}

func (s *Server) newClient(socket rawio.Socket) *client {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { _ = rawio.SetOption(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	}
	fixed := int64(connectionBytes)
	if s.tls != nil {
		fixed += tlsBytes
	}
	account := s.budget.open(rawStream(socket), readiness(socket), fixed)
	c := &client{server: s, connection: connection{
		socket: socket,
		conn:   account, peer: addressOf(socket.RemoteAddr()), https: s.tls != nil, account: account, draining: &s.draining, finishing: &s.finishing,
	}}
	c.from, _ = socket.(*calls.Conn)
	c.viaProxy = s.proxies.include(c.peer.ip)
	if s.proxies.Header == ProxyProtocol && c.viaProxy {
		c.proxied = &proxiedStream{stream: account}
		c.conn = c.proxied
	}
	c.conn = s.streamOf(c.conn, account)
	c.hangUp, c.owner = newHangUp(c.conn), s.ownerOf(c.peer)
	account.assign(c.owner)
	return c
}

// ownerOf returns the share that a connection counts against, or nil.
func (s *Server) ownerOf(peer address) *share {
	if _, forCalls := s.listener.(*calls.Listener); forCalls || s.proxies.include(peer.ip) {
		return nil
	}
	return s.budget.shareOf(clientBy(nil, peer.ip))
}

func (c *client) close() {
	if c.left {
		_ = c.socket.CloseWrite() // fails only if the client has reset it
		c.server.closer.CloseSoon(c.conn)
	} else {
		c.conn.Close()
	}
	c.server.budget.close(c.account)
}

func (c *client) serve() {
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(c.server.log, "a client's connection", bug)
		}
		c.server.hangUps.forget(c.watched)
		c.close()
		c.server.mu.Lock()
		defer c.server.mu.Unlock()
		delete(c.server.clients, c)
	}()
	for uses := 0; ; uses++ {
		if err := c.await(uses); err != nil {
			if uses == 0 && errors.Is(err, os.ErrDeadlineExceeded) && !c.server.draining.Load() && !c.account.wasShed() {
				c.dismiss()
			}
			c.left = err == io.EOF
			return
		}
		if open, answered := c.serveArrived(); !open {
			if c.preface != nil {
				c.serveHTTP2()
			} else if answered && !c.account.wasShed() {
				c.linger()
			}
			return
		}
	}
}

// dismiss ends a connection that was never used. A first request may cross with that, and
// clients repeat one after a bare close only if the connection has been used before.
func (c *client) dismiss() {
	x := newExchange(c.connection)
	x.request.Reset()
	x.unreadable, x.length = noRequest, 0
	x.head, x.last, x.bodyUnread, x.answering, x.answered = false, true, false, false, false
	c.server.handler(x)
	x.release()
	c.linger()
}

// await returns nil once another request has begun to arrive.
func (c *client) await(uses int) error {
	patience := readTimeout
	if uses > 0 {
		patience = idleTimeout
	}
	c.mu.Lock()
	if c.idle = true; c.server.draining.Load() {
		patience = drainGrace
	}
	c.account.await(patience, uses)
	c.account.setBetween(true)
	c.mu.Unlock()

	var err error
	if c.proxied != nil && uses == 0 {
		err = c.proxied.readHeader(&c.connection)
		c.owner = c.server.ownerOf(c.peer)
		c.account.assign(c.owner)
	}
	if err == nil {
		err = c.conn.Await()
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = false
	c.account.setBetween(false)
	return err
}

func (c *client) cutIdleShort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.h2 != nil {
		time.AfterFunc(drainGrace, c.h2.goAway)
	} else if c.idle {
		c.account.awaitClient(drainGrace)
	}
}

// serveArrived answers requests until none is buffered, and reports whether
// the connection can carry more, and if not, whether it ended with an answer.
func (c *client) serveArrived() (open, answered bool) {
	x := newExchange(c.connection)
	defer x.release()
	for ; ; x.trim() {
		err := x.readHeader()
		if err == errHTTP2 && !c.used {
			arrived, _ := x.in.Peek(x.in.Buffered())
			c.preface = bytes.Clone(arrived)
			return false, false
		}
		if !c.used && !c.beginHTTP1(x) {
			return false, false
		}
		if errors.Is(err, io.EOF) || errors.Is(err, os.ErrDeadlineExceeded) {
			return false, false
		}
		if c.server.handler(x); !x.answered {
			c.resetOnClose(true) // or the kernel would keep what is unsent
			return false, false
		}
		if x.last || !x.moreArrived() {
			return !x.last, x.last
		}
	}
}

// beginHTTP1 follows a connection's first header, and reports whether to go on. In HTTP/2 a reader is always there to see a hang-up.
func (c *client) beginHTTP1(x *Exchange) bool {
	c.used, c.unkept = true, !x.last && c.owner != nil && !c.server.budget.keepsAnother()
	x.last = x.last || c.unkept
	var err error
	if c.watched, err = c.server.hangUps.watch(c.socket, c.hangUp); err != nil && !errors.Is(err, net.ErrClosed) {
		c.server.log.Warn("the gateway cannot watch a connection", "err", err)
	}
	return err == nil
}

func (c *client) linger() {
	c.account.awaitClient(lingerTime)
	c.conn.CloseWrite()
	if c.unkept { // it is idle, unless it sends on
		if c.account.await(lingerTime, 1); c.conn.Await() != nil {
			return
		}
		c.account.awaitClient(lingerTime)
	}
	c.account.hold(requestBytes) // io.Discard's buffer
	io.Copy(io.Discard, c.conn)
}
