package outbound

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// ServerPorts counts the ports that the servers of the function with this name use up.
type ServerPorts string

// Closing comes before the node ends its side of a connection to a "host:port".
func (s ServerPorts) Closing(conn *net.TCPConn, target string) {
	if nodesPorts().wouldHoldPort(conn) {
		nodesPorts().hold(time.Now(), string(s), target)
	}
}

// Confine takes a socket that has yet to connect, and leaves an eighth of the range to others if the function is over its budget.
// It is the kernel that refuses, and only when those ports are really held: a host that resets frees them at once.
func (s ServerPorts) Confine(fd int) {
	if l := nodesPorts(); l.overBudget(time.Now(), string(s)) {
		last := l.first + l.ports*7/8 - 1
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, last<<16|l.first) // Linux has it since 6.3
	}
}
