package reserve

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func fill(t *testing.T, c *Cushion, bytes int64) (held int64) {
	t.Helper()
	c.Keep(bytes)
	for missing := int64(1); missing > 0 && t.Context().Err() == nil; time.Sleep(time.Millisecond) {
		held, missing = c.Bytes()
	}
	return held
}

func TestCushionIsTouchedAndGoesAPieceAtATime(t *testing.T) {
	const size = piece + 2*cushionStep
	c := NewCushion(t.Context())
	if held := fill(t, c, size+1); held != size {
		t.Fatalf("it holds %d bytes, want %d", held, size)
	}
	present := make([]byte, cushionStep/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&c.steps[0][0])), cushionStep, uintptr(unsafe.Pointer(&present[0])))
	if errno != 0 || present[len(present)-1]&1 == 0 {
		t.Errorf("its pages are not there: %v", errno)
	}
	for _, want := range []int64{size - piece, 0, 0} {
		c.Give()
		if wait, _ := c.step(); wait < calm/2 {
			t.Errorf("it would touch more in %v", wait)
		}
		if held, missing := c.Bytes(); held != want || missing != size-want {
			t.Errorf("it holds %d bytes and lacks %d, want it to hold %d", held, missing, want)
		}
	}
}

func TestCushionShrinksAtOnceWithItsLimit(t *testing.T) {
	c := NewCushion(t.Context())
	fill(t, c, 3*cushionStep)
	for limit, want := int64(2*cushionStep), int64(2*cushionStep); limit > -2*cushionStep; limit, want = limit-cushionStep, max(want-cushionStep, 0) {
		c.Keep(limit)
		if held, missing := c.Bytes(); held != want || missing != 0 {
			t.Errorf("under a limit of %d it holds %d bytes and lacks %d", limit, held, missing)
		}
	}
}
