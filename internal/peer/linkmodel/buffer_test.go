package linkmodel

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
)

func TestCopiedAndAdoptedBytesKeepTheirOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	pool := sync.Pool{New: func() any { return new([]byte) }}
	var b buffer
	var want []byte
	for range 500 {
		p := make([]byte, 1+random.IntN(2*blockBytes))
		_, _ = source.Read(p)
		want = append(want, p...)
		if random.IntN(2) == 0 {
			b.append(p)
		} else {
			given := pool.Get().(*[]byte)
			*given = append(*given, p...)
			b.adopt(block{given, &pool})
		}
		n := min(len(want), random.IntN(3*blockBytes))
		if b.size != len(want) || !bytes.Equal(bytes.Join(b.peek(nil, n), nil), want[:n]) {
			t.Fatal("other bytes came out than went in")
		}
		b.discard(n)
		want = want[n:]
		if len(want) == 0 && b.blocks.len() > 0 {
			t.Fatal("an empty buffer holds a block")
		}
	}
}
