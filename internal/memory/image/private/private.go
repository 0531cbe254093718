// Package private is a clone's side of an image: its private mapping of the memory. It is apart
// from package image so that a clone's process need not initialise all that a node uses.
package private

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/memory/image/uffd"
)

// A Guard says which touches of an image's memory a clone must leave to the node.
type Guard int

const (
	GuardAll   Guard = iota // the first of each page; the zero value is the one that is always safe
	GuardHoles              // those of pages that do not exist
	GuardNone               // the image is whole
)

func (g Guard) catches() uffd.Catch {
	if g == GuardHoles {
		return uffd.Missing
	}
	return uffd.Missing | uffd.Minor
}

// Map maps an image's memory copy-on-write at addr,
// in place of whatever was there, with the guard that the image asked for. If it
// returns a userfaultfd, that must be passed to the node's Image.Watch.
//
// The clone must keep its own copy of that userfaultfd open for as long as the
// mapping lives. Once the last copy closes, as it would if the node held the
// only one and died, the kernel answers every fault with zeros.
//
// A system call that is handed an untouched page may fail with EFAULT instead of
// waiting, so touch or copy the bytes first.
func Map(memory *os.File, addr uintptr, size int64, guard Guard) (faults *os.File, err error) {
	size = memfile.RoundToPages(size)
	const flags = unix.MAP_PRIVATE | unix.MAP_FIXED | unix.MAP_NORESERVE
	_, _, errno := unix.Syscall6(unix.SYS_MMAP, addr, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, flags, memory.Fd(), 0)
	if errno != 0 {
		return nil, fmt.Errorf("mapping the image: %w", errno)
	}
	if guard == GuardNone {
		return nil, nil
	}
	// A core dump would read the holes. Failing to say so is harmless, as the
	// kernel then skips them for being registered.
	unix.Syscall(unix.SYS_MADVISE, addr, uintptr(size), unix.MADV_DONTDUMP)
	fd, err := uffd.Open(uint64(addr), uint64(size), guard.catches())
	if err != nil {
		// Unregistered, a stray touch would put zeros into the shared image.
		unix.Syscall(unix.SYS_MPROTECT, addr, uintptr(size), unix.PROT_NONE)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "userfaultfd"), nil
}

// MapPageByPage is for a mapping that needs no guard. Until the result
// is closed, a touch maps only its own page, so the page table shows what was
// touched. Otherwise one touch may map 2 MiB. The result is nil if the kernel cannot
// do that (before Linux 5.19), which only makes the table coarser.
func MapPageByPage(addr uintptr, size int64) *os.File {
	size = memfile.RoundToPages(size)
	unix.Syscall(unix.SYS_MADVISE, addr, uintptr(size), unix.MADV_NOHUGEPAGE)
	// The kernel maps no neighbours where pages may be write-protected. None ever
	// is, so no fault is reported.
	fd, err := uffd.Open(uint64(addr), uint64(size), uffd.Protected)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "userfaultfd")
}
