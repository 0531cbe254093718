package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/plan/fair"
)

const (
	// h2Preface begins a connection in HTTP/2, whether or not TLS has agreed on that. It reads as a header of HTTP/1.
	h2Preface = "PRI * HTTP/2.0\r\n"

	// h2Bytes is charged for a connection's goroutines, buffers and header tables.
	h2Bytes = 40 << 10
	// A connection carries up to h2Streams requests at once, each of which may send h2Window bytes ahead of its reader.
	h2Streams, h2Window = 250, 256 << 10
	h2FrameBytes        = 16 << 10
)

var errHTTP2 = errors.New("the client speaks HTTP/2")

// An h2Conn is a client's connection, as net/http gets it once the PROXY header and TLS have been
// dealt with. Each has a server of its own, since that is the only way to tell one client to go away.
//
// Each request has an account of its own. The connection's can be shed only while there is none.
type h2Conn struct {
	net.Conn
	client *client
	in     *bufio.Reader
	out    cork
	server http.Server
	closed context.Context
	close  context.CancelFunc

	mu                      sync.Mutex
	uses, requests, streams int
	place                   *openStream // while it has streams, the connection counts in their room
}

// serveHTTP2 returns when the connection has ended.
func (c *client) serveHTTP2() {
	h := &h2Conn{Conn: c.conn, client: c, in: bufio.NewReaderSize(io.MultiReader(bytes.NewReader(c.preface), c.conn), 1<<10)}
	h.out.to = c.conn
	h.closed, h.close = context.WithCancel(context.Background())
	h.server = http.Server{
		Handler: h, Protocols: new(http.Protocols), MaxHeaderBytes: maxHeaderBytes, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(c.server.log.Handler(), slog.LevelDebug), DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: h2Streams, MaxReadFrameSize: h2FrameBytes,
			MaxReceiveBufferPerStream: h2Window, MaxReceiveBufferPerConnection: h2Streams * h2Window, // so that none holds up another
		},
	}
	h.server.Protocols.SetUnencryptedHTTP2(true)
	c.account.hold(h2Bytes)
	h.awaitRequest()

	c.mu.Lock()
	c.h2 = h
	c.mu.Unlock()
	if c.server.draining.Load() {
		c.cutIdleShort()
	}
	_ = h.server.Serve(&oneConnection{conn: h, addr: h.LocalAddr()}) // it ends at the second Accept, and the connection goes on
	<-h.closed.Done()
}

func (h *h2Conn) Read(p []byte) (int, error) {
	defer h.client.account.noteProgress() // it may be a request, whose handler has yet to start
	return h.in.Read(p)
}

func (h *h2Conn) Write(p []byte) (int, error) { return h.out.Write(p) }

func (h *h2Conn) Close() error {
	defer h.close()
	return h.Conn.Close()
}

// The deadlines are the account's.
func (h *h2Conn) SetDeadline(time.Time) error      { return nil }
func (h *h2Conn) SetReadDeadline(time.Time) error  { return nil }
func (h *h2Conn) SetWriteDeadline(time.Time) error { return nil }

// goAway tells the client to begin no more requests here. The connection ends with the last that it has.
func (h *h2Conn) goAway() {
	ended, end := context.WithCancel(context.Background())
	end()
	if h.server.Shutdown(ended) == nil { // it had not begun to serve, and now never will
		h.Close()
	}
}

// awaitRequest leaves it to net/http to end an idle connection, unless the client does not read that either.
func (h *h2Conn) awaitRequest() { h.client.account.await(idleTimeout+writeTimeout, 1+h.uses) }

func (h *h2Conn) requestBegan() (first bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.uses++
	h.requests++
	if h.requests == 1 {
		h.client.account.awaitNothing()
	}
	return h.uses == 1
}

func (h *h2Conn) requestEnded() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.requests--
	if h.requests == 0 {
		h.awaitRequest()
	}
}

func (h *h2Conn) streamOpened(room *streamRoom, client fair.Client) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.streams++
	if h.streams == 1 {
		h.place = &openStream{client: client, fixed: h.client.account.lend(), socket: true, grace: -1, abort: func() {}}
		room.enter(h.place)
	}
}

func (h *h2Conn) streamEnded(room *streamRoom) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.streams--
	if h.streams == 0 {
		room.leave(h.place)
		h.client.account.reclaim()
	}
}

// oneConnection is a listener that accepts only that.
type oneConnection struct {
	conn net.Conn
	addr net.Addr
}

func (l *oneConnection) Accept() (net.Conn, error) {
	conn := l.conn
	l.conn = nil
	if conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConnection) Addr() net.Addr { return l.addr }
func (l *oneConnection) Close() error   { return nil }
