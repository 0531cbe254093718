package image

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/userfaultfd.h. The ioctl numbers are those of amd64 and arm64.
const (
	uffdAPI               = 0xAA
	uffdUserModeOnly      = 1
	uffdRegisterMissing   = 1
	uffdRegisterMinor     = 4
	uffdFeatureMinorShmem = 1 << 10
	uffdDontWake          = 1
	uffdEventPageFault    = 0x12

	ioctlAPI        = 0xC018AA3F
	ioctlRegister   = 0xC020AA00
	ioctlUnregister = 0x8010AA01
	ioctlContinue   = 0xC020AA07
	ioctlWake       = 0x8010AA02
	ioctlCopy       = 0xC028AA03

	uffdMessageSize   = 32
	uffdAddressOffset = 16 // of the faulting address, in a message
)

type uffdRange struct{ start, length uint64 }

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
	fd, err := register(uintptr(unsafe.Pointer(&r.mem[0])), int64(len(r.mem)), GuardAll)
	if err != nil {
		return fmt.Errorf("touched memory needs userfaultfd's minor faults (Linux 5.14 or later): %w", err)
	}
	return unix.Close(fd)
})

// register returns a new userfaultfd that catches touches of a range. It
// catches only those made in user mode, which is what needs no privilege.
func register(addr uintptr, size int64, guard Guard) (int, error) {
	r, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|unix.O_NONBLOCK|uffdUserModeOnly, 0, 0)
	if errno != 0 {
		return -1, fmt.Errorf("opening a userfaultfd: %w", errno)
	}
	fd := int(r)
	api := struct{ api, features, ioctls uint64 }{api: uffdAPI}
	register := struct {
		uffdRange
		mode, ioctls uint64
	}{uffdRange: uffdRange{uint64(addr), uint64(size)}, mode: uffdRegisterMissing}
	if guard != GuardHoles {
		api.features, register.mode = uffdFeatureMinorShmem, uffdRegisterMissing|uffdRegisterMinor
	}
	err := ioctl(fd, ioctlAPI, unsafe.Pointer(&api))
	if err == nil {
		err = ioctl(fd, ioctlRegister, unsafe.Pointer(&register))
	}
	if err != nil {
		unix.Close(fd)
		return -1, fmt.Errorf("registering memory with a userfaultfd: %w", err)
	}
	return fd, nil
}

// copyPages creates the pages of dst, which uffd has registered, from src. Each
// page appears whole or not at all. It fails with EEXIST on one that exists.
func copyPages(uffd int, dst, src []byte) error {
	for len(src) > 0 {
		arg := struct {
			dst, src *byte // pointers, so that the collector and a moving stack know of them
			length   uint64
			mode     uint64
			copied   int64
		}{dst: &dst[0], src: &src[0], length: uint64(len(src)), mode: uffdDontWake}
		err := ioctl(uffd, ioctlCopy, unsafe.Pointer(&arg))
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			return err
		}
		if arg.copied > 0 { // cut short; the next call says why, or carries on
			dst, src = dst[arg.copied:], src[arg.copied:]
		}
	}
	return nil
}

// mapExisting maps pages of the file that is behind a registered range, and
// returns how many bytes it did. It stops at a page that is mapped already,
// with EEXIST if that is the first.
func mapExisting(uffd int, addr uintptr, size int) (int, error) {
	arg := struct {
		uffdRange
		mode   uint64
		mapped int64
	}{uffdRange: uffdRange{uint64(addr), uint64(size)}, mode: uffdDontWake}
	err := ioctl(uffd, ioctlContinue, unsafe.Pointer(&arg))
	return int(max(arg.mapped, 0)), err
}

// unregister stops catching touches of a range, and wakes whoever waits.
func unregister(uffd int, addr uintptr, size int) error {
	arg := uffdRange{uint64(addr), uint64(size)}
	return errors.Join(ioctl(uffd, ioctlUnregister, unsafe.Pointer(&arg)), wakeRange(uffd, addr, size))
}

// wakeRange lets the threads that wait for pages in a range try again.
func wakeRange(uffd int, addr uintptr, size int) error {
	arg := uffdRange{uint64(addr), uint64(size)}
	return ioctl(uffd, ioctlWake, unsafe.Pointer(&arg))
}

func ioctl(fd int, request uintptr, arg unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(arg)); errno != 0 {
		return errno
	}
	return nil
}

func roundToPages(size int64) int64 {
	page := int64(unix.Getpagesize())
	return (size + page - 1) / page * page
}
