package rewrite

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// Go starts a function that has a large frame with the check
//
//	stack pointer <= stack bound + frame size
//
// To interrupt a goroutine, the host sets its bound to nearly the largest number.
// The sum then wraps around, and the function runs on though its frame may not
// fit. So in a module that asks to be interrupted the check becomes
//
//	stack pointer - frame size <= stack bound
//
// which is the same instructions in another order, with one operator changed.

var (
	importsPreempt = []byte("\x08forktree\x0ago_preempt")
	loadBound      = []byte{0x23, 0x02, 0xa7, 0x28, 0x02, 0x10} // global.get g, i32.wrap_i64, i32.load offset=16
	compareSum     = []byte{0x6a, 0x4d, 0x04, 0x40}             // i32.add, i32.le_u, if
)

const (
	opI32Sub = 0x6b
	// maxFrameBytes is below the address of any stack, so the difference cannot wrap.
	// Larger frames keep their check. Go moves variables of that size to the heap,
	// so they are the runtime's stubs for reflective calls with megabytes of arguments.
	maxFrameBytes = 1 << 20
)

// reorderStackChecks returns an edited copy of the code section.
func reorderStackChecks(code []byte) ([]byte, error) {
	code = bytes.Clone(code)
	start := append(bytes.Clone(loadBound), opI32Const)
	changed := 0
	for rest := code; ; rest = rest[len(start):] {
		at := bytes.Index(rest, start)
		if at < 0 {
			break
		}
		rest = rest[at:]
		frameBytes, n := binary.Uvarint(rest[len(start):])
		if n <= 0 || frameBytes > maxFrameBytes || !bytes.HasPrefix(rest[len(start)+n:], compareSum) {
			continue
		}
		constant := bytes.Clone(rest[len(loadBound) : len(start)+n])
		copy(rest, append(append(constant, opI32Sub), loadBound...))
		changed++
	}
	if changed == 0 {
		return nil, errors.New("the module was built by a release of Go that this node does not know; upgrade forktree")
	}
	return code, nil
}
