package egress

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/reads"
	"github.com/forktree/forktree/internal/sys/rawio"
)

const (
	// A host that has spoken last has finished once it has been silent for so long.
	// Under TLS it takes longer to tell, since a session ticket looks like an answer.
	plainSilence, tlsSilence = 25 * time.Millisecond, time.Second
	tlsHandshake             = 0x16 // a client's first byte
)

// mostDiscarded bounds what a database may send to a server that has gone. More is a result that it is still writing, so a reset stops it.
const mostDiscarded = 64 << 10

// A connection is the server's to the node, and the node's to the real host.
type connection struct {
	inside, outside atomic.Pointer[net.TCPConn] // nil until they are open
	accepted        chan *net.TCPConn
	target          string
	ports           outbound.ServerPorts
	callee          string // the function that it leads to, if any; it then has no outside
	caller          *calls.Caller
	said            *reads.Conversation // nil unless the instance's start is recorded
	limited         bool                // it needs a permit
	severed         atomic.Bool         // the node has closed it, and no server
	resendPause     atomic.Int64        // the kernel's, if the host was silent as it was closed
	unheard         bool                // once it has been carried: nothing shows that the host knows of its end

	mu         sync.Mutex // guards the rest
	tls        bool
	taken      uint64    // bytes from the server; its end counts as one, as it does in TCP
	asked      bool      // the server has spoken last
	askedAt    time.Time // when, if it was to a function
	delivering bool      // the host's bytes are on their way to the server
	delivered  time.Time // when some last arrived, if the server may want more
	done       bool      // the host has no more to say
}

// busy asks the kernel too, since the relay may not have had a core to notice.
func (c *connection) busy() bool {
	inside := c.inside.Load()
	if inside == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.callee != "" {
		return c.callsBusy(inside)
	}
	silence := plainSilence
	if c.tls {
		silence = tlsSilence
	}
	return !c.done && (c.asked || c.delivering || time.Since(c.delivered) < silence || infoOf(inside).Bytes_received > c.taken)
}

func (c *connection) note(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *connection) close() {
	if outside := c.outside.Load(); c.limited && outside != nil {
		c.noteResending(outside)
	}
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
	raw  *rawio.Conn // for its bytes
	shut atomic.Bool // the relay has no more to write to it
	err  error       // of the read that failed, if any
	soft atomic.Bool // its reset is passed on as a clean end

	ended    func() // is called when it has no more to say, before the other end learns that
	shutting func() // is called before it is sent a clean end
}

func newEnd(conn *net.TCPConn) *end {
	return &end{TCPConn: conn, raw: rawio.Wrap(conn), ended: func() {}, shutting: func() {}}
}

// carry passes on bytes, clean ends and resets, each as what it is. But after a reset nothing shows when a host lets go,
// and PostgreSQL and MySQL count a connection until its statement ends. So under a limit they get a clean end, which means the same to them.
// Nor are they reset for the notices that they send meanwhile.
func (c *connection) carry(tap Tap) {
	inside, outside := newEnd(c.inside.Load()), newEnd(c.outside.Load())
	inside.ended, outside.ended = c.said.Leaving, c.said.HangUp
	outside.shutting = func() { c.ports.Closing(outside.TCPConn, c.target) }
	var both sync.WaitGroup
	var refused atomic.Bool
	var heard bool // from the host
	var discarded int
	var writeErr error // of the last write to the host
	both.Go(func() {
		if !pour(inside, outside, func(data []byte) error {
			c.note(func() {
				if c.limited && !heard && c.taken == 0 && greetsAsMySQL(data) {
					inside.soft.Store(true)
				}
				heard, c.asked, c.delivering = true, false, true
			})
			c.said.Received(data)
			_, err := inside.raw.Write(data)
			c.note(func() { c.delivering, c.delivered = false, time.Now() })
			if inside.soft.Load() && isReset(err) && discarded < mostDiscarded {
				discarded += len(data)
				return nil
			}
			return err
		}) {
			refused.Store(true)
		}
		c.note(func() { c.done = true })
	})
	if !pour(outside, inside, func(data []byte) error {
		c.note(func() {
			if c.taken == 0 {
				c.tls = data[0] == tlsHandshake
				if c.limited && (beginsPostgres(data) || offersPostgres(data)) {
					inside.soft.Store(true)
				}
			}
			c.taken, c.asked = c.taken+uint64(len(data)), true
		})
		c.said.Sent(data)
		if tap.Copy != nil {
			tap.Copy(c.target, data)
		}
		_, writeErr = outside.raw.Write(data)
		return writeErr
	}) {
		refused.Store(true)
	}
	c.note(func() { c.taken, c.delivered = c.taken+1, time.Time{} })
	if both.Wait(); refused.Load() {
		reset(inside.TCPConn)
		reset(outside.TCPConn)
	}
	// The kernel reports a time-out to one call alone. A write that found the socket closed says nothing of the host.
	c.unheard = isUnheard(outside.err) || isUnheard(writeErr) && !errors.Is(writeErr, net.ErrClosed)
}

func isReset(err error) bool { return errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE) }

// isUnheard reports whether a call failed for a reason that did not come from the peer.
func isUnheard(err error) bool { return err != nil && err != io.EOF && !isReset(err) }

const bufferBytes = 16 << 10

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// pour copies one direction, and reports whether to took all of it.
func pour(to, from *end, write func([]byte) error) bool {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for {
		n, err := from.raw.Read(buffer[:])
		if err != nil {
			from.ended()
		}
		switch from.err = err; {
		case err == io.EOF && !from.wasReset(), err != nil && from.soft.Load() && !errors.Is(err, net.ErrClosed):
			to.shutting()
			to.shut.Store(true)
			_ = to.CloseWrite() // if it has been reset, the other direction reads that
			return true
		case err != nil:
			reset(to.TCPConn)
			reset(from.TCPConn)
			return true
		}
		if write(buffer[:n]) != nil {
			// What to said before it left may still be on its way to from.
			_ = from.SetWriteDeadline(time.Now().Add(drainTime))
			return false
		}
	}
}

// wasReset tells a reset from a clean end. The kernel reports a reset to one call
// alone, and if that was a write, a read then sees only the end.
func (e *end) wasReset() bool {
	return infoOf(e.TCPConn).State == unix.BPF_TCP_CLOSE && !e.shut.Load()
}

// infoOf returns zeros for a connection that is closed.
func infoOf(conn *net.TCPConn) (info unix.TCPInfo) {
	control(conn, func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

// control calls f unless the socket is closed.
func control(conn syscall.Conn, f func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}
