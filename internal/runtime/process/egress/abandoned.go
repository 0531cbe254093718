package egress

import (
	"fmt"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// A connection that the server has closed is over, whatever its host does. But the relay
// sees only that the server has no more to say, after which it may still want an answer.
// So it asks the kernel, and then waits only while the host takes what was sent.
const (
	// hostLinger is for the host to close its side.
	hostLinger = time.Second
	// stalledLinger takes its place if the relay still has bytes for the host, which are then lost.
	stalledLinger = 30 * time.Second
	// longestOrphan bounds a connection whose instance has ended, so that a host which never closes it does not keep its permit for good.
	longestOrphan = time.Hour
)

// A host that still answers counts the connection until it closes it, as a database does until the
// query ends. So under a limit the host is probed, and waited for until it has missed a few probes.
const probePeriod, missedProbes = 2 * time.Second, 3

// An abandonment follows a connection from when its server has closed it.
type abandonment struct {
	closed          bool
	quiet, orphaned time.Duration
	acknowledged    uint64
}

// closeIfAbandoned is called every watchPeriod.
func (s *Session) closeIfAbandoned(c *connection, a *abandonment, host unix.TCPInfo) {
	if s.ctx.Err() != nil {
		a.orphaned += watchPeriod
	}
	if !a.closed {
		inside := c.inside.Load()
		a.closed = a.orphaned > 0 || mayBeClosed(inside) && s.config.Network.HasClosed(addressesOf(inside))
		if !a.closed {
			return
		}
		probing := net.KeepAliveConfig{Enable: true, Idle: probePeriod, Interval: probePeriod}
		_ = c.outside.Load().SetKeepAliveConfig(probing) // fails only if it is closed
	}
	answers := host.State != unix.BPF_TCP_CLOSE && host.Unacked == 0 && host.Probes < missedProbes
	a.quiet += watchPeriod
	if host.Bytes_acked != a.acknowledged || c.limited && answers {
		a.quiet, a.acknowledged = 0, host.Bytes_acked
	}
	switch {
	case a.orphaned >= longestOrphan:
		s.cut(c, fmt.Sprintf("the host still had it %v after the instance ended", longestOrphan))
	case !hasEnded(host) && a.quiet >= stalledLinger:
		s.cut(c, fmt.Sprintf("the host took nothing for %v, and what the server wrote last is lost", stalledLinger))
	case hasEnded(host) && a.quiet >= hostLinger:
		c.close() // the kernel goes on sending what it has, as the server's would
	}
}

// cut ends a connection so that its host cannot take what it has got for the whole.
func (s *Session) cut(c *connection, why string) {
	reset(c.outside.Load())
	if inside := c.inside.Load(); inside != nil {
		reset(inside)
	}
	s.sayOnce(fmt.Sprintf("a connection to %s was reset: %s", c.target, why))
}

// hasEnded reports whether the relay has come to the server's end, and given the kernel all that there is for a host.
func hasEnded(host unix.TCPInfo) bool {
	return host.State != unix.BPF_TCP_ESTABLISHED && host.State != unix.BPF_TCP_CLOSE_WAIT
}

func addressesOf(inside *net.TCPConn) (server, route netip.AddrPort) {
	return inside.RemoteAddr().(*net.TCPAddr).AddrPort(), inside.LocalAddr().(*net.TCPAddr).AddrPort()
}

// mayBeClosed is also true while bytes are unread, since the server's end may wait behind them.
func mayBeClosed(inside *net.TCPConn) bool {
	unread := 0
	control(inside, func(fd int) { unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return unread > 0 || infoOf(inside).State != unix.BPF_TCP_ESTABLISHED
}
