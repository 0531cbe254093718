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
	// shortWindow lets eight stripes fill 10 Gbit/s over 3 ms.
	shortWindow = 512 << 10
)

// widenSendBuffer lets a connection have more bytes in flight than the kernel
// would choose, which by default is 4 MB. Setting a size turns the kernel's
// own tuning off, so it is left alone unless the system permits a larger one.
func widenSendBuffer(conn net.Conn) {
	tcp, ok := conn.(syscall.Conn) // a modelled link is not one
	if !ok {
		return
	}
	// The kernel doubles what it is asked for, after applying this limit.
	size, tuned := min(2*lastSysctlField("net/core/wmem_max"), maxSendBuffer), lastSysctlField("net/ipv4/tcp_wmem")
	raw, err := tcp.SyscallConn()
	if err != nil || tuned == 0 || size <= tuned {
		return
	}
	_ = raw.Control(func(fd uintptr) { // on failure the connection is only slower
		if unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) == nil {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, size/2)
		}
	})
}

// KeepQueuesShort limits the bytes that a nearby peer may have on their way to this
// end. What a short path cannot hold only waits in its queues, and page faults and
// forwarded requests wait behind it.
func (c *Conn) KeepQueuesShort() { KeepQueuesShort(c.NetConn()) }

// KeepQueuesShort does the same for a plain connection.
func KeepQueuesShort(conn net.Conn) {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // on failure the queues are only longer
			// Fixing the buffer stops the kernel's tuning, which would lift the clamp.
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, shortWindow)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, shortWindow)
		})
	}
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
