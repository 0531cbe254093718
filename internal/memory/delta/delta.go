// Package delta describes a block of bytes by what it has in common with a base.
//
// Two starts of a server build the same objects at other addresses. So a block is made of
// runs that are copied from anywhere in the base, and then has amounts added to some of
// its words. Pointers to objects that have moved together differ by the same amount, so
// those corrections compress to little.
//
// A delta is one zstd frame of
//
//	number of runs | runs | corrections
//	run:        number of new bytes | those bytes | number of copied bytes | change of shift
//	correction: words to skip | amount (4 bytes)
//
// All numbers but the amount are varints. A shift is an offset in the base less one in the block.
package delta

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxBlock is the length of the longest block.
const MaxBlock = 64 << 10

const (
	wordSize = 4
	// maxScript bounds a delta before it is compressed.
	maxScript = 2 * MaxBlock
)

// ErrCorrupt is the error for a delta that does not fit its base or its block.
var ErrCorrupt = errors.New("the delta is corrupt")

type decoder struct {
	zstd   *zstd.Decoder
	script [maxScript]byte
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
	if err != nil {
		return ErrCorrupt
	}
	r := reader{rest: script}
	if !r.copyRuns(block, base) || !r.correct(block) {
		return ErrCorrupt
	}
	return nil
}

// A reader goes through a script. Once it is bad, it gives only zeros.
type reader struct {
	rest []byte
	bad  bool
}

// number reads one that may be at most limit.
func (r *reader) number(limit int) int {
	value, size := binary.Uvarint(r.rest)
	if r.bad || size <= 0 || limit < 0 || value > uint64(limit) {
		r.bad = true
		return 0
	}
	r.rest = r.rest[size:]
	return int(value)
}

func (r *reader) copyRuns(block, base []byte) bool {
	at, shift := 0, 0
	for range r.number(len(block)) {
		fresh := r.number(len(block) - at)
		if fresh > len(r.rest) {
			return false
		}
		at += copy(block[at:], r.rest[:fresh])
		r.rest = r.rest[fresh:]

		copied := r.number(len(block) - at)
		change, size := binary.Varint(r.rest)
		if size <= 0 {
			return false
		}
		r.rest, shift = r.rest[size:], shift+int(change)
		if copied == 0 {
			continue
		}
		if at+shift < 0 || at+shift > len(base)-copied {
			return false
		}
		at += copy(block[at:], base[at+shift:][:copied])
	}
	return !r.bad && at == len(block)
}

func (r *reader) correct(block []byte) bool {
	for rest := r.rest; len(rest) > 0; {
		skip, size := binary.Uvarint(rest)
		if size <= 0 || len(rest) < size+wordSize || skip >= uint64(len(block)/wordSize) {
			return false
		}
		block = block[skip*wordSize:]
		binary.LittleEndian.PutUint32(block, word(block, 0)+word(rest, size))
		block, rest = block[wordSize:], rest[size+wordSize:]
	}
	return true
}

func word(b []byte, at int) uint32 { return binary.LittleEndian.Uint32(b[at:]) }
func long(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }
