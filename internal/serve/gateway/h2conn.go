package gateway

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/forktree/forktree/internal/plan/fair"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

const (
	// h2Preface begins a connection in HTTP/2, whether or not TLS has agreed on that. It reads as a header of HTTP/1.
	h2Preface = "PRI * HTTP/2.0\r\n"

	// h2Bytes is charged for a connection's state, and for its table of header fields when that is full.
	h2Bytes = 8 << 10
	// A connection carries up to h2Streams requests at once, each of which may send h2Window bytes ahead of its reader.
	h2Streams, h2Window = 250, 256 << 10
	// h2HeaderBytes is the longest header that is read. It is well above maxHeaderBytes,
	// since a longer one can be refused only by ending the connection, with all its other requests.
	h2HeaderBytes = 4 * maxHeaderBytes
	// h2LongHeaderBytes is what that may take. The decoder keeps its buffer, so it is charged for the connection's life.
	h2LongHeaderBytes = 2 * h2HeaderBytes
)

var errHTTP2 = errors.New("the client speaks HTTP/2")

// An h2Conn is a client's connection in HTTP/2. The client's goroutine reads it, and the server's crew runs its requests
// and writes to it. So when idle it has one small stack and no buffer. The reasons are in journal/decisions/one-http2.md.
//
// Each request has an account of its own. The connection's can be shed only while there is none.
// Locks are taken in this order: mu, the budget's, an account's, and the wire's.
type h2Conn struct {
	client *client
	wire   h2Wire

	// Only the client's goroutine uses these.
	decoder  *hpack.Decoder
	newest   uint32 // of the streams that the client has begun
	settled  bool   // its first frame has come
	received uint32 // bytes of bodies since it was last given a window for the connection

	reading, hadLongHeader atomic.Bool // it holds an h2Reader; it has sent a header of over a frame

	mu                      sync.Mutex
	freed                   sync.Cond // requests has fallen
	uses, requests, streams int
	lastTaken               uint32      // the newest stream that is or was a request
	leaving, over           bool        // it was told to go away; it has then had all its answers
	place                   *openStream // while it has streams, the connection counts in their room
	room                    *streamRoom
}

// serveHTTP2 returns when the connection has ended.
func (c *client) serveHTTP2() {
	h := newH2Conn(c)
	c.mu.Lock()
	c.h2 = h
	c.mu.Unlock()
	if c.server.draining.Load() {
		c.cutIdleShort()
	}
	defer h.wire.failStreams(io.ErrClosedPipe)
	err := h.readArrived()
	for err == nil {
		if err = c.conn.Await(); err == nil {
			err = h.readArrived()
		}
	}
	h.sayWhy(err)
	c.left = err == io.EOF
}

func newH2Conn(c *client) *h2Conn {
	h := &h2Conn{client: c, decoder: h2frames.NewDecoder()}
	h.freed.L = &h.mu
	h.wire.init(c.conn, c.server.crew, h.charge)
	c.account.addFixed(h2Bytes)
	h.awaitRequest()
	h.wire.greet()
	return h
}

// sayWhy follows the last frame that is read. If it is the node that ends the connection, the client learns which of its requests
// have not run, and so may be sent again. What it still sends is thrown away, since to close on that would reset the connection.
func (h *h2Conn) sayWhy(err error) {
	code, isFault := errors.AsType[http2.ConnectionError](err)
	if errors.Is(err, http2.ErrFrameTooLarge) {
		code, isFault = http2.ConnectionError(http2.ErrCodeFrameSize), true
	}
	if !isFault && !errors.Is(err, os.ErrDeadlineExceeded) || !h.end(http2.ErrCode(code)) {
		return
	}
	if c := h.client; c.conn.Await() == nil {
		c.account.hold(requestBytes) // io.Discard's buffer
		_, _ = io.Copy(io.Discard, c.conn)
	}
}

// end is goAway, but fails the requests in progress. It reports whether the connection was still in use.
func (h *h2Conn) end(code http2.ErrCode) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.over {
		return false
	}
	h.leaving, h.over = true, true
	h.wire.unread.forget()
	h.awaitRequest()
	h.wire.failStreams(io.ErrClosedPipe)
	h.wire.goAway(h.lastTaken, code)
	h.wire.finish()
	return true
}

// goAway tells the client to begin no more requests here. The connection ends with the last that it has.
func (h *h2Conn) goAway() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.leaving {
		h.leaving = true
		h.wire.goAway(h.lastTaken, http2.ErrCodeNo)
		h.settle()
	}
}

// settle follows whatever may have left the connection without a request. mu is held.
func (h *h2Conn) settle() {
	if h.requests > 0 {
		return
	}
	h.over = h.leaving
	if h.awaitRequest(); h.over {
		h.wire.finish()
	}
}

// awaitRequest lets the client close first, once all is over. It sends frames as it reads, a closed socket
// would answer those with a reset, and the kernel or a proxy would then drop what is still on its way. mu is held.
func (h *h2Conn) awaitRequest() {
	account := h.client.account
	if account.setBetween(h.uses == 0 && !h.over); h.over {
		account.awaitClient(max(h.wire.unread.patience(), lingerTime))
	} else {
		account.await(idleTimeout, h.uses)
	}
}

// noteRead takes the client's word for how many bytes it has read.
func (h *h2Conn) noteRead(bytes uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.wire.unread.confirm(bytes) && h.over {
		h.awaitRequest()
	}
}

// charge sets what the connection holds beside its fixed bytes. It never waits for the budget.
func (h *h2Conn) charge() {
	h.client.account.carry(func() int64 {
		bytes := h.wire.buffered.Load()
		if h.reading.Load() {
			bytes += h2ReaderBytes
		}
		if h.hadLongHeader.Load() {
			bytes += h2LongHeaderBytes
		}
		return bytes
	})
}

// chargeLongHeader reports whether there is room for one.
func (h *h2Conn) chargeLongHeader() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.hadLongHeader.Swap(true) {
		return true
	}
	if h.streams == 0 {
		return h.client.account.hold(h2ReaderBytes + h2LongHeaderBytes)
	}
	h.room.leave(h.place)
	h.place.fixed += h2LongHeaderBytes
	h.room.enter(h.place)
	return true
}

// requestBegan reports whether the stream is taken, and whether it is the first. If the client may
// open another, but cancelled requests still have all places, it waits for one, and so the client does.
func (h *h2Conn) requestBegan(stream uint32) (taken, first bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.requests == h2Streams {
		h.freed.Wait()
	}
	if h.leaving {
		return false, false
	}
	h.lastTaken = stream
	h.uses++
	h.requests++
	if h.requests == 1 {
		h.client.account.awaitNothing()
	}
	return true, h.uses == 1
}

func (h *h2Conn) requestEnded() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.requests--
	h.freed.Signal()
	h.settle()
}

func (h *h2Conn) streamOpened(room *streamRoom, client fair.Client) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.streams++
	if h.streams == 1 {
		h.place = &openStream{client: client, fixed: h.client.account.lend() + h2ReaderBytes, socket: true, grace: -1, abort: func() {}}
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
		h.place = nil
		h.client.account.reclaim()
		h.charge()
		h.settle() // it may be one that has given up its place
	}
}
