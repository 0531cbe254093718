package wasm

import (
	"cmp"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/rawio"
)

// A socket is the node's end of a worker's socket pair. It waits in Go's poller,
// so it has deadlines and holds no thread. It is for one goroutine at a time.
//
// Go would watch the socket for room to write as well, and the kernel reports
// that whenever the worker reads: a needless wake-up for every request. So Go is
// given an epoll set, which watches only for what is awaited.
type socket struct {
	file  *os.File // blocking, to keep it out of the poller; no call on it waits
	fd    uintptr
	set   *os.File
	ready syscall.RawConn // of set
}

// newSocket takes over file, unless it fails.
func newSocket(file *os.File) (*socket, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(set, true) // so that Go polls it; if not, SetDeadline fails below
	s := &socket{file: file, fd: file.Fd(), set: os.NewFile(uintptr(set), "epoll")}
	if s.ready, err = s.set.SyscallConn(); err == nil {
		err = s.SetDeadline(time.Time{})
	}
	if err == nil {
		err = s.watch(unix.EPOLL_CTL_ADD, unix.EPOLLIN)
	}
	if err != nil {
		s.set.Close()
		return nil, err
	}
	return s, nil
}

func (s *socket) watch(operation int, events uint32) (err error) {
	if closed := s.ready.Control(func(set uintptr) {
		err = unix.EpollCtl(int(set), operation, int(s.fd), &unix.EpollEvent{Events: events})
	}); closed != nil {
		return closed
	}
	return os.NewSyscallError("epoll_ctl", err)
}

func (s *socket) SetDeadline(t time.Time) error { return s.set.SetReadDeadline(t) }

// Close closes the set first. That waits for a call in progress, and fails
// later ones before they can use the socket's number.
func (s *socket) Close() {
	s.set.Close()
	s.file.Close()
}

func (s *socket) Read(data, control []byte) (n, controlBytes int, err error) {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(min(len(data), rawio.SmallBytes))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: &control[0]}
	var errno syscall.Errno
	err = s.ready.Read(func(uintptr) bool {
		message.SetControllen(len(control))
		var got uintptr
		got, _, errno = unix.RawSyscall(unix.SYS_RECVMSG, s.fd, uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
		n = int(got)
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("recvmsg", errno)
	}
	if err != nil {
		return 0, 0, err
	}
	return n, int(message.Controllen), nil
}

func (s *socket) Write(data, control []byte) (n int, err error) {
	var sendErr, watchErr error
	full := false
	err = s.ready.Read(func(uintptr) bool {
		if n, sendErr = s.send(data, control); sendErr == unix.EAGAIN && !full {
			full, watchErr = true, s.watch(unix.EPOLL_CTL_MOD, unix.EPOLLOUT)
			// Room that came before the watch wakes nobody, if the set still lists
			// the socket as ready from an earlier time.
			n, sendErr = s.send(data, control)
		}
		return sendErr != unix.EAGAIN || watchErr != nil
	})
	if full && watchErr == nil {
		watchErr = s.watch(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
	}
	return n, cmp.Or(err, watchErr, os.NewSyscallError("sendmsg", sendErr))
}

func (s *socket) send(data, control []byte) (int, error) {
	if control == nil && len(data) <= rawio.SmallBytes {
		return rawio.Send(s.fd, data)
	}
	return unix.SendmsgN(int(s.fd), data, control, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}
