package source

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// A Set holds chunk indexes: chunk i is bit i%64 of word i/64.
type Set []uint64

// A Word is 64 neighbouring chunks of a set, which is how changes to it travel.
type Word struct {
	Index int
	Bits  uint64
}

// NewSet returns an empty set with room for so many chunks.
func NewSet(chunks int) Set { return make(Set, (chunks+63)/64) }

// FullSet returns the set of all of so many chunks.
func FullSet(chunks int) Set {
	s := NewSet(chunks)
	for i := range s {
		s[i] = Word{i, ^uint64(0)}.within(chunks).Bits
	}
	return s
}

// Has reports whether chunk i is in the set.
func (s Set) Has(i int) bool { return s[i/64]&(1<<(i%64)) != 0 }

// Add adds chunk i.
func (s Set) Add(i int) { s[i/64] |= 1 << (i % 64) }

// Count returns the number of chunks in the set.
func (s Set) Count() (n int) {
	for _, w := range s {
		n += bits.OnesCount64(w)
	}
	return n
}

// AddBitmap adds the chunks of a bitmap in which chunk i is bit i%8 of byte i/8.
func (s Set) AddBitmap(bitmap []byte) {
	for i := range min(len(s), (len(bitmap)+7)/8) {
		var word [8]byte
		copy(word[:], bitmap[8*i:])
		s[i] |= binary.LittleEndian.Uint64(word[:])
	}
}

// CatchUp adds the chunks of another set of the same size, and returns those that are new.
func (s Set) CatchUp(with Set) (added []Word) {
	for i, w := range with {
		if fresh := w &^ s[i]; fresh != 0 {
			s[i] |= fresh
			added = append(added, Word{i, fresh})
		}
	}
	return added
}

// Chunks yields the word's chunks in order.
func (w Word) Chunks() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := w.Bits; rest != 0 && yield(64*w.Index+bits.TrailingZeros64(rest)); rest &= rest - 1 {
		}
	}
}

// within drops the bits that lie past the last of so many chunks.
func (w Word) within(chunks int) Word {
	switch left := chunks - 64*w.Index; {
	case w.Index < 0 || left <= 0:
		return Word{}
	case left < 64:
		w.Bits &= 1<<left - 1
	}
	return w
}
