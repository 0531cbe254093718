package snapshot

import "math/bits"

// A Bitmap is a set of chunk indexes: chunk i is bit i%8 of byte i/8.
type Bitmap []byte

// NewBitmap returns an empty set with room for the given number of chunks.
func NewBitmap(chunks int) Bitmap { return make(Bitmap, (chunks+7)/8) }

// Has reports whether chunk i is in the set.
func (b Bitmap) Has(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

// Set adds chunk i.
func (b Bitmap) Set(i int) { b[i/8] |= 1 << (i % 8) }

// Count returns the number of chunks in the set.
func (b Bitmap) Count() int {
	n := 0
	for _, x := range b {
		n += bits.OnesCount8(x)
	}
	return n
}

// Add adds the chunks of another set that are below limit, and reports whether any was new.
func (b Bitmap) Add(other Bitmap, limit int) (grew bool) {
	for at, x := range other[:min(len(other), len(b), (limit+7)/8)] {
		if spare := 8*(at+1) - limit; spare > 0 {
			x &= 0xff >> spare
		}
		grew = grew || x&^b[at] != 0
		b[at] |= x
	}
	return grew
}
