// Package memfile makes files that exist only in memory. Images and warm-ups are
// kept in them, since a process that is handed one can map it without a copy.
package memfile

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// New returns a file of zeros, whose pages cost nothing until they are touched.
// The name is only a label, which shows in /proc.
func New(name string, size int64) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("creating an in-memory file: %w", err)
	}
	if err := unix.Ftruncate(fd, size); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("sizing an in-memory file: %w", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// Seal fixes a file's size, and lets only the mappings that exist write to it, even
// if someone reopens it. F_SEAL_WRITE would insist that there are none, but fails
// at random while the kernel still holds a dead process's pages.
func Seal(file *os.File) error {
	const seals = unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_FUTURE_WRITE | unix.F_SEAL_SEAL
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, seals); err != nil {
		return fmt.Errorf("sealing an in-memory file: %w", err)
	}
	return nil
}

// Reopen returns a read-only descriptor of the same file.
func Reopen(file *os.File) (*os.File, error) {
	return os.Open(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
}

// Fill returns what write puts in a new file. The bytes are read-only, lie outside Go's
// heap, which would otherwise grow to twice their size, and last until release is called.
func Fill(name string, write func(*os.File) error) (content []byte, release func(), err error) {
	file, err := New(name, 0)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if err := write(file); err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, func() {}, err
	}
	if content, err = unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, nil, fmt.Errorf("mapping an in-memory file: %w", err)
	}
	return content, func() { _ = unix.Munmap(content) }, nil // it fails only on bad arguments
}

// RoundToPages returns the bytes of the pages that a size takes.
func RoundToPages(size int64) int64 {
	page := int64(os.Getpagesize())
	return (size + page - 1) / page * page
}
