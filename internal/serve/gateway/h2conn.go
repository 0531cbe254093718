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

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/plan/fair"
)

const (
	// h2Preface begins a connection in HTTP/2, whether or not TLS has agreed on that. It reads as a header of HTTP/1.
	h2Preface = "PRI * HTTP/2.0\r\n"

	// h2Bytes is charged for a connection's goroutines, buffers and header tables.
	h2Bytes = 48 << 10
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
	client    *client
	in        *bufio.Reader
	frames    frameScanner
	rewritten *h2Rewriter
	unread    h2Unread
	out       cork
	server    http.Server
	closed    context.Context
	close     context.CancelFunc

	reading       sync.Mutex // net/http's last read may outlast its Close
	hadLongHeader bool       // one of over a frame; guarded by reading

	mu                      sync.Mutex
	uses, requests, streams int
	leaving, lingers        bool        // it was told to go away; net/http has then ended it in good order
	place                   *openStream // while it has streams, the connection counts in their room
	room                    *streamRoom
}

// serveHTTP2 returns when the connection has ended.
func (c *client) serveHTTP2() {
	h := &h2Conn{Conn: c.conn, client: c, in: bufio.NewReaderSize(io.MultiReader(bytes.NewReader(c.preface), c.conn), 1<<10)}
	h.out.to, h.frames.skip = c.conn, len(http2.ClientPreface)
	h.rewritten = newH2Rewriter(readerFunc(h.receive))
	h.closed, h.close = context.WithCancel(context.Background())
	h.server = http.Server{
		Handler: h, Protocols: new(http.Protocols), MaxHeaderBytes: h2HeaderBytes, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(c.server.log.Handler(), slog.LevelDebug), DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: h2Streams, MaxReadFrameSize: h2FrameBytes,
			MaxReceiveBufferPerStream: h2Window, MaxReceiveBufferPerConnection: h2Streams * h2Window, // so that none holds up another
		},
	}
	h.server.Protocols.SetUnencryptedHTTP2(true)
	c.account.addFixed(h2Bytes)
	c.account.hold(0)
	h.awaitRequest()

	c.mu.Lock()
	c.h2 = h
	c.mu.Unlock()
	if c.server.draining.Load() {
		c.cutIdleShort()
	}
	_ = h.server.Serve(&oneConnection{conn: h, addr: h.LocalAddr()}) // it ends at the second Accept, and the connection goes on
	<-h.closed.Done()
	h.linger()
}

// linger lets the client close first. It sends frames as it reads, a closed socket would answer
// those with a reset, and the kernel or a proxy would then drop what is still on its way.
func (h *h2Conn) linger() {
	h.mu.Lock()
	lingers := h.lingers
	h.mu.Unlock()
	if c := h.client; lingers && !c.account.wasShed() {
		c.account.awaitClient(h.unread.patience())
		_ = c.conn.CloseWrite() // the connection ends however these do
		for frames := make([]byte, h.in.Size()); ; c.account.awaitClient(h.unread.patience()) {
			if _, err := h.receive(frames); err != nil || h.unread.patience() == 0 {
				return
			}
		}
	}
}

func (h *h2Conn) Read(p []byte) (int, error) { return h.rewritten.Read(p) }

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(p []byte) (int, error) { return read(p) }

// receive reads the client's own bytes.
func (h *h2Conn) receive(p []byte) (int, error) {
	h.reading.Lock()
	defer h.reading.Unlock()
	defer h.client.account.noteProgress() // it may be a request, whose handler has yet to start
	n, err := h.in.Read(p)
	charged := h.hadLongHeader
	h.frames.scan(p[:n], func(f frameStart) {
		h.unread.heard(f)
		h.rewritten.windows.heard(f)
		h.hadLongHeader = h.hadLongHeader || f.kind() == http2.FrameContinuation
	})
	if h.hadLongHeader && !charged {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.client.account.addFixed(h2LongHeaderBytes)
		if h.streams > 0 {
			h.room.leave(h.place)
			h.place.fixed += h2LongHeaderBytes
			h.room.enter(h.place)
		} else if !h.client.account.hold(0) {
			return 0, errNoRoom
		}
	}
	return n, err
}

func (h *h2Conn) Write(p []byte) (int, error) {
	h.rewritten.uploads.wrote(p)
	h.rewritten.windows.wrote(p)
	n, err := h.out.Write(h.unread.wrote(p))
	return min(n, len(p)), err
}

func (h *h2Conn) Close() error {
	defer h.close()
	h.mu.Lock()
	lingers := h.leaving && h.requests == 0
	h.lingers = lingers
	h.mu.Unlock()
	if lingers {
		return nil
	}
	return h.Conn.Close()
}

// The deadlines are the account's.
func (h *h2Conn) SetDeadline(time.Time) error      { return nil }
func (h *h2Conn) SetReadDeadline(time.Time) error  { return nil }
func (h *h2Conn) SetWriteDeadline(time.Time) error { return nil }

// goAway tells the client to begin no more requests here. The connection ends with the last that it has.
func (h *h2Conn) goAway() {
	h.mu.Lock()
	h.leaving = true
	h.mu.Unlock()
	ended, end := context.WithCancel(context.Background())
	end()
	if h.server.Shutdown(ended) == nil { // it had not begun to serve, and now never will
		h.Close()
	}
}

// awaitRequest leaves it to net/http to end an idle connection, unless the client does not read that either.
func (h *h2Conn) awaitRequest() {
	h.client.account.await(idleTimeout+writeTimeout, h.uses)
	h.client.account.setBetween(h.uses == 0)
}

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
		h.room = room
		room.enter(h.place)
	}
}

func (h *h2Conn) streamEnded(room *streamRoom) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.streams--
	if h.streams == 0 {
		room.leave(h.place)
		if h.client.account.reclaim(); h.requests == 0 { // it was one that ServeHTTP had left
			h.awaitRequest()
		}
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
