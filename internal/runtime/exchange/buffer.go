package exchange

import (
	"io"
	"sync"
)

// idleBytes is what a body keeps while it waits.
const idleBytes = 2 << 10

var largeBuffers = sync.Pool{New: func() any { return new([PieceBytes]byte) }}

// A Buffer holds the pieces of a Body that comes from an io.Reader. It is large only while reads fill it.
type Buffer struct {
	small  [idleBytes]byte
	large  *[PieceBytes]byte
	filled bool
	err    error
}

// Next reads as Body.Next does: it returns a piece that is valid until the next call, or else an error.
func (b *Buffer) Next(from io.Reader) ([]byte, error) {
	for b.err == nil {
		var n int
		place := b.place()
		n, b.err = from.Read(place)
		b.filled = n > len(place)-len(place)/8 // the reader may have taken its framing out
		if n > 0 {
			return place[:n], nil
		}
	}
	b.shrink()
	return nil, b.err
}

func (b *Buffer) place() []byte {
	if !b.filled {
		b.shrink()
		return b.small[:]
	}
	if b.large == nil {
		b.large = largeBuffers.Get().(*[PieceBytes]byte)
	}
	return b.large[:]
}

func (b *Buffer) shrink() {
	if b.large != nil {
		largeBuffers.Put(b.large)
		b.large = nil
	}
}
