package delta

import "math/bits"

var AnchorBits, Window, MaxSeen, Novel, Exact = 4, 16, 3, 8, false

const (
	stride    = 8
	placeBits = 34
	seenBits  = 2
)

type Index struct {
	base  []byte
	slots []uint64
}

func fingerprint(b []byte, at int) (print uint64, anchor bool) {
	x, y := long(b, at), long(b, at+8)
	if Window == 32 {
		x += bits.RotateLeft64(long(b, at+16), 29)
		y += bits.RotateLeft64(long(b, at+24), 17)
	}
	high, low := bits.Mul64(x^0x9e3779b97f4a7c15, y^0xc2b2ae3d27d4eb4f)
	print = high ^ low
	return print, print&(1<<AnchorBits-1) == 0
}

func (x *Index) slot(print uint64) (*uint64, uint64) {
	i, _ := bits.Mul64(print, uint64(len(x.slots)))
	return &x.slots[i], print >> 6 << (placeBits + seenBits)
}

func NewIndex(base []byte) *Index {
	x := &Index{base: base, slots: make([]uint64, len(base)/stride>>AnchorBits+1)}
	for at := 0; at+Window <= len(base); at += stride {
		if print, anchor := fingerprint(base, at); anchor {
			slot, check := x.slot(print)
			if *slot>>(placeBits+seenBits) != check>>(placeBits+seenBits) {
				*slot = check | uint64(at/stride)<<seenBits | 1
			} else if *slot&3 < 3 {
				*slot++
			}
		}
	}
	return x
}

func (x *Index) find(print uint64) (int, bool) {
	slot, check := x.slot(print)
	s := *slot ^ check
	return int(s>>seenBits) * stride, s>>(placeBits+seenBits) == 0 && int(s&3) < MaxSeen && s&3 > 0
}
