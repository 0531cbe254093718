package pager

import (
	"encoding/binary"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/userfaultfd.h. The ioctl numbers are those of amd64 and arm64.
const (
	eventFault  = 0x12
	eventFork   = 0x13
	eventRemap  = 0x14
	eventRemove = 0x15
	eventUnmap  = 0x16

	ioctlWake     = 0x8010AA02
	ioctlCopy     = 0xC028AA03
	ioctlZero     = 0xC020AA04
	ioctlRegister = 0xC020AA00
	ioctlContinue = 0xC020AA07

	registerMissing, registerMinor = 1, 4

	messageSize = 32
)

// A message is a struct uffd_msg: an event, and up to three arguments.
type message []byte

func (m message) event() byte      { return m[0] }
func (m message) arg(i int) uint64 { return binary.NativeEndian.Uint64(m[8+8*i:]) }
func (m message) childFD() int     { return int(binary.NativeEndian.Uint32(m[8:])) }

// A filler makes pages appear, and wakes whoever waits for them. It returns the
// bytes done, which may fall short.
type filler func(uffd uintptr, addr, length uint64) (uint64, unix.Errno)

// plainly returns the filler for a request that needs no data.
func plainly(request uintptr) filler {
	return func(uffd uintptr, addr, length uint64) (uint64, unix.Errno) {
		arg := struct {
			start, length, mode uint64
			done                int64
		}{start: addr, length: length}
		errno := ioctl(uffd, request, unsafe.Pointer(&arg))
		return uint64(max(arg.done, 0)), errno
	}
}

var withZeros, withMappedPages = plainly(ioctlZero), plainly(ioctlContinue)

// withCopyOf returns the filler for data that belongs at start.
func withCopyOf(data []byte, start uint64) filler {
	return func(uffd uintptr, addr, length uint64) (uint64, unix.Errno) {
		arg := struct {
			dst          uint64
			src          *byte // a pointer, so that the collector and a moving stack know of it
			length, mode uint64
			done         int64
		}{dst: addr, src: &data[addr-start:][:length][0], length: length}
		errno := ioctl(uffd, ioctlCopy, unsafe.Pointer(&arg))
		return uint64(max(arg.done, 0)), errno
	}
}

// Guard has every first touch of a shared extent reported. It must come after
// the process has mapped them, and before it runs.
func Guard(uffd int, extents Extents) error {
	for _, e := range extents {
		if arg := [4]uint64{e.Start, e.End - e.Start, registerMissing | registerMinor}; e.Shared {
			if errno := ioctl(uintptr(uffd), ioctlRegister, unsafe.Pointer(&arg)); errno != 0 {
				return fmt.Errorf("guarding shared memory, which needs Linux 5.14 or later: %w", errno)
			}
		}
	}
	return nil
}

func wake(uffd uintptr, page uint64) {
	arg := [2]uint64{page, pageSize}
	ioctl(uffd, ioctlWake, unsafe.Pointer(&arg)) // fails only when the process is gone
}

// ended reports whether the address space is no more. The kernel sends no event
// for that, so this copies from nowhere, which can change nothing.
func ended(uffd uintptr) bool {
	const anyPage = 1 << 20
	arg := [5]uint64{anyPage, anyPage, pageSize}
	if nowhere, err := unreadablePage(); err == nil {
		arg[1] = uint64(uintptr(unsafe.Pointer(&nowhere[0])))
		return ioctl(uffd, ioctlCopy, unsafe.Pointer(&arg)) == unix.ESRCH
	}
	return false
}

var unreadablePage = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, int(pageSize), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
})

func ioctl(fd, request uintptr, arg unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(arg))
	return errno
}
