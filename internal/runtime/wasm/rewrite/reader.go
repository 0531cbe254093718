package rewrite

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
)

var (
	errDamaged        = errors.New("the module is cut short or damaged; build it again")
	errComputedOffset = errors.New("a data segment's offset is not a plain 32-bit constant; link the module statically, for wasm32")
)

// A reader keeps its first error, and yields zeros after it.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
	r.rest = nil
}

func (r *reader) byte() byte {
	if len(r.rest) == 0 {
		r.fail(errDamaged)
		return 0
	}
	b := r.rest[0]
	r.rest = r.rest[1:]
	return b
}

// accept reads those bytes, if they come next.
func (r *reader) accept(next []byte) (found bool) {
	r.rest, found = bytes.CutPrefix(r.rest, next)
	return found
}

// acceptAll reads those bytes as often as they come.
func (r *reader) acceptAll(next []byte) (count int) {
	for r.accept(next) {
		count++
	}
	return count
}

func (r *reader) uint32() uint32 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 || value > math.MaxUint32 {
		r.fail(errDamaged)
		return 0
	}
	r.rest = r.rest[n:]
	return uint32(value)
}

func (r *reader) vector() []byte {
	size := int(r.uint32())
	if size > len(r.rest) {
		r.fail(errDamaged)
		return nil
	}
	content := r.rest[:size]
	r.rest = r.rest[size:]
	return content
}

// constant reads the expression "i32.const N; end", where N is signed LEB128.
func (r *reader) constant() uint32 {
	if r.byte() != opI32Const {
		r.fail(errComputedOffset)
	}
	value, n := binary.Uvarint(r.rest)
	if n <= 0 || n > binary.MaxVarintLen32 {
		r.fail(errDamaged)
		return 0
	}
	r.rest = r.rest[n:]
	if r.byte() != opEnd {
		r.fail(errComputedOffset)
	}
	unused := 64 - 7*n
	return uint32(int64(value<<unused) >> unused)
}
