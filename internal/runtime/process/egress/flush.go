package egress

import (
	"fmt"
	"maps"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	flushPeriod = 10 * time.Millisecond
	// flushBuffer is more than the two sockets between a server and the relay hold, with the kernel's usual limits.
	flushBuffer = 64 << 20
)

// track has Flush wait for a connection, until forget is called.
func (r *Relay) track(c *connection, s *Session) (forget func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.carried == nil {
		r.carried = map[*connection]*Session{}
	}
	r.carried[c] = s
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.carried, c)
	}
}

// Flush is for a node that is about to exit, once its instances have ended. It gives the kernel all that they
// wrote, since that goes on sending without the node. The machine or its network may end with the node, though,
// so it also waits for hosts that are taking it, up to a limit. What the kernel does not have by then is cut.
func (r *Relay) Flush(limit time.Duration) {
	r.mu.Lock()
	left := maps.Clone(r.carried)
	r.mu.Unlock()
	for c := range left {
		control(c.outside.Load(), func(fd int) {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, flushBuffer) // without it, only the wait helps
		})
	}
	for until := time.Now().Add(limit); ; time.Sleep(flushPeriod) {
		maps.DeleteFunc(left, func(c *connection, _ *Session) bool { return isDelivered(c.outside.Load()) })
		if len(left) == 0 || time.Now().After(until) {
			break
		}
	}
	for c, s := range left {
		if hasEnded(infoOf(c.outside.Load())) {
			s.sayOnce(fmt.Sprintf("the node stops before %s has taken what the server wrote last; its machine goes on sending that", c.target))
		} else {
			s.cut(c, fmt.Sprintf("the node has waited %v to stop, and what the server wrote last is lost", limit))
		}
	}
}

// isDelivered reports whether a host has acknowledged every byte that the server will send. It is true of a socket that is closed.
func isDelivered(outside *net.TCPConn) bool {
	const end = 1 // which counts as a byte
	ended, queued := hasEnded(infoOf(outside)), 0
	control(outside, func(fd int) { queued, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	return ended && queued <= end
}
