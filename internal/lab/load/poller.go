package load

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/rawio"
)

// A poller waits on many non-blocking sockets from one thread.
//
// Its frequent calls bypass Go's scheduler, whose monitor thread would otherwise
// wake for each of them and take a third of the generator's CPU.
type poller struct {
	// alone lets it keep its processor while it sleeps, which only a process
	// with no other work can afford. The runtime's signals still end the sleep.
	alone  bool
	fd     int
	lastID int32
	events [256]unix.EpollEvent
}

// A socket's id comes back in the Fd field of its events. Unlike a descriptor
// it is not reused, so a stale event cannot be taken for a newer socket's.
type socket struct {
	fd int
	id int32
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return &poller{fd: fd}, nil
}

func (p *poller) close() { unix.Close(p.fd) }

// wait sleeps until a socket is ready or the timeout has passed. It uses ppoll
// because epoll_wait counts in whole milliseconds.
func (p *poller) wait(timeout time.Duration) {
	if timeout <= 0 {
		return
	}
	limit, watched := unix.NsecToTimespec(int64(timeout)), []unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}
	if p.alone {
		unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched[0])), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
	} else {
		unix.Ppoll(watched, &limit, nil)
	}
}

// ready returns events without waiting, and whether there may be more.
func (p *poller) ready() (events []unix.EpollEvent, more bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return nil, true
	}
	return p.events[:n], int(n) == len(p.events)
}

// dial starts a connection, which reports an event once it is open or failed.
func (p *poller) dial(addr netip.AddrPort) (socket, error) {
	family, to := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: addr.Addr().As16(), Port: int(addr.Port())})
	if addr.Addr().Is4() {
		family, to = unix.AF_INET, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return socket{}, err
	}
	unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	// On one machine this socket may draw the port of a node that is down.
	// Without this the node could not listen there again.
	unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	p.lastID++
	if err = unix.Connect(fd, to); err == nil || err == unix.EINPROGRESS {
		err = unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLOUT, Fd: p.lastID})
	}
	if err != nil {
		unix.Close(fd)
		return socket{}, err
	}
	return socket{fd: fd, id: p.lastID}, nil
}

// isShortage reports whether a dial failed for want of something on this
// machine, which is not the node's fault.
func isShortage(err error) bool {
	switch err {
	case unix.EMFILE, unix.ENFILE, unix.ENOBUFS, unix.ENOMEM, unix.ENOSPC, unix.EADDRNOTAVAIL:
		return true
	}
	return false
}

func (p *poller) await(s socket, events uint32) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_MOD, s.fd, &unix.EpollEvent{Events: events, Fd: s.id})
}

// dialError says how the opening of a connection to addr ended.
func (s socket) dialError(addr netip.AddrPort) error {
	code, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if err != nil {
		return err
	} else if code != 0 {
		return unix.Errno(code)
	}
	// Dialling a closed local port often enough draws that same port, and TCP
	// then connects the socket to itself.
	if local, _ := unix.Getsockname(s.fd); addrOf(local) == addr {
		return errors.New("connection refused")
	}
	return nil
}

func addrOf(sa unix.Sockaddr) netip.AddrPort {
	switch sa := sa.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(sa.Addr), uint16(sa.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(sa.Addr), uint16(sa.Port))
	}
	return netip.AddrPort{}
}

// write writes what fits. With an error, nothing was written.
func (s socket) write(data []byte) (int, error) {
	n, err := rawio.Send(uintptr(s.fd), data)
	if err == unix.EAGAIN || err == unix.EINTR {
		return 0, nil
	}
	return n, err
}

// read returns what has arrived, which may be nothing, in buf.
func (s socket) read(buf []byte) ([]byte, error) {
	switch n, err := rawio.Receive(uintptr(s.fd), buf, 0); {
	case err == unix.EAGAIN || err == unix.EINTR:
		return nil, nil
	case err != nil:
		return nil, err
	case n == 0:
		return nil, io.EOF
	default:
		return buf[:n], nil
	}
}

// silence says how far an unanswered request got, as the kernel saw it.
func (s socket) silence(written, answerBegan bool) error {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	got := "the node's machine acknowledged it and no answer began"
	switch {
	case answerBegan:
		got = "its answer began"
	case !written:
		got = "it was written only in part"
	case info.Unacked > 0 || info.Notsent_bytes > 0:
		got = "it was written and the node's machine did not acknowledge it"
	}
	return fmt.Errorf("%w: %s, on a connection that had resent %d packets", errNoAnswer, got, info.Total_retrans)
}

func (s socket) close() { unix.Close(s.fd) }
