package gateway

import (
	"runtime"
	"sync"

	"golang.org/x/net/http2"

	"github.com/forktree/forktree/internal/runtime/exchange"
	"github.com/forktree/forktree/internal/sys/h2frames"
)

// An outbox has the frames that wait for a connection's socket. One worker at a time writes all that has gathered, as a batch.
// A stream adds to a batch only while that is under a frame's size, and adds no body beyond exchange.PieceBytes.
type outbox struct {
	pending   []byte
	controls  int    // frames in pending that are no part of an answer
	batch     uint64 // pending's number
	flushed   uint64 // how many batches the socket has taken
	flushing  bool
	finished  bool        // nothing more is added, and the socket's sending side is closed after the rest
	broken    error       // of a write
	turns     []*h2Stream // wait to add to pending, in this order
	listeners []*h2Stream // wait for a batch to be flushed
}

var smallBatches = sync.Pool{New: func() any { return new([newBuffer]byte) }}

// A frameWriter is lent to an outbox for one call of add.
type frameWriter struct {
	framer *http2.Framer
	to     *outbox
}

var frameWriters = sync.Pool{New: func() any {
	w := new(frameWriter)
	w.framer = http2.NewFramer(w, nil)
	return w
}}

func (w *frameWriter) Write(frame []byte) (int, error) {
	o := w.to
	if o.pending == nil {
		o.pending = smallBatches.Get().(*[newBuffer]byte)[:0]
	}
	if small := o.pending; cap(small) == newBuffer && len(small)+len(frame) > newBuffer {
		o.pending = append(pieceBuffers.Get().(*[exchange.PieceBytes]byte)[:0], small...)
		releaseBatch(small)
	}
	o.pending = append(o.pending, frame...)
	return len(frame), nil
}

func releaseBatch(batch []byte) {
	switch batch = batch[:cap(batch)]; len(batch) {
	case newBuffer:
		smallBatches.Put((*[newBuffer]byte)(batch))
	case exchange.PieceBytes:
		pieceBuffers.Put((*[exchange.PieceBytes]byte)(batch))
	}
}

func (o *outbox) hasRoom() bool { return len(o.pending) < h2frames.FrameBytes }

// add appends frames, and sees to it that they are sent. mu is held.
func (w *h2Wire) add(write func(*http2.Framer) error) {
	if w.finished || w.broken != nil {
		return
	}
	to, before := frameWriters.Get().(*frameWriter), w.pending
	to.to = &w.outbox
	if err := write(to.framer); err != nil {
		panic(err) // only a frame that is not sound can fail
	}
	to.to = nil
	frameWriters.Put(to)
	w.buffered.Add(int64(cap(w.pending) - cap(before)))
	w.unread.wrote(len(w.pending) - len(before))
	w.startFlush()
}

// control is add, for a frame that waits for no room.
func (w *h2Wire) control(write func(*http2.Framer) error) {
	if !w.finished {
		w.controls++
	}
	w.add(write)
}

func (w *h2Wire) startFlush() {
	if !w.flushing {
		w.flushing = true
		w.crew.start(w.flusher)
	}
}

// finish closes the socket's sending side once all is sent.
func (w *h2Wire) finish() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.finished {
		w.finished = true
		w.startFlush()
	}
}

// flush writes until nothing waits. After a failure it closes the socket, so that its reader ends the connection.
func (w *h2Wire) flush() {
	w.mu.Lock()
	if len(w.streams) > 1 && w.hasRoom() { // answers that are about to be ready can share the write
		w.mu.Unlock()
		runtime.Gosched()
		w.mu.Lock()
	}
	for w.pending != nil && w.broken == nil {
		batch := w.pending
		w.pending, w.controls = nil, 0
		w.batch++
		w.wakeNextTurn()
		w.mu.Unlock()
		err := w.write(batch)
		w.mu.Lock()
		if w.broken = err; err == nil {
			w.flushed++
		}
		for _, s := range w.listeners {
			s.listening = false
			s.changed.Broadcast()
		}
		clear(w.listeners)
		w.listeners = w.listeners[:0]
	}
	broken, finished := w.broken != nil, w.finished
	w.flushing = broken || finished // so that there is no further flush
	w.mu.Unlock()
	if broken {
		w.conn.Close()
	} else if finished {
		_ = w.conn.CloseWrite() // the connection ends however this does
	}
}

func (w *h2Wire) write(batch []byte) error {
	w.charge()
	_, err := w.conn.Write(batch)
	releaseBatch(batch)
	w.buffered.Add(-int64(cap(batch)))
	w.charge()
	return err
}

func (o *outbox) wakeNextTurn() {
	if len(o.turns) > 0 {
		o.turns[0].changed.Broadcast()
	}
}
