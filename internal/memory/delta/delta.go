// Package delta describes a block of bytes by what it has in common with a base.
//
// Two starts of a server build the same objects at other addresses, so they have few pages
// in common, but long runs of bytes. Each block is encoded by itself against the whole
// base. So blocks can be made in any order, on any number of cores.
//
// A delta is two zstd frames, one after the other. Unpacked, they are
//
//	length of the runs (4 bytes) | runs
//	the bytes that the base does not supply, as subtractNeighbours leaves them
//
// and a run is three varints: how many of those bytes come first, how many are then copied,
// and how far the copy's shift is from the one before. A shift is an offset in the base less
// the offset in the block.
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxBlock is the length of the longest block.
const MaxBlock = 64 << 10

const (
	lengthSize = 4
	// maxScript bounds an unpacked delta. A run is always shorter than what it copies.
	maxScript = lengthSize + MaxBlock
)

// A Run is a stretch of a block that the base has too.
type Run struct {
	At, Length int // in the block
	From       int // in the base
}

func (r Run) end() int   { return r.At + r.Length }
func (r Run) shift() int { return r.From - r.At }

// Within returns the part of the run that lies between two offsets of the block. Its length may be 0 or less.
func (r Run) Within(start, end int) Run {
	start, end = max(start, r.At), min(end, r.end())
	return Run{At: start, Length: end - start, From: start + r.shift()}
}

type encoder struct {
	zstd                *zstd.Encoder
	runs, fresh, packed []byte
}

var encoders = sync.Pool{New: func() any {
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), // the options are valid
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(MaxBlock), zstd.WithAllLitEntropyCompression(true))
	return &encoder{zstd: z}
}}

// Encode returns a block's delta. The runs must be sorted by At, and may overlap.
func Encode(block []byte, runs []Run) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.runs, e.fresh = append(e.runs[:0], make([]byte, lengthSize)...), e.fresh[:0]
	done, shift := 0, 0
	for _, r := range runs {
		// Only whole words are copied, so that those which are left stay in step.
		r = r.Within(max(done, (r.At+wordSize-1)/wordSize*wordSize), r.end()/wordSize*wordSize)
		if r.Length < minRun-wordSize {
			continue
		}
		e.fresh = append(e.fresh, block[done:r.At]...)
		for _, number := range [...]int{r.At - done, r.Length, r.shift() - shift} {
			e.runs = binary.AppendVarint(e.runs, int64(number))
		}
		done, shift = r.end(), r.shift()
	}
	e.fresh = append(e.fresh, block[done:]...)
	subtractNeighbours(e.fresh)
	binary.BigEndian.PutUint32(e.runs, uint32(len(e.runs)-lengthSize))
	e.packed = e.zstd.EncodeAll(e.fresh, e.zstd.EncodeAll(e.runs, e.packed[:0]))
	return bytes.Clone(e.packed)
}

// ErrCorrupt is the error for a delta that does not fit its base or its block.
var ErrCorrupt = errors.New("the delta is corrupt")

type decoder struct {
	zstd   *zstd.Decoder
	script [2 * MaxBlock]byte // zstd is quickest with room to spare
}

var decoders = sync.Pool{New: func() any {
	z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxScript)) // the options are valid
	return &decoder{zstd: z}
}}

// Apply fills block. With another base than the delta was made from it gives other
// bytes, so the caller must verify them.
func Apply(block, base, delta []byte) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	script, err := d.zstd.DecodeAll(delta, d.script[:0])
	if err != nil || len(script) < lengthSize {
		return ErrCorrupt
	}
	length, script := int(binary.BigEndian.Uint32(script)), script[lengthSize:]
	if length > len(script) {
		return ErrCorrupt
	}
	runs, fresh := script[:length], script[length:]
	addNeighbours(fresh)
	at, shift := 0, 0
	for len(runs) > 0 {
		var numbers [3]int
		for i := range numbers {
			number, size := binary.Varint(runs)
			if size <= 0 {
				return ErrCorrupt
			}
			numbers[i], runs = int(number), runs[size:]
		}
		before, copied := numbers[0], numbers[1]
		shift += numbers[2]
		if !within(fresh, 0, before) || !within(block, at+before, copied) || !within(base, at+before+shift, copied) {
			return ErrCorrupt
		}
		at += copy(block[at:], fresh[:before])
		at += copy(block[at:], base[at+shift:][:copied])
		fresh = fresh[before:]
	}
	if at+len(fresh) != len(block) {
		return ErrCorrupt
	}
	copy(block[at:], fresh)
	return nil
}

func within(b []byte, at, length int) bool { return at >= 0 && length >= 0 && at <= len(b)-length }
