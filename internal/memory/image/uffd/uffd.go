// Package uffd is Linux's userfaultfd, through which a process decides what the
// pages of some memory hold when they are first touched, its own memory or
// another's. The thread that touched one waits until then.
//
// Addresses and lengths are whole pages, in the address space that opened the
// descriptor. Errors from the kernel are plain unix.Errno values.
package uffd

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/userfaultfd.h. The ioctl numbers are those of amd64 and arm64.
const (
	// IoctlAPI and IoctlRegister are all that Open needs of a sandbox.
	IoctlAPI      = 0xC018AA3F
	IoctlRegister = 0xC020AA00

	ioctlUnregister = 0x8010AA01
	ioctlWake       = 0x8010AA02
	ioctlCopy       = 0xC028AA03
	ioctlZero       = 0xC020AA04
	ioctlContinue   = 0xC020AA07

	apiVersion        = 0xAA
	userModeOnly      = 1
	featureMinorShmem = 1 << 10
)

// An FD is a userfaultfd's descriptor.
type FD uintptr

// Catch says which touches are reported.
type Catch uint64

const (
	Missing   Catch = 1 // of a page that does not exist
	Protected Catch = 2 // by a write, of one that has been write-protected
	Minor     Catch = 4 // of one that exists in shared memory, but is not yet mapped here
)

// Waking says whether filling pages also wakes the threads that wait for them.
type Waking uint64

const (
	AndWake  Waking = 0
	DontWake Waking = 1
)

type span struct{ start, length uint64 }

// Open returns a new descriptor that catches touches of some of this process's
// memory. It catches only those made in user mode, which needs no privilege.
func Open(start, length uint64, catch Catch) (FD, error) {
	opened, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|unix.O_NONBLOCK|userModeOnly, 0, 0)
	if errno != 0 {
		return 0, fmt.Errorf("opening a userfaultfd: %w", errno)
	}
	fd := FD(opened)
	api := struct{ version, features, ioctls uint64 }{version: apiVersion}
	if catch&Minor != 0 {
		api.features = featureMinorShmem
	}
	err := fd.ioctl(IoctlAPI, unsafe.Pointer(&api))
	if err == nil {
		err = fd.Register(start, length, catch)
	}
	if err != nil {
		fd.Close()
		return 0, fmt.Errorf("registering memory with a userfaultfd: %w", err)
	}
	return fd, nil
}

// Close closes the descriptor. Once the last copy is closed, missing pages read as zeros.
func (fd FD) Close() error { return unix.Close(int(fd)) }

// Register catches touches of one more range.
func (fd FD) Register(start, length uint64, catch Catch) error {
	arg := struct {
		span
		catch  Catch
		ioctls uint64
	}{span: span{start, length}, catch: catch}
	return fd.ioctl(IoctlRegister, unsafe.Pointer(&arg))
}

// Unregister leaves a range to the kernel again.
func (fd FD) Unregister(start, length uint64) error {
	return fd.ioctl(ioctlUnregister, unsafe.Pointer(&span{start, length}))
}

// Wake lets the threads that wait for pages in a range try again.
func (fd FD) Wake(start, length uint64) error {
	return fd.ioctl(ioctlWake, unsafe.Pointer(&span{start, length}))
}

// Copy creates pages that hold data. Each appears whole or not at all.
//
// It returns the bytes done, as Zero and MapExisting do. All three stop at a page
// that is there already, with EEXIST if that is the first and EAGAIN if not.
func (fd FD) Copy(start uint64, data []byte, waking Waking) (done uint64, err error) {
	arg := struct {
		start  uint64
		data   *byte // a pointer, so that the collector and a moving stack know of it
		length uint64
		waking Waking
		done   int64
	}{start: start, data: &data[0], length: uint64(len(data)), waking: waking}
	err = fd.ioctl(ioctlCopy, unsafe.Pointer(&arg))
	return uint64(max(arg.done, 0)), err
}

// Zero creates pages of zeros.
func (fd FD) Zero(start, length uint64, waking Waking) (done uint64, err error) {
	return fd.fill(ioctlZero, span{start, length}, waking)
}

// MapExisting maps the pages of the shared memory that is behind a range.
func (fd FD) MapExisting(start, length uint64, waking Waking) (done uint64, err error) {
	return fd.fill(ioctlContinue, span{start, length}, waking)
}

func (fd FD) fill(request uintptr, pages span, waking Waking) (done uint64, err error) {
	arg := struct {
		span
		waking Waking
		done   int64
	}{span: pages, waking: waking}
	err = fd.ioctl(request, unsafe.Pointer(&arg))
	return uint64(max(arg.done, 0)), err
}

// MaxProbe is the longest range that Probe takes.
const MaxProbe = 1 << 20

// Probe succeeds if a range lies in one registered mapping, and else gives ENOENT.
// It gives EAGAIN while an event is on its way, and ESRCH once the address space
// is no more, for which there is no event. It copies from nowhere, which can change nothing.
func (fd FD) Probe(start, length uint64) error {
	nowhere, err := unreadable()
	if err == nil {
		_, err = fd.Copy(start, nowhere[:length], DontWake)
	}
	if err == unix.EFAULT || err == unix.EEXIST { // the second is for a huge page
		return nil
	}
	return err
}

var unreadable = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, MaxProbe, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
})

func (fd FD) ioctl(request uintptr, arg unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(arg)); errno != 0 {
		return errno
	}
	return nil
}
