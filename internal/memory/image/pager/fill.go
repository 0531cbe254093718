package pager

import (
	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// A filler makes pages appear, and wakes whoever waits for them. It returns the
// bytes done, which may fall short.
type filler func(fd uffd.FD, addr, length uint64) (uint64, error)

func withZeros(fd uffd.FD, addr, length uint64) (uint64, error) {
	return fd.Zero(addr, length, uffd.AndWake)
}

func withMappedPages(fd uffd.FD, addr, length uint64) (uint64, error) {
	return fd.MapExisting(addr, length, uffd.AndWake)
}

// withCopyOf returns the filler for data that belongs at start.
func withCopyOf(data []byte, start uint64) filler {
	return func(fd uffd.FD, addr, length uint64) (uint64, error) {
		return fd.Copy(addr, data[addr-start:][:length], uffd.AndWake)
	}
}
