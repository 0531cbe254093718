package gateway

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

// resetTime is how long the reset of a stream that was too slow may wait for the socket, before all of the connection is closed.
const resetTime = 2 * time.Second

const frameHeadBytes = 9

var errBodyDropped = errors.New("the request's body was dropped")

// An h2Stream is to a request what a socket is in HTTP/1. One goroutine may read it while another writes.
type h2Stream struct {
	wire   *h2Wire
	id     uint32
	failed func() // is called with the wire's mu held, if the stream ends early

	// Only the writer uses these.
	head, trailer *h2frames.Block // to go with the next write, and with the answer's end
	endsAfter     int             // bytes of the answer, if that is known; otherwise 0

	// The rest is guarded by the wire's mu.
	changed         sync.Cond
	failure         error
	readBy, writeBy time.Time

	body       frameQueue
	left       int64 // of the request's stated length, or exchange.UnknownLength
	unanswered int   // bytes that have come, and for which the client has had no new window
	trailerIn  []abi.Field
	received   bool // the request has ended
	dropped    bool // its body is thrown away

	window    int64
	unsent    int  // bytes of the write in progress
	sent      bool // the answer has ended
	listening bool // it is among the outbox's listeners
	timedOut  bool // a write has
}

// fail ends the stream, with mu held. A request that has come whole can still be read, as from a socket that its client has closed.
func (s *h2Stream) fail(err error) {
	if s.failure = err; !s.received {
		s.body.release()
	}
	delete(s.wire.streams, s.id)
	s.changed.Broadcast()
	s.failed()
}

// closeIfWhole is called with mu held.
func (s *h2Stream) closeIfWhole() {
	if s.sent && s.received {
		delete(s.wire.streams, s.id)
	}
}

// await waits, with mu held, until done or the deadline, which may change meanwhile.
func (s *h2Stream) await(deadline *time.Time, done func() bool) error {
	for !done() {
		if err := s.obstacle(*deadline); err != nil {
			return err
		}
		var timer *time.Timer
		if !deadline.IsZero() {
			timer = time.AfterFunc(time.Until(*deadline), s.wake)
		}
		if s.changed.Wait(); timer != nil {
			timer.Stop()
		}
	}
	return nil
}

func (s *h2Stream) obstacle(deadline time.Time) error {
	switch {
	case s.failure != nil:
		return s.failure
	case s.wire.broken != nil:
		return net.ErrClosed
	case hasPassed(deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

func (s *h2Stream) wake() {
	s.wire.mu.Lock()
	defer s.wire.mu.Unlock()
	s.changed.Broadcast()
}

// takeData takes a frame that the rules allow, with mu held. Its length includes its padding.
func (s *h2Stream) takeData(data []byte, length int, last bool) {
	s.unanswered += length
	if s.left != exchange.UnknownLength {
		s.left -= int64(len(data))
	}
	if s.received = last; !s.dropped {
		s.body.write(data)
		s.widen()
	}
	s.closeIfWhole()
	s.changed.Broadcast()
}

// widen gives the client a window for what has been read, once that is worth a frame. mu is held.
func (s *h2Stream) widen() {
	if read := s.unanswered - s.body.size; read >= h2Window/4 && !s.received {
		s.unanswered -= read
		s.wire.control(func(f *http2.Framer) error { return f.WriteWindowUpdate(s.id, uint32(read)) })
	}
}

// Read returns io.EOF only at the end of a body that is whole.
func (s *h2Stream) Read(p []byte) (int, error) {
	s.wire.mu.Lock()
	defer s.wire.mu.Unlock()
	switch err := s.await(&s.readBy, s.isReadable); {
	case err != nil:
		return 0, err
	case hasPassed(s.readBy):
		return 0, os.ErrDeadlineExceeded
	case s.dropped:
		return 0, errBodyDropped
	case s.body.size > 0:
		defer s.widen()
		return s.body.read(p), nil
	case s.left > 0:
		return 0, io.ErrUnexpectedEOF
	}
	return 0, io.EOF
}

// ReadNow is Read, but returns nothing rather than wait.
func (s *h2Stream) ReadNow(p []byte) (int, error) {
	if toRead, _ := s.waits(); toRead {
		return 0, nil
	}
	return s.Read(p)
}

func (s *h2Stream) isReadable() bool { return s.body.size > 0 || s.received }

// dropBody keeps no more of the request, and asks for no more. It reports whether that has ended. If not, a read waits until it does.
func (s *h2Stream) dropBody() (ended bool) {
	s.wire.mu.Lock()
	defer s.wire.mu.Unlock()
	s.dropped = true
	s.body.release()
	return s.received
}

// waits reports whether it is the client that a read would wait for, and whether its flow control holds up a write.
func (s *h2Stream) waits() (toRead, toWrite bool) {
	s.wire.mu.Lock()
	defer s.wire.mu.Unlock()
	return !s.isReadable(), s.unsent > 0 && s.allowed() == 0
}

// allowed is how much flow control lets the stream send now. mu is held.
func (s *h2Stream) allowed() int { return int(max(0, min(s.window, s.wire.window))) }

// Write leaves nothing to be sent later, when no account or deadline would cover it. Even an empty one sends the head.
func (s *h2Stream) Write(p []byte) (int, error) {
	last := s.endsAfter > 0 && s.endsAfter == len(p)
	s.endsAfter = max(0, s.endsAfter-len(p))
	return s.send(p, last)
}

// send returns when the socket has taken it all.
func (s *h2Stream) send(p []byte, last bool) (n int, err error) {
	w := s.wire
	w.mu.Lock()
	defer w.mu.Unlock()
	if err = s.obstacle(s.writeBy); err != nil || s.head == nil && len(p) == 0 && !last {
		return 0, err
	}
	for s.unsent = len(p); err == nil && (s.head != nil || s.unsent > 0 || last && !s.sent); {
		err = s.await(&s.writeBy, func() bool { return s.head != nil || s.unsent == 0 || s.allowed() > 0 })
		if err == nil {
			err = s.awaitTurn()
		}
		if err == nil {
			s.addFrames(p[len(p)-s.unsent:], last)
		}
	}
	if err == nil {
		err = s.awaitFlush(w.batch)
	}
	n, s.unsent, s.timedOut = len(p)-s.unsent, 0, err == os.ErrDeadlineExceeded
	return n, err
}

// awaitTurn returns nil if the stream may add to the outbox now. mu is held.
func (s *h2Stream) awaitTurn() error {
	w := s.wire
	if len(w.turns) > 0 || !w.hasRoom() {
		w.turns = append(w.turns, s)
		err := s.await(&s.writeBy, func() bool { return w.turns[0] == s && w.hasRoom() })
		at := slices.Index(w.turns, s)
		w.turns = slices.Delete(w.turns, at, at+1)
		if w.wakeNextTurn(); err != nil {
			return err
		}
	}
	if w.finished || w.broken != nil {
		return net.ErrClosed
	}
	return s.failure
}

// awaitFlush is called with mu held.
func (s *h2Stream) awaitFlush(batch uint64) error {
	w := s.wire
	return s.await(&s.writeBy, func() bool {
		if w.flushed <= batch && !s.listening {
			s.listening, w.listeners = true, append(w.listeners, s)
		}
		return w.flushed > batch
	})
}

// addFrames adds the head, as much of the rest of a write as it may, and with last whatever ends the answer after that. mu is held.
func (s *h2Stream) addFrames(rest []byte, last bool) {
	w := s.wire
	endsHere := func() bool {
		s.sent = last && len(rest) == 0 && s.trailer == nil
		return s.sent
	}
	w.add(func(f *http2.Framer) (err error) {
		if head := s.head; head != nil {
			s.head = nil
			err = w.blocks.Write(f, s.id, head, endsHere())
		}
		for err == nil && !s.sent {
			size := min(len(rest), s.allowed(), h2frames.FrameBytes, max(0, exchange.PieceBytes-len(w.pending)-frameHeadBytes))
			data := rest[:size]
			rest, s.window, w.window = rest[size:], s.window-int64(size), w.window-int64(size)
			if !endsHere() && size == 0 {
				break
			}
			err = f.WriteData(s.id, s.sent, data)
		}
		if trailer := s.trailer; err == nil && last && len(rest) == 0 && trailer != nil {
			s.trailer = nil
			err = w.blocks.Write(f, s.id, trailer, endsHere())
		}
		return err
	})
	if s.unsent = len(rest); s.sent {
		s.closeIfWhole()
		w.resets = max(0, w.resets-1)
		if ping, due := w.unread.ping(); due {
			w.add(func(f *http2.Framer) error { return f.WritePing(false, ping) })
		}
	}
}

// Close follows the last read and write. It resets a stream of which either half has not ended.
func (s *h2Stream) Close() error {
	w := s.wire
	w.mu.Lock()
	defer w.mu.Unlock()
	s.body.release()
	s.failed = func() {}
	if w.streams[s.id] == s && s.sent {
		w.reset(s.id, http2.ErrCodeNo)
	} else if w.streams[s.id] == s {
		w.reset(s.id, http2.ErrCodeInternal)
	}
	if s.timedOut {
		w.closeUnlessFlushed()
	}
	return nil
}

// closeUnlessFlushed gives what waits for the socket resetTime. mu is held.
func (w *h2Wire) closeUnlessFlushed() {
	batches := w.batch
	if w.pending != nil {
		batches++
	}
	time.AfterFunc(resetTime, func() {
		w.mu.Lock()
		stuck := w.flushed < batches
		w.mu.Unlock()
		if stuck {
			w.conn.Close()
		}
	})
}

func (s *h2Stream) Await() error         { return nil }
func (s *h2Stream) CloseWrite() error    { return nil }
func (s *h2Stream) LocalAddr() net.Addr  { return s.wire.conn.LocalAddr() }
func (s *h2Stream) RemoteAddr() net.Addr { return s.wire.conn.RemoteAddr() }

func (s *h2Stream) SetReadDeadline(t time.Time) error  { return s.setDeadlines(t, &s.readBy) }
func (s *h2Stream) SetWriteDeadline(t time.Time) error { return s.setDeadlines(t, &s.writeBy) }
func (s *h2Stream) SetDeadline(t time.Time) error      { return s.setDeadlines(t, &s.readBy, &s.writeBy) }

func (s *h2Stream) setDeadlines(t time.Time, deadlines ...*time.Time) error {
	s.wire.mu.Lock()
	defer s.wire.mu.Unlock()
	for _, deadline := range deadlines {
		*deadline = t
	}
	s.changed.Broadcast()
	return nil
}
