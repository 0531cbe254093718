package delta

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

const (
	// An anchor is a window of bytes whose fingerprint ends in zeros. The same bytes are
	// anchors wherever they lie, so only anchors are indexed and looked up.
	window = 16
	// stride is the alignment of objects in a heap. The base's anchors are sought only there.
	stride = 8

	// At most a quarter of the aligned windows are anchors, and fewer if that would
	// take more than maxSlots, which is 64 MiB.
	minSpacing, maxSlots = 4, 8 << 20

	// A slot holds, from the top: more of the fingerprint, the anchor's offset
	// in strides, and how often it was seen.
	placeBits, seenBits = 33, 2
	checkShift          = placeBits + seenBits
	// common is the count at which an anchor no longer says where its bytes belong.
	common = 1<<seenBits - 1

	// batch is how many windows are examined before any of their slots is, so that
	// the processor can wait for many slots at once.
	batch = 1024

	partSize = 4 << 20
)

// An Index finds runs of a base. It is safe for concurrent use.
type Index struct {
	base    []byte
	spacing uint64 // one window in so many is an anchor; a power of two
	slots   []atomic.Uint64
}

// NewIndex returns an empty index of a base of up to 64 GiB. Call Add for each of its Parts.
func NewIndex(base []byte) *Index {
	spacing := minSpacing
	for len(base)/stride/spacing >= maxSlots {
		spacing *= 2
	}
	return &Index{base: base, spacing: uint64(spacing), slots: make([]atomic.Uint64, len(base)/stride/spacing+1)}
}

// Parts returns the number of pieces that the work of indexing comes in.
func (x *Index) Parts() int { return (len(x.base) + partSize - 1) / partSize }

// Add indexes one part of the base. An anchor may lose its slot to another.
func (x *Index) Add(part int) {
	var buffer [batch]anchor
	for at := part * partSize; at < min((part+1)*partSize, len(x.base)); at += batch * stride {
		for _, a := range x.anchors(&buffer, x.base, at, stride) {
			slot := x.slot(a.print)
			switch held := slot.Load(); {
			case !holds(held, a.print):
				slot.Store(check(a.print) | uint64(a.at/stride)<<seenBits | 1)
			case held&common != common:
				slot.Store(held + 1)
			}
		}
	}
}

type anchor struct {
	at    int
	print uint64
	held  uint64 // by its slot
}

// place says where the base seems to have the anchor's bytes.
func (a anchor) place() (offset int, found bool) {
	return int(a.held&(1<<checkShift-1)>>seenBits) * stride, holds(a.held, a.print) && a.held&common != common
}

// anchors returns those among a batch of windows, which begin at from and lie step apart.
func (x *Index) anchors(buffer *[batch]anchor, b []byte, from, step int) []anchor {
	count, mask := 0, x.spacing-1
	for at, end := from, min(from+batch*step, len(b)-window+1); at < end; at += step {
		w := (*[window]byte)(b[at:])
		high, low := bits.Mul64(long(w[:], 0)^0x9e3779b97f4a7c15, long(w[:], 8)^0xc2b2ae3d27d4eb4f)
		buffer[count].at, buffer[count].print = at, high^low
		count += int(((high^low)&mask - 1) >> 63) // 1 for an anchor; a branch here could not be predicted
	}
	found := buffer[:count]
	for i := range found {
		found[i].held = x.slot(found[i].print).Load()
	}
	return found
}

func (x *Index) slot(print uint64) *atomic.Uint64 {
	i, _ := bits.Mul64(print, uint64(len(x.slots)))
	return &x.slots[i]
}

// check leaves out the lowest bits, which are zero in every anchor.
func check(print uint64) uint64 { return print >> 11 << checkShift }

func holds(slot, print uint64) bool { return slot != 0 && (slot^check(print))>>checkShift == 0 }

func long(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }
