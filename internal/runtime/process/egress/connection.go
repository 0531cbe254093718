package egress

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A host that has spoken last has finished once it has been silent for so long.
	// Under TLS it takes longer to tell, since a session ticket looks like an answer.
	plainSilence, tlsSilence = 25 * time.Millisecond, time.Second
	tlsHandshake             = 0x16 // a client's first byte
)

// A connection is the server's to the node, and the node's to the real host.
type connection struct {
	inside, outside atomic.Pointer[net.TCPConn] // nil until they are open
	accepted        chan *net.TCPConn

	mu        sync.Mutex // guards the rest
	begun     bool
	tls       bool
	asked     bool      // the server has spoken last
	lastHeard time.Time // from the host
	done      bool      // one end has no more to say
}

func (c *connection) busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	silence := plainSilence
	if c.tls {
		silence = tlsSilence
	}
	return c.inside.Load() == nil || !c.done && (c.asked || time.Since(c.lastHeard) < silence)
}

func (c *connection) note(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *connection) close() {
	for _, conn := range []*net.TCPConn{c.inside.Load(), c.outside.Load()} {
		if conn != nil {
			conn.Close()
		}
	}
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0) // fails only if it is closed
	conn.Close()
}

// An end is one of a connection's two sockets.
type end struct {
	*net.TCPConn
	shut atomic.Bool // the relay has no more to write to it
}

// carry passes on bytes, clean ends and resets, each as what it is.
func (c *connection) carry(sent func([]byte)) {
	inside, outside := &end{TCPConn: c.inside.Load()}, &end{TCPConn: c.outside.Load()}
	var both sync.WaitGroup
	var refused atomic.Bool
	direction := func(to, from *end, see func([]byte)) {
		if !pour(to, from, see) {
			refused.Store(true)
		}
		c.note(func() { c.done = true })
	}
	both.Go(func() {
		direction(inside, outside, func([]byte) { c.note(func() { c.asked, c.lastHeard = false, time.Now() }) })
	})
	direction(outside, inside, func(data []byte) {
		c.note(func() { c.tls, c.begun, c.asked = c.tls || !c.begun && data[0] == tlsHandshake, true, true })
		sent(data)
	})
	if both.Wait(); refused.Load() {
		reset(inside.TCPConn)
		reset(outside.TCPConn)
	}
}

// pour copies one direction, and reports whether to took all of it.
func pour(to, from *end, see func([]byte)) bool {
	for buffer := make([]byte, 16<<10); ; {
		n, err := from.Read(buffer)
		switch {
		case err == io.EOF && !from.wasReset():
			to.shut.Store(true)
			_ = to.CloseWrite() // if it has been reset, the other direction reads that
			return true
		case err != nil:
			reset(to.TCPConn)
			reset(from.TCPConn)
			return true
		}
		see(buffer[:n])
		if _, err := to.Write(buffer[:n]); err != nil {
			// What to said before it left may still be on its way to from.
			_ = from.SetWriteDeadline(time.Now().Add(drainTime))
			return false
		}
	}
}

// wasReset tells a reset from a clean end. The kernel reports a reset to one call
// alone, and if that was a write, a read then sees only the end.
func (e *end) wasReset() (yes bool) {
	if raw, err := e.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			yes = err == nil && info.State == unix.BPF_TCP_CLOSE && !e.shut.Load()
		})
	}
	return yes
}
