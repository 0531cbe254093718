package delta

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func noise(seed byte, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

// heapOf lays out objects of a header, a pointer to the next, and 48 bytes of the data.
func heapOf(data []byte, address uint64) (heap []byte) {
	for text := range slices.Chunk(data, 48) {
		heap = binary.LittleEndian.AppendUint64(heap, address)
		heap = binary.LittleEndian.AppendUint64(heap, address+1<<30+uint64(len(heap))+56)
		heap = append(heap, text...)
	}
	return heap
}

// roundTrip returns the size of next's deltas, having checked that they give next.
func roundTrip(t *testing.T, base, next []byte) (size int) {
	t.Helper()
	index := NewIndex(base)
	for part := range index.Parts() {
		index.Add(part)
	}
	for at := 0; at < len(next); at += MaxBlock {
		block := next[at:min(at+MaxBlock, len(next))]
		delta, made := Encode(block, index.Match(block, at)), make([]byte, len(block))
		if err := Apply(made, base, delta); err != nil || !bytes.Equal(made, block) {
			t.Fatalf("the block at %d came out wrong: %v", at, err)
		}
		size += len(delta)
	}
	return size
}

func TestDeltaHoldsLittleButWhatIsNew(t *testing.T) {
	data := noise(1, 48*20_000)
	swapped := slices.Concat(data[48*7001:], data[:48*7001])
	edited := slices.Clone(data)
	for at := 0; at < len(edited); at += 10_000 {
		edited[at]++
	}
	for name, c := range map[string]struct {
		base, next []byte
		most       int
	}{
		"edited in place":           {data, edited, 2000},
		"moved by three bytes":      {data, slices.Concat([]byte("new"), data), 1000},
		"a heap at other addresses": {heapOf(data, 0x7f0012340000), heapOf(swapped, 0x3e5599880000), 12_000},
		"nothing in common":         {data, noise(2, 100_001), 100_100},
		"no base":                   {nil, make([]byte, 100_000), 200},
	} {
		if size := roundTrip(t, c.base, c.next); size > c.most {
			t.Errorf("%s: the deltas have %d bytes, and %d should do", name, size, c.most)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(noise(1, 500), uint16(101), []byte("inserted"))
	f.Fuzz(func(t *testing.T, base []byte, cut uint16, inserted []byte) {
		at := int(cut) % (len(base) + 1)
		roundTrip(t, base, slices.Concat(base[at:], inserted, base))
	})
}

func FuzzCorruptDeltaDoesNotPanic(f *testing.F) {
	base := noise(1, 1000)
	f.Add([]byte{0, 0, 0, 3, 2, 100, 20, 'x'}, uint16(51))
	f.Add([]byte{0, 0, 0, 3, 2, 100, 21, 'x'}, uint16(51))
	f.Fuzz(func(_ *testing.T, script []byte, size uint16) {
		e := encoders.Get().(*encoder)
		defer encoders.Put(e)
		_ = Apply(make([]byte, size), base, e.zstd.EncodeAll(script, nil))
	})
}
