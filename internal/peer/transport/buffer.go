package transport

import (
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxSendBuffer lets eight stripes fill 10 Gbit/s over 100 ms.
	maxSendBuffer = 32 << 20
	// maxUnsent keeps a large buffer for bytes that are in flight, so that it
	// takes memory only on a path that needs it.
	maxUnsent = 1 << 20
	// littleUnsent takes 10 ms to leave at 100 Mbit/s.
	littleUnsent = 128 << 10
)

// ShortWindow is the bytes in flight on a stream within a site. It lets eight stripes
// fill 10 Gbit/s over 3 ms. The kernel grants no more than net.core.rmem_max.
const ShortWindow = 512 << 10

// widenSendBuffer lets a connection have more bytes in flight than the kernel
// would choose, which by default is 4 MB. Setting a size turns the kernel's
// own tuning off, so it is left alone unless the system permits a larger one.
func widenSendBuffer(conn net.Conn) {
	// The kernel doubles what it is asked for, after applying this limit.
	size, tuned := min(2*lastSysctlField("net/core/wmem_max"), maxSendBuffer), lastSysctlField("net/ipv4/tcp_wmem")
	if tuned == 0 || size <= tuned {
		return
	}
	if setOption(conn, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) {
		setOption(conn, unix.SOL_SOCKET, unix.SO_SNDBUF, size/2)
	}
}

// KeepQueuesShort lets the peer of a plain connection have ShortWindow on its way to this end.
func KeepQueuesShort(conn net.Conn) { clampWindow(conn, ShortWindow) }

func clampWindow(conn net.Conn, window int) {
	// Fixing the buffer stops the kernel's tuning, which would lift the clamp.
	setOption(conn, unix.SOL_SOCKET, unix.SO_RCVBUF, window)
	setOption(conn, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, window)
}

// KeepLittleUnsent has writes wait rather than line up in the kernel, so that
// the writer can still let an urgent message go first. It limits nothing in flight.
func (c *Conn) KeepLittleUnsent() {
	setOption(c.NetConn(), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, littleUnsent)
}

// setOption reports whether it set a socket option. A connection without it is
// only slower, and a modelled link has no socket to set it on.
func setOption(conn net.Conn, level, option, value int) (set bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { set = unix.SetsockoptInt(int(fd), level, option, value) == nil })
	}
	return set
}

// lastSysctlField returns 0 if the setting cannot be read.
func lastSysctlField(name string) int {
	text, _ := os.ReadFile("/proc/sys/" + name)
	fields := strings.Fields(string(text))
	if len(fields) == 0 {
		return 0
	}
	n, _ := strconv.Atoi(fields[len(fields)-1])
	return n
}
