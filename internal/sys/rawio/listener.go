package rawio

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// options are those that package net gives a connection that it accepts.
var options = []struct{ level, name, value int }{
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 15},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
}

// SetOption is setsockopt(2), for a number.
func SetOption(fd uintptr, level, name, value int) error {
	number := int32(value)
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, uintptr(level), uintptr(name), uintptr(unsafe.Pointer(&number)), unsafe.Sizeof(number), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// A Listener accepts Sockets by raw calls. Once woken, the monitor thread would look in every 70 µs through all of a TLS handshake.
type Listener struct {
	file *os.File
	raw  syscall.RawConn
	addr net.Addr
}

// TakeOver closes the listener, whose socket lives on in the new one. After an error it is as it was.
func TakeOver(listener *net.TCPListener) (*Listener, error) {
	file, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	raw, _ := file.SyscallConn() // fails only for a nil file
	return &Listener{file, raw, listener.Addr()}, nil
}

func (l *Listener) Addr() net.Addr                        { return l.addr }
func (l *Listener) Close() error                          { return l.file.Close() }
func (l *Listener) SyscallConn() (syscall.RawConn, error) { return l.raw, nil }

func (l *Listener) Accept() (net.Conn, error) {
	var (
		fd    uintptr
		errno syscall.Errno
		peer  unix.RawSockaddrInet6
	)
	if l.raw.Read(func(listener uintptr) (done bool) {
		for errno = unix.EINTR; errno == unix.EINTR || errno == unix.ECONNABORTED; {
			size := uint32(unsafe.Sizeof(peer))
			fd, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, listener, uintptr(unsafe.Pointer(&peer)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		}
		return errno != unix.EAGAIN
	}) != nil {
		return nil, net.ErrClosed // since it has no deadline
	}
	if errno != 0 {
		return nil, os.NewSyscallError("accept4", errno)
	}
	for _, option := range options {
		_ = SetOption(fd, option.level, option.name, option.value) // if the peer has gone, the first read says so
	}
	return &accepted{os.NewFile(fd, "tcp"), l.addr, addressOf(&peer)}, nil
}

// addressOf takes either version of IP. Both have the port in the same place.
func addressOf(raw *unix.RawSockaddrInet6) *net.TCPAddr {
	ip := netip.AddrFrom16(raw.Addr)
	if raw.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr)
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:])))
}

// An accepted socket is in Go's poller as a file, since only package net's own calls can make a net.TCPConn.
type accepted struct {
	*os.File
	listener, peer net.Addr
}

func (a *accepted) LocalAddr() net.Addr  { return a.listener }
func (a *accepted) RemoteAddr() net.Addr { return a.peer }

func (a *accepted) CloseWrite() error { return CloseWrite(a.File) }
