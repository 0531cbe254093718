package pager

import (
	"fmt"

	"github.com/forktree/forktree/internal/image/uffd"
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

// Guard has every first touch of a shared extent reported to a process's userfaultfd.
// It must come once the whole tree has been restored, and before it runs.
// Intercepted calls are the restorer's until then, and are simply let through.
func (p *Pager) Guard(fd int, extents Extents) error {
	for _, e := range extents {
		if !e.Shared {
			continue
		}
		if err := uffd.FD(fd).Register(e.Start, e.End-e.Start, uffd.Missing|uffd.Minor); err != nil {
			return fmt.Errorf("guarding shared memory, which needs Linux 5.14 or later: %w", err)
		}
	}
	p.guarded.Store(true)
	return nil
}
