package cores

import (
	"time"

	"golang.org/x/sys/unix"
)

// ShortTurn is about what one request computes.
const ShortTurn = 400 * time.Microsecond

// GiveShortTurns lets a thread, and those that it starts, take a core from bulk work as soon as it wakes,
// where otherwise it would wait out that work's turn. Its share of the processor
// stays the same. Kernels before 6.12 ignore it. Thread 0 is the caller's.
func GiveShortTurns(thread int) {
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
		attr.Runtime = uint64(ShortTurn)
		_ = unix.SchedSetAttr(thread, attr, 0)
	}
}
