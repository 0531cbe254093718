package egress

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// A connection that the server has closed is over, whatever its host does. But the relay
// sees only that the server has no more to say, after which it may still want an answer.
// So it asks the kernel, and then waits only while the host takes what was sent.
const (
	abandonedPeriod = 250 * time.Millisecond

	// hostLinger is for the host to close its side.
	hostLinger = time.Second
	// stalledLinger takes its place if the relay still has bytes for the host, which are then lost.
	stalledLinger = 30 * time.Second
)

// A host that still answers counts the connection until it closes it, as a database does until the
// query ends. So under a limit the host is probed, and waited for until it has missed a few probes.
const probePeriod, missedProbes = 2 * time.Second, 3

// closeIfAbandoned runs until carried is closed. It counts looks and not time, so that a freeze of the node uses up only one.
func (s *Session) closeIfAbandoned(c *connection, carried <-chan struct{}) {
	inside, outside := c.inside.Load(), c.outside.Load()
	server, route := inside.RemoteAddr().(*net.TCPAddr).AddrPort(), inside.LocalAddr().(*net.TCPAddr).AddrPort()
	var closed bool
	var quiet time.Duration
	var acknowledged uint64
	for ticks := time.Tick(abandonedPeriod); ; {
		select {
		case <-carried:
			return
		case <-ticks:
		}
		if !closed {
			if closed = mayBeClosed(inside) && s.config.Network.HasClosed(server, route); !closed {
				continue
			}
			_ = outside.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probePeriod, Interval: probePeriod}) // fails only if it is closed
		}
		host := infoOf(outside)
		answers := host.State != unix.BPF_TCP_CLOSE && host.Unacked == 0 && host.Probes < missedProbes
		if quiet += abandonedPeriod; host.Bytes_acked != acknowledged || c.limited && answers {
			quiet, acknowledged = 0, host.Bytes_acked
		}
		switch host.State {
		case unix.BPF_TCP_ESTABLISHED, unix.BPF_TCP_CLOSE_WAIT: // the relay has not come to the server's end
			if quiet >= stalledLinger {
				reset(outside)
				reset(inside)
			}
		default:
			if quiet >= hostLinger {
				c.close() // the kernel goes on sending what it has, as the server's would
			}
		}
	}
}

// mayBeClosed is also true while bytes are unread, since the server's end may wait behind them.
func mayBeClosed(inside *net.TCPConn) bool {
	unread := 0
	control(inside, func(fd int) { unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return unread > 0 || infoOf(inside).State != unix.BPF_TCP_ESTABLISHED
}
