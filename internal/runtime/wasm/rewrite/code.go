package rewrite

import (
	"bytes"
	"encoding/binary"
)

// Bodies returns the code of a module's own functions, and the index of the first.
func Bodies(module []byte) (bodies [][]byte, first int, err error) {
	r := reader{rest: bytes.TrimPrefix(module, preamble)}
	for len(r.rest) > 0 {
		switch id, section := r.byte(), (reader{rest: r.vector()}); id {
		case importSection:
			first = int(section.uint32())
		case codeSection:
			for section.uint32(); len(section.rest) > 0; {
				bodies = append(bodies, section.vector())
			}
		}
	}
	return bodies, first, r.err
}

// Load returns the instruction i64.const, whose number is in signed LEB128.
func Load(number int64) []byte { return appendSigned([]byte{opI64Const}, number) }

func appendSigned(code []byte, number int64) []byte {
	for ; number < -64 || number >= 64; number >>= 7 {
		code = append(code, byte(number)|0x80)
	}
	return append(code, byte(number)&0x7f)
}

// GoCall returns the instructions with which Go calls a function. Its argument is the block to begin at.
func GoCall(index int) []byte {
	return binary.AppendUvarint([]byte{opI32Const, 0, opCall}, uint64(index))
}
