package mesh

import (
	"encoding/binary"
	"io"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	// A window is how far a body's sender may be ahead of its reader. It follows what the reader takes in a round trip.
	firstWindow, minWindow, maxWindow = 256 << 10, 64 << 10, 4 << 20
	// maxWidening bounds what all of a node's windows have beyond firstWindow.
	maxWidening = 32 << 20
	// Pieces of over smallPiece bytes are bulk: they have a lane of their own, and wait in pooled buffers.
	smallPiece = 4 << 10
)

var pieceBuffers = sync.Pool{New: func() any { return new([turnBytes]byte) }}

// A receiver is a Body that comes from the peer.
type receiver struct {
	conn     *conn
	id       uint64
	wake     chan struct{}
	opposite *sender // for a reply's body, that of the call; it may be nil

	mu       sync.Mutex
	pieces   [][]byte
	lent     []byte
	buffered int   // in pieces
	err      error // what follows them
	trailer  []abi.Field
	early    bool          // see kindEarly
	movedAt  time.Duration // the age of the connection at the last kindMoved

	window     int
	granted    int           // and not yet received
	roundBytes int           // read since roundBegan; a round is one window
	roundBegan time.Duration // an age of the connection
}

// newReceiver is called with mu held. The sender starts with that much credit.
func (c *conn) newReceiver(id uint64, granted int) *receiver {
	r := &receiver{conn: c, id: id, wake: make(chan struct{}, 1), window: firstWindow, granted: granted, roundBegan: c.age()}
	if c.closed {
		r.err = ErrAborted
	}
	c.receivers[id] = r
	return r
}

func (r *receiver) Next() ([]byte, error) {
	for ; ; <-r.wake {
		piece, grant, err := r.take()
		if grant > 0 {
			r.conn.sendLater(kindCredit, r.id, binary.LittleEndian.AppendUint32(nil, uint32(grant)))
		}
		if piece != nil || err != nil {
			return piece, err
		}
	}
}

// take returns neither a piece nor an error if there is none yet.
func (r *receiver) take() (piece []byte, grant int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if cap(r.lent) == turnBytes {
		pieceBuffers.Put((*[turnBytes]byte)(r.lent[:turnBytes]))
	}
	r.lent = nil
	if len(r.pieces) == 0 && r.err != nil {
		return nil, 0, r.err
	}
	if len(r.pieces) > 0 {
		r.lent = r.pieces[0]
		r.pieces[0] = nil
		r.pieces = r.pieces[1:]
		r.buffered -= len(r.lent)
		r.roundBytes += len(r.lent)
	}
	if r.err != nil {
		return r.lent, 0, nil
	}
	if r.roundBytes >= r.window {
		r.endRound()
	}
	if free := r.window - r.buffered - r.granted; free >= r.window/4 {
		grant = free
		r.granted += free
	}
	return r.lent, grant, nil
}

// endRound widens a window that holds its reader back, and narrows one that a slow reader only fills.
func (r *receiver) endRound() {
	now := r.conn.age()
	roundTrip := time.Duration(r.conn.roundTrip.Load())
	switch took := now - r.roundBegan; {
	case took < 3*roundTrip && r.window < maxWindow && r.conn.mesh.widening.Load() < maxWidening:
		r.setWindow(2 * r.window)
	case took > 12*roundTrip+watchTick && r.window > minWindow:
		r.setWindow(r.window / 2)
	}
	r.roundBytes, r.roundBegan = 0, now
}

func (r *receiver) setWindow(window int) {
	r.conn.mesh.widening.Add(int64(max(window, firstWindow) - max(r.window, firstWindow)))
	r.window = window
}

// Buffered is how many bytes wait for the reader.
func (r *receiver) Buffered() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.buffered
}

func (r *receiver) Trailer() []abi.Field {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.trailer
}

// Moved is for a call's body. It starts the caller's timeout again, since what has been taken is still being read.
func (r *receiver) Moved() {
	r.mu.Lock()
	now := r.conn.age()
	due := now-r.movedAt > watchTick
	if due {
		r.movedAt = now
	}
	r.mu.Unlock()
	if due {
		r.conn.sendLater(kindMoved, r.id/2, nil)
	}
}

func (r *receiver) Close() {
	if r.conn.takeReceiver(r.id) != nil {
		r.conn.sendLater(kindStop, r.id, nil)
	}
	r.mu.Lock()
	r.pieces, r.buffered, r.err = nil, 0, ErrAborted
	r.setWindow(0)
	r.mu.Unlock()
	poll.Nudge(r.wake)
	r.opposite.abort()
}

// add copies a piece in, and reports whether the sender had the credit for it.
func (r *receiver) add(piece []byte) (allowed bool) {
	defer poll.Nudge(r.wake)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err != nil {
		return true
	}
	if len(piece) > r.granted {
		return false
	}
	r.granted -= len(piece)
	r.buffered += len(piece)
	if n := len(r.pieces); n > 0 {
		last := r.pieces[n-1]
		fits := min(len(piece), cap(last)-len(last))
		r.pieces[n-1], piece = append(last, piece[:fits]...), piece[fits:]
	}
	switch {
	case len(piece) == 0:
	case r.buffered > smallPiece:
		r.pieces = append(r.pieces, append(pieceBuffers.Get().(*[turnBytes]byte)[:0], piece...))
	default:
		r.pieces = append(r.pieces, append(make([]byte, 0, r.buffered), piece...))
	}
	return true
}

// end says what follows the pieces that have come.
func (r *receiver) end(err error, trailer []abi.Field) (over bool) {
	defer poll.Nudge(r.wake)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.err != nil:
	case r.early && err == io.EOF:
		r.pieces, r.trailer, r.early = append(r.pieces, []byte{}), trailer, false
	default:
		r.err, r.trailer = err, trailer
	}
	return r.err != nil
}

func (c *conn) receiverOf(id uint64) *receiver {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.receivers[id]
}

// takeReceiver returns nil if the body has ended or been closed already.
func (c *conn) takeReceiver(id uint64) *receiver {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.receivers[id]
	delete(c.receivers, id)
	return r
}

// handleBodyFrame never blocks, and reports whether the peer has kept to the protocol.
func (c *conn) handleBodyFrame(f frame) (sound bool) {
	switch f.kind {
	case kindData:
		r := c.receiverOf(f.id)
		return r == nil || r.add(f.payload)
	case kindEarly:
		if r := c.receiverOf(f.id); r != nil {
			r.mu.Lock()
			r.early = true
			r.mu.Unlock()
			if s := r.opposite; s != nil {
				c.mu.Lock()
				s.answered = true
				c.mu.Unlock()
			}
		}
	case kindEnd:
		trailer, err := ParseTrailer(f.payload)
		end := io.EOF
		if err != nil { // one function's doing, which must not cost the link
			end = ErrAborted
		}
		if r := c.receiverOf(f.id); r != nil && r.end(end, trailer) {
			c.takeReceiver(f.id)
		}
	case kindAbort:
		if r := c.takeReceiver(f.id); r != nil {
			r.end(ErrAborted, nil)
		}
	case kindCredit:
		if len(f.payload) != 4 {
			return false
		}
		c.grant(f.id, int(binary.LittleEndian.Uint32(f.payload)))
	case kindStop:
		c.mu.Lock()
		if s := c.senders[f.id]; s != nil {
			s.stop()
		}
		c.mu.Unlock()
	}
	return true
}
