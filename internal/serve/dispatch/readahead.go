package dispatch

import (
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/runtime/exchange"
)

// An answer of a moderate size is taken from its instance at the instance's pace, so that a slow client holds no lane.
const (
	aheadBytes     = 4 << 20  // of one answer; only its beginning is read ahead
	nodeAheadBytes = 32 << 20 // of all of a node's that wait for their readers
	// pieceOverhead is what a piece costs beyond its bytes.
	pieceOverhead = 64
)

// An aheadBody is a Body whose beginning is read without waiting for its reader.
type aheadBody struct {
	exchange.Body
	nodeBytes *atomic.Int64
	lent      []byte // the reader's, until its next call

	mu      sync.Mutex // guards the rest
	changed sync.Cond
	pieces  [][]byte
	filling bool
	err     error
}

func readAhead(body exchange.Body, nodeBytes *atomic.Int64) exchange.Body {
	b := &aheadBody{Body: body, nodeBytes: nodeBytes, filling: true}
	b.changed.L = &b.mu
	go b.fill()
	return b
}

func costOf(piece []byte) int64 { return int64(cap(piece) + pieceOverhead) }

func (b *aheadBody) fill() {
	for total := int64(0); total < aheadBytes && b.nodeBytes.Load() < nodeAheadBytes; {
		piece, err := b.Body.Next()
		if !b.add(piece, err) {
			break
		}
		total += int64(len(piece) + pieceOverhead)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.filling = false
	b.changed.Signal()
}

// add reports whether more may follow.
func (b *aheadBody) add(piece []byte, err error) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err == nil {
		b.err = err
	}
	if b.err != nil {
		return false
	}
	piece = append(exchange.Grow([]byte{}, len(piece)), piece...)
	b.pieces = append(b.pieces, piece)
	b.nodeBytes.Add(costOf(piece))
	b.changed.Signal()
	return true
}

func (b *aheadBody) Next() ([]byte, error) {
	exchange.Recycle(b.lent)
	var err error
	if b.lent, err = b.take(); b.lent != nil || err != nil {
		return b.lent, err
	}
	return b.Body.Next()
}

// take returns nothing once the reader has caught up for good.
func (b *aheadBody) take() ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.filling && len(b.pieces) == 0 {
		b.changed.Wait()
	}
	if len(b.pieces) == 0 {
		return nil, b.err
	}
	piece := b.pieces[0]
	b.pieces[0], b.pieces = nil, b.pieces[1:]
	b.nodeBytes.Add(-costOf(piece))
	return piece, nil
}

func (b *aheadBody) Close() {
	b.Body.Close()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, piece := range b.pieces {
		b.nodeBytes.Add(-costOf(piece))
	}
	b.pieces, b.filling, b.err = nil, false, exchange.ErrClosed
	b.changed.Signal()
}
