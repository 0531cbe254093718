package transport

import (
	"math/bits"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// linkQueue is how long a queue the chunks on their way to a node may form at its link.
	linkQueue = 15 * time.Millisecond
	// With fewer than leastSegments in flight, a sender would wait for delayed acknowledgements.
	leastSegments = 4
)

// An intake shares a node's link among the connections that bring it chunks, by their receive
// windows. Left to themselves, twenty senders overflow a slow link's queue. Forwarded requests
// then lose packets too, and a parent that waits to send one again seems frozen.
type intake struct {
	mu      sync.Mutex
	rate    float64 // bytes a second; 0 until it is measured
	streams map[*wire]*inflow
}

type inflow struct {
	roundTrip time.Duration
	segment   int // bytes
	window    int // 0 while the kernel chooses
}

// Tested takes the result of a test of this node's link, in bytes a second. The test's
// peers may have been slow or busy, so one result lowers the estimate by half at most.
func (t *Transport) Tested(rate float64) {
	t.intake.change(func() { t.intake.rate = max(rate, t.intake.rate/2) })
}

// KeepQueuesShort limits the bytes that may be on their way to this end of a connection, until
// it is closed. What a path cannot hold only waits in its queues, and page faults and forwarded
// requests wait behind it. A near peer gets ShortWindow at most.
func (t *Transport) KeepQueuesShort(c *Conn, near bool) {
	info := tcpInfo(c.NetConn())
	if info == nil {
		return
	}
	in := &inflow{roundTrip: time.Duration(info.Min_rtt) * time.Microsecond, segment: int(info.Advmss)}
	if near {
		in.window = ShortWindow
		KeepQueuesShort(c.NetConn())
	}
	t.intake.change(func() { t.intake.streams[c.wire] = in })
}

func (i *intake) forget(w *wire) { i.change(func() { delete(i.streams, w) }) }

// change deals the windows again after an edit. Each stream may fill the link by itself, and has
// an equal part of the queue. One that needs more than ShortWindow for that is left to the kernel.
func (i *intake) change(edit func()) {
	i.mu.Lock()
	defer i.mu.Unlock()
	edit()
	if i.rate == 0 || len(i.streams) == 0 {
		return
	}
	parts := time.Duration(1) << bits.Len(uint(len(i.streams)-1)) // rounded up, so that few edits change any window
	for w, in := range i.streams {
		window := max(leastSegments*in.segment, int(i.rate*(in.roundTrip+linkQueue/parts).Seconds()))
		if in.window > 0 {
			window = min(window, ShortWindow)
		}
		if window != in.window && window <= ShortWindow {
			in.window = window
			clampWindow(w.Conn, window)
		}
	}
}

// tcpInfo returns nil for a connection that is no socket.
func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
		}
	}
	return info
}
