package egress

import (
	"time"

	"golang.org/x/sys/unix"
)

// A server's keep-alive probes and its bytes are acknowledged by the node, whatever has become of the host.
// So its settings are copied to the connection that can fail. The kernel counts both from when they should
// have begun, and finding a socket may take a search, so nothing is copied while the host answers.
// Drivers make their settings as they connect, so looks soon become rare.
const firstLook, lookGrowth, rarestLook = time.Second, 4, 5 * time.Minute

// timeouts are the options by which a socket finds that its peer is gone.
type timeouts struct {
	keepAlive, idleSeconds, intervalSeconds, probes int
	userMilliseconds                                int
}

// ownTimeouts are those of a net.Dialer.
var ownTimeouts = timeouts{keepAlive: 1, idleSeconds: 15, intervalSeconds: 15, probes: 9}

func (t *timeouts) each(f func(level, option int, value *int)) {
	f(unix.SOL_TCP, unix.TCP_USER_TIMEOUT, &t.userMilliseconds)
	f(unix.SOL_TCP, unix.TCP_KEEPCNT, &t.probes)
	f(unix.SOL_TCP, unix.TCP_KEEPINTVL, &t.intervalSeconds)
	f(unix.SOL_SOCKET, unix.SO_KEEPALIVE, &t.keepAlive)
	f(unix.SOL_TCP, unix.TCP_KEEPIDLE, &t.idleSeconds) // last, since it sets the timer by how long the socket has been idle
}

// patienceSeconds is how long keep-alive takes to find a dead host. With a user time-out the kernel
// ignores the count of probes, and gives up after the first, once that time-out has passed too.
func (t timeouts) patienceSeconds() int {
	if t.userMilliseconds > 0 {
		return t.idleSeconds + t.intervalSeconds
	}
	return t.idleSeconds + t.probes*t.intervalSeconds
}

// forHost takes a server's. Its keep-alive is used only if it finds a dead host sooner than the node's own, which also frees its permit.
func (t timeouts) forHost() timeouts {
	patience := ownTimeouts.patienceSeconds()
	if t.keepAlive != 0 && t.patienceSeconds() < patience {
		return t
	}
	own := ownTimeouts
	own.userMilliseconds = t.userMilliseconds
	own.idleSeconds += patience - own.patienceSeconds() // so that a user time-out does not end an idle connection sooner
	if t.keepAlive != 0 && t.userMilliseconds > 0 {     // its probes may be what keeps a firewall from forgetting the connection
		own.idleSeconds = min(own.idleSeconds, t.idleSeconds)
	}
	return own
}

// A timeoutCopier gives one connection to a host its server's timeouts.
type timeoutCopier struct {
	current       timeouts
	waited, pause time.Duration // since the last copy, and before the next
}

func newTimeoutCopier() timeoutCopier { return timeoutCopier{current: ownTimeouts, pause: firstLook} }

// isInDoubt reports whether any timeout could be running. No keep-alive begins in under a second.
func isInDoubt(host unix.TCPInfo) bool {
	return time.Duration(host.Last_data_recv)*time.Millisecond >= time.Second || host.Retransmits > 0 || host.Notsent_bytes > 0
}

// look is called every watchPeriod.
func (t *timeoutCopier) look(network Network, c *connection, host unix.TCPInfo) {
	t.waited += watchPeriod
	if t.waited < t.pause || !isInDoubt(host) {
		return
	}
	var wanted timeouts
	server, route := addressesOf(c.inside.Load())
	found := network.WithSocket(server, route, func(fd int) {
		wanted.each(func(level, option int, value *int) { *value, _ = unix.GetsockoptInt(fd, level, option) })
	})
	if !found {
		return
	}
	t.waited, t.pause = 0, min(t.pause*lookGrowth, rarestLook)
	if wanted = wanted.forHost(); wanted != t.current {
		t.current = wanted
		control(c.outside.Load(), func(fd int) {
			wanted.each(func(level, option int, value *int) { _ = unix.SetsockoptInt(fd, level, option, *value) })
		})
	}
}
