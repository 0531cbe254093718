package h2c

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/forktree/forktree/internal/sys/h2frames"
)

var errInterrupted = errors.New("the request was given up")

// A Stream is a request and its answer. One goroutine may write the one while another reads the other. It must be closed.
type Stream struct {
	conn   *conn
	id     uint32
	failed chan struct{}

	// These are guarded by conn.mu.
	answer
	window      int  // for sending
	begun, sent bool // the request's head, and its end
	fed         int  // bytes of the body
	widened     bool // the server has asked for more of the body
	reset       bool // by the server
	failure     error
}

// newStream returns nil if the connection takes no more.
func (c *conn) newStream() *Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.spent || c.nextID > lastStreamID {
		return nil
	}
	c.stream = &Stream{conn: c, id: c.nextID, window: c.streamWindow, failed: make(chan struct{})}
	c.nextID += 2
	return c.stream
}

// fail ends each half that is not whole yet, with conn.mu held.
func (s *Stream) fail(err error) {
	if s.failure == nil {
		s.failure = err
		close(s.failed)
		s.conn.changed.Broadcast()
	}
}

// Failed is closed once nothing more can be sent. The answer may be whole all the same.
func (s *Stream) Failed() <-chan struct{} { return s.failed }

// WriteHead begins the request, and ends it too if it is the last part. Like the other writes, it reports whether to go on.
func (s *Stream) WriteHead(fields []hpack.HeaderField, last bool) bool {
	s.conn.mu.Lock()
	for !s.conn.settled && s.failure == nil {
		s.conn.changed.Wait()
	}
	open := s.failure == nil
	s.begun, s.sent = open, open && last
	s.bodiless = slices.Contains(fields, hpack.HeaderField{Name: ":method", Value: http.MethodHead})
	s.conn.mu.Unlock()
	if open {
		s.conn.writeFields(s.id, fields, last)
	}
	return open
}

// WriteBody sends a piece as fast as the server takes it.
func (s *Stream) WriteBody(piece []byte, last bool) bool {
	for more := len(piece) > 0 || last; more; {
		size, open := s.reserve(len(piece), last)
		if !open {
			return false
		}
		more = size < len(piece)
		s.conn.write(func() error { return s.conn.framer.WriteData(s.id, last && !more, piece[:size]) })
		piece = piece[size:]
	}
	return true
}

// WriteEnd ends the request. The trailer may be empty.
func (s *Stream) WriteEnd(trailer []hpack.HeaderField) {
	if len(trailer) == 0 {
		s.WriteBody(nil, true)
	} else if _, open := s.reserve(0, true); open {
		s.conn.mu.Lock()
		s.conn.trailed = [2]uint32{s.conn.trailed[1], s.id}
		s.conn.mu.Unlock()
		s.conn.writeFields(s.id, trailer, true)
	}
}

// reserve waits until a frame may be sent, and returns how many of the wanted bytes it may have.
func (s *Stream) reserve(wanted int, last bool) (size int, open bool) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; s.failure == nil; c.changed.Wait() {
		if size = max(0, min(wanted, h2frames.FrameBytes, s.window, c.window)); size > 0 || wanted == 0 {
			s.window, c.window, s.sent = s.window-size, c.window-size, last && size == wanted
			s.fed += size
			return size, true
		}
	}
	return 0, false
}

// Accepted reports whether the server has shown that it has begun with the request.
func (s *Stream) Accepted() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.widened || s.head != nil
}

// Backlog is how much of the body the server has not said that it has read. It is 0 once the request is sent and answered.
func (s *Stream) Backlog() int {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.sent && s.head != nil {
		return 0
	}
	return s.conn.widest - s.conn.window
}

// Interrupt makes reads and writes fail, also those that wait. Any goroutine may call it, at any time.
func (s *Stream) Interrupt() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.conn.stream == s {
		s.fail(errInterrupted)
		_ = s.conn.socket.SetWriteDeadline(time.Now().Add(partingTime)) // fails only on a closed connection
	}
}

// Close follows the last write. Unless both halves are whole, it cancels the stream. Any other code
// would end a Node.js server that does not listen for the stream's errors.
func (s *Stream) Close() {
	s.Interrupt()
	c := s.conn
	c.mu.Lock()
	c.stream = nil
	unfinished, answered := s.begun && !s.reset && !(s.sent && s.whole), s.whole
	if s.fed > 0 && s.sent && answered && !strings.HasPrefix(s.head.Header.Get("Content-Type"), "application/grpc") { // whose status ends a call both ways
		c.readBy = time.Now().Add(max(time.Until(c.readBy), min(leastReadOnTime+time.Duration(s.fed>>10)*time.Second, readOnTime)))
	}
	c.mu.Unlock()
	if unfinished {
		c.write(func() error { return c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel) })
	}
	_ = c.socket.SetWriteDeadline(time.Time{})
	c.pool.put(c, answered) // what is left of an answer may still count against the connection
}
