package gateway

import (
	"errors"
	"math"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

const (
	// h2MostControls bounds the frames that wait for the socket and are no part of an answer, such as those that a ping asks for.
	h2MostControls = 4 * h2Streams
	// A client that has had h2MostResets more streams reset than answered must open another connection.
	h2MostResets = 4 * h2Streams
)

var errStreamReset = errors.New("the stream was reset")

// An h2Wire has a connection's streams, their flow control, and the frames that wait for its socket.
type h2Wire struct {
	conn     stream
	crew     *crew
	flusher  func() // flush, made once
	charge   func() // follows a change of buffered; mu is not held
	buffered atomic.Int64
	unread   h2Unread

	mu          sync.Mutex // guards the rest, and the streams
	streams     map[uint32]*h2Stream
	firstWindow int64 // that a new stream has for sending
	window      int64 // the connection's
	resets      int
	blocks      h2frames.BlockWriter
	outbox
}

func (w *h2Wire) init(conn stream, crew *crew, charge func()) {
	w.conn, w.crew, w.flusher, w.charge = conn, crew, w.flush, charge
	w.streams, w.firstWindow, w.window = map[uint32]*h2Stream{}, h2frames.FirstWindow, h2frames.FirstWindow
}

func (w *h2Wire) greet() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.control(func(f *http2.Framer) error {
		return errors.Join(f.WriteSettings(
			http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: h2Streams},
			http2.Setting{ID: http2.SettingInitialWindowSize, Val: h2Window},
			http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: h2HeaderBytes},
		), f.WriteWindowUpdate(0, h2ConnectionWindow-h2frames.FirstWindow))
	})
}

func (w *h2Wire) goAway(lastTaken uint32, code http2.ErrCode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.control(func(f *http2.Framer) error { return f.WriteGoAway(lastTaken, code, nil) })
}

func (w *h2Wire) answerPing(data [8]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.control(func(f *http2.Framer) error { return f.WritePing(true, data) })
}

func (w *h2Wire) widenConnection(bytes uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.control(func(f *http2.Framer) error { return f.WriteWindowUpdate(0, bytes) })
}

// abused reports whether the client asks for frames faster than it reads them, and whether it has had too many streams reset.
func (w *h2Wire) abused() (flooded, wasteful bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.controls > h2MostControls, w.resets > h2MostResets
}

func (w *h2Wire) isFull() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.streams) >= h2Streams
}

func (w *h2Wire) isOpen(id uint32) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.streams[id] != nil
}

// open takes a stream that has its id and what its head says of its body.
func (w *h2Wire) open(s *h2Stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.wire, s.changed.L, s.window = w, &w.mu, w.firstWindow
	w.streams[s.id] = s
}

func (w *h2Wire) failStreams(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.streams {
		s.fail(err)
	}
}

// resetFaulty ends a stream on which the client has broken a rule. It need not be open.
func (w *h2Wire) resetFaulty(id uint32, code http2.ErrCode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.resets++
	w.reset(id, code)
}

// reset is called with mu held.
func (w *h2Wire) reset(id uint32, code http2.ErrCode) {
	if s := w.streams[id]; s != nil {
		s.fail(errStreamReset)
	}
	w.control(func(f *http2.Framer) error { return f.WriteRSTStream(id, code) })
}

// The client's frames may cross with a stream's end, so each of the following ignores those of a stream that is not open.

func (w *h2Wire) takeReset(id uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.streams[id]; s != nil {
		w.resets++
		s.fail(errStreamReset)
	}
}

func (w *h2Wire) takeData(f *http2.DataFrame) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, data := w.streams[f.StreamID], f.Data()
	switch {
	case s == nil:
		return nil
	case s.received:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case s.unanswered+int(f.Length) > h2Window:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	case s.left != exchange.UnknownLength && int64(len(data)) > s.left:
		return faultIn(s.id)
	}
	s.takeData(data, int(f.Length), f.StreamEnded())
	return nil
}

func (w *h2Wire) takeTrailer(f *http2.MetaHeadersFrame) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.streams[f.StreamID]
	if s == nil {
		return nil
	}
	var size uint32
	for _, field := range f.Fields {
		size += field.Size()
	}
	switch {
	case s.received:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case size > maxHeaderBytes || f.Truncated || !f.StreamEnded() || len(f.PseudoFields()) > 0:
		return faultIn(s.id)
	}
	for _, field := range f.Fields {
		s.trailerIn = append(s.trailerIn, abi.Field{Name: http.CanonicalHeaderKey(field.Name), Value: field.Value})
	}
	s.takeData(nil, 0, true)
	return nil
}

func (w *h2Wire) takeWindow(id uint32, more int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if id == 0 {
		if w.window += more; w.window > math.MaxInt32 {
			return errH2Window
		} else if w.window <= more { // it had run out
			for _, s := range w.streams {
				s.changed.Broadcast()
			}
		}
	} else if s := w.streams[id]; s != nil {
		if s.window += more; s.window > math.MaxInt32 {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
		s.changed.Broadcast()
	}
	return nil
}

// takeFirstWindow also acknowledges the settings that it is from.
func (w *h2Wire) takeFirstWindow(window int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if more := window - w.firstWindow; more != 0 {
		for _, s := range w.streams {
			if s.window += more; s.window > math.MaxInt32 {
				return errH2Window
			}
			s.changed.Broadcast()
		}
	}
	w.firstWindow = window
	w.control((*http2.Framer).WriteSettingsAck)
	return nil
}
