package image

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// LazySupported reports whether this process may use userfaultfd on shared
// memory. If it may not, images still work but clones must wait until they are
// whole.
func LazySupported() error { return lazySupported() }

var lazySupported = sync.OnceValue(func() error {
	r, err := newRegion("forktree-probe", int64(unix.Getpagesize()), true)
	if err != nil {
		return fmt.Errorf("lazy forks need userfaultfd (Linux 5.11 or later, and a seccomp profile that allows it): %w", err)
	}
	r.close()
	return nil
})

// denseSupported reports whether lazy clones, where they work at all, also work
// on a dense image.
var denseSupported = sync.OnceValue(func() error {
	if LazySupported() != nil {
		return nil
	}
	r, err := newRegion("forktree-probe", int64(unix.Getpagesize()), false)
	if err != nil {
		return err
	}
	defer r.close()
	fd, err := uffd.Open(addressOf(r.mem), uint64(len(r.mem)), uffd.Missing|uffd.Minor)
	if err != nil {
		return fmt.Errorf("touched memory needs userfaultfd's minor faults (Linux 5.14 or later): %w", err)
	}
	return fd.Close()
})
