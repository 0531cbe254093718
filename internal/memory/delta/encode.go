package delta

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"
)

var Level = zstd.SpeedFastest

type stretch struct{ start, shift int }

type encoder struct {
	zstd                      *zstd.Encoder
	base, block               []byte
	stretches                 []stretch
	runs, fixes, script       []byte
	count, done, shift, fixed int
	amounts                   [256]uint32
}

var encoders = sync.Pool{New: func() any {
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(Level), zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxScript), zstd.WithAllLitEntropyCompression(true))
	return &encoder{zstd: z}
}}

var Stats struct{ Runs, Lit, Fix int }

func (x *Index) Encode(block []byte, offset int) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	*e = encoder{zstd: e.zstd, base: x.base, block: block, stretches: append(e.stretches[:0], stretch{0, offset}), runs: e.runs[:0], fixes: e.fixes[:0], script: e.script[:0]}
	e.align(x)
	for i, s := range e.stretches {
		end := len(block)
		if i+1 < len(e.stretches) {
			end = e.stretches[i+1].start
		}
		e.cover(s, end)
	}
	if e.done < len(block) {
		e.addRun(len(block), len(block), e.shift)
	}
	Stats.Runs += e.count
	Stats.Lit += len(e.runs)
	Stats.Fix += len(e.fixes)
	e.script = append(append(binary.AppendUvarint(e.script, uint64(e.count)), e.runs...), e.fixes...)
	return e.zstd.EncodeAll(e.script, nil)
}

func (e *encoder) same(at, shift int) bool {
	return at+shift >= 0 && at+shift+stride <= len(e.base) && long(e.block, at) == long(e.base, at+shift)
}

func (e *encoder) sameRange(at, shift, n int) bool {
	return at+shift >= 0 && at+shift+n <= len(e.base) && at+n <= len(e.block) && bytes.Equal(e.block[at:at+n], e.base[at+shift:][:n])
}

func (e *encoder) align(x *Index) {
	shift, matched := e.stretches[0].shift, 0
	for at := 0; at+Window <= len(e.block); {
		if print, anchor := fingerprint(e.block, at); anchor {
			if e.sameRange(at, shift, Window) {
				for e.sameRange(at, shift, 128) {
					at += 128 - 32
				}
				matched = at
			} else if place, ok := x.find(print); ok && e.sameRange(at, place-at, Window) {
				shift, matched = place-at, at
				e.turn(at&^7, shift)
			}
		}
		if lost := (at - matched) % 8192; lost >= 1024 && lost < 1536 {
			at++
		} else {
			at = at&^7 + stride
		}
	}
}

func (e *encoder) turn(at, shift int) {
	last := &e.stretches[len(e.stretches)-1]
	start, gain, best := at, 0, 0
	for at -= stride; at >= last.start && gain > best-8; at -= stride {
		if e.same(at, shift) {
			gain++
		}
		if e.same(at, last.shift) {
			gain--
		}
		if gain >= best {
			start, best = at, gain
		}
	}
	if start <= last.start {
		last.shift = shift
	} else {
		e.stretches = append(e.stretches, stretch{start, shift})
	}
}

func (e *encoder) cover(s stretch, end int) {
	start := (max(s.start, -s.shift) + 3) &^ 3
	end = min(end, len(e.base)-s.shift) &^ 3
	score, best, bestEnd := 0, 0, start
	for at := start; at < end; at += wordSize {
		amount := word(e.block, at) - word(e.base, at+s.shift)
		seen := &e.amounts[amount*0x9e3779b1>>24]
		if amount == 0 {
			score++
			for at&63 == 60 && at+68 <= end && e.sameRange(at+4, s.shift, 64) {
				at += 64
				score += 16
			}
		} else if Exact {
			score -= 100
		} else if *seen == amount {
			score++
		} else {
			*seen = amount
			score--
		}
		if score > best {
			best, bestEnd = score, at+wordSize
		} else if score < best-Novel || score < 0 {
			if best >= 4 {
				e.addRun(start, bestEnd, s.shift)
			}
			start, score, best = at+wordSize, 0, 0
		}
	}
	if best >= 4 {
		e.addRun(start, bestEnd, s.shift)
	}
}

func (e *encoder) addRun(start, end, shift int) {
	e.runs = append(binary.AppendUvarint(e.runs, uint64(start-e.done)), e.block[e.done:start]...)
	e.runs = binary.AppendVarint(binary.AppendUvarint(e.runs, uint64(end-start)), int64(shift-e.shift))
	e.count, e.done, e.shift = e.count+1, end, shift
	for at := start; at < end; at += wordSize {
		if amount := word(e.block, at) - word(e.base, at+shift); amount != 0 {
			e.fixes = binary.LittleEndian.AppendUint32(binary.AppendUvarint(e.fixes, uint64(at-e.fixed)/wordSize), amount)
			e.fixed = at + wordSize
		}
	}
}
