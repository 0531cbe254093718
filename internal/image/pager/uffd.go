package pager

import (
	"encoding/binary"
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

	ioctlWake = 0x8010AA02
	ioctlCopy = 0xC028AA03
	ioctlZero = 0xC020AA04

	messageSize = 32
)

// A message is a struct uffd_msg: an event, and up to three arguments.
type message []byte

func (m message) event() byte      { return m[0] }
func (m message) arg(i int) uint64 { return binary.NativeEndian.Uint64(m[8+8*i:]) }
func (m message) childFD() int     { return int(binary.NativeEndian.Uint32(m[8:])) }

// fill creates pages at addr from data, or of zeros if that is nil, and wakes
// whoever waits for them. It returns the bytes done, which may fall short.
func fill(uffd uintptr, addr, length uint64, data []byte) (uint64, unix.Errno) {
	if data == nil {
		arg := struct {
			start, length, mode uint64
			done                int64
		}{start: addr, length: length}
		errno := ioctl(uffd, ioctlZero, unsafe.Pointer(&arg))
		return uint64(max(arg.done, 0)), errno
	}
	arg := struct {
		dst          uint64
		src          *byte // a pointer, so that the collector and a moving stack know of it
		length, mode uint64
		done         int64
	}{dst: addr, src: &data[:length][0], length: length}
	errno := ioctl(uffd, ioctlCopy, unsafe.Pointer(&arg))
	return uint64(max(arg.done, 0)), errno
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
