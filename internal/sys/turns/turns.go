// Package turns sets how long a thread's turns on a core are.
package turns

import (
	"time"

	"golang.org/x/sys/unix"
)

// short is about what one request computes.
const short = 400 * time.Microsecond

// Shorten lets a thread, and those that it starts, take a core from bulk work as soon as it wakes,
// where otherwise it would wait out that work's turn. Its share of the processor
// stays the same. Kernels before 6.12 ignore it. Thread 0 is the caller's.
func Shorten(thread int) {
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
		attr.Runtime = uint64(short)
		_ = unix.SchedSetAttr(thread, attr, 0)
	}
}
