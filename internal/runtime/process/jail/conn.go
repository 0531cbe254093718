package jail

import (
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/rawio"
)

// A Conn is a TCP connection into a cell.
type Conn struct {
	*os.File
	small  *rawio.Conn // reads and writes File
	cell   *Cell
	server netip.AddrPort
}

// NewConn takes over a connected socket that does not block, and belongs to no cell.
func NewConn(socket *os.File) Conn {
	return Conn{File: socket, small: rawio.Wrap(fileSocket{socket})}
}

// fileSocket spares a connection the calls by which package net would learn its addresses.
type fileSocket struct{ *os.File }

func (s fileSocket) CloseWrite() error  { return Conn{File: s.File}.CloseWrite() }
func (fileSocket) LocalAddr() net.Addr  { return &net.TCPAddr{IP: Peer.AsSlice()} }
func (fileSocket) RemoteAddr() net.Addr { return nil }

func (c Conn) Read(p []byte) (int, error)  { return c.small.Read(p[:min(len(p), rawio.SmallBytes)]) }
func (c Conn) Write(p []byte) (int, error) { return c.small.Write(p) }

// CloseWrite shuts the sending half.
func (c Conn) CloseWrite() error { return rawio.CloseWrite(c.File) }

// control does nothing if the connection is closed.
func (c Conn) control(use func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// Pending reads what has come, and never waits. It reports whether the connection is still open.
func (c Conn) Pending(p []byte) (n int, open bool) {
	n, err := c.small.ReadNow(p)
	return n, err == nil
}

// Refused takes a connection whose orderly end has been read, and reports whether the server had closed it before the last bytes
// were written. Its end would otherwise have acknowledged them, and had it only shut its sending half, they would have caused no reset.
func (c Conn) Refused(written int) (refused bool) {
	c.control(func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		unacknowledged, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		refused = err == nil && info.State == unix.BPF_TCP_CLOSE && unacknowledged == written
	})
	return refused
}

// Acknowledge sends at once what a connection would delay by 40 ms or more, and does so until the next write. A server
// without TCP_NODELAY holds back the rest of its answer until then.
func (c Conn) Acknowledge() {
	c.control(func(fd int) { _ = rawio.SetOption(uintptr(fd), unix.SOL_TCP, unix.TCP_QUICKACK, 1) })
}
