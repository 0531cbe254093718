package image

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// residentBytes is how much of a mapping has pages.
func residentBytes(t *testing.T, mapping []byte) (bytes int) {
	pages := make([]byte, len(mapping)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, page := range pages {
		bytes += int(page&1) * os.Getpagesize()
	}
	return bytes
}

func TestKeepingAPayloadCreatesOnlyItsOwnPages(t *testing.T) {
	const size = 4 * hugePageSize
	for name, allocate := range map[string]func(*testing.T) []byte{
		"a fresh arena": func(t *testing.T) []byte {
			arena, err := newArena(size)
			if err != nil {
				t.Fatal(err)
			}
			return arena
		},
		"an unfinished blank's": func(t *testing.T) []byte {
			b, err := NewBlank(Size{Arena: size})
			if err != nil {
				t.Skip(err)
			}
			defer b.Close()
			return b.takeArena(size)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := payloads{arena: allocate(t), spans: make([]span, 1)}
			defer p.drop()
			p.used.Store(size / 2) // a huge page would fit here, wherever the arena begins
			payload := make([]byte, 4*os.Getpagesize())
			p.keep(0, payload)
			if got := residentBytes(t, p.arena); got > len(payload) {
				t.Errorf("a payload of %d bytes created %d", len(payload), got)
			}
		})
	}
}
