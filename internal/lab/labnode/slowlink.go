package labnode

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/rawio"
)

const (
	// sliceBytes is the most that a connection moves in one turn on a slow link,
	// so that a small message waits for little of each stream.
	sliceBytes = 32 << 10
	// linkBurst is how much idle time a link may make up for. It covers late timers.
	linkBurst = 4 * time.Millisecond
)

// A cappedNetwork is the machine's own, but all of its connections together
// keep to a rate in each direction.
type cappedNetwork struct {
	transport.TCP
	in, out *capped
}

func newCappedNetwork(kbit *atomic.Int64) cappedNetwork {
	return cappedNetwork{in: &capped{kbit, rate.NewLimiter(0, 0)}, out: &capped{kbit, rate.NewLimiter(0, 0)}}
}

// capped is one direction of the link.
type capped struct {
	kbit   *atomic.Int64 // 0 is no limit
	bucket *rate.Limiter
}

// turn is the part of b that may move at once.
func (c *capped) turn(b []byte) []byte {
	if c.kbit.Load() == 0 {
		return b
	}
	return b[:min(len(b), sliceBytes)]
}

// pass waits for the time that so many bytes take on the link.
func (c *capped) pass(bytes int) {
	perSecond := float64(c.kbit.Load()) * 1000 / 8
	if perSecond == 0 {
		return
	}
	if c.bucket.Limit() != rate.Limit(perSecond) {
		c.bucket.SetBurst(max(sliceBytes, int(perSecond*linkBurst.Seconds())))
		c.bucket.SetLimit(rate.Limit(perSecond))
	}
	if turn := c.bucket.ReserveN(time.Now(), min(bytes, sliceBytes)); turn.OK() {
		time.Sleep(turn.Delay())
	}
}

func (n cappedNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return n.wrap(n.TCP.Dial(ctx, addr))
}

func (n cappedNetwork) Listen(addr string) (net.Listener, error) {
	l, err := n.TCP.Listen(addr)
	if err != nil {
		return nil, err
	}
	return cappedListener{l, n}, nil
}

func (n cappedNetwork) wrap(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &cappedConn{rawio.Wrap(conn.(*net.TCPConn)), n}, nil // as package transport wraps a bare one
}

type cappedListener struct {
	net.Listener
	network cappedNetwork
}

func (l cappedListener) Accept() (net.Conn, error) { return l.network.wrap(l.Listener.Accept()) }

type cappedConn struct {
	net.Conn
	network cappedNetwork
}

// SyscallConn lets the node set its usual socket options.
func (c *cappedConn) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *cappedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(c.network.in.turn(b))
	c.network.in.pass(n)
	return n, err
}

func (c *cappedConn) Write(b []byte) (written int, err error) {
	for n := 0; written < len(b) && err == nil; written += n {
		turn := c.network.out.turn(b[written:])
		c.network.out.pass(len(turn))
		n, err = c.Conn.Write(turn)
	}
	return written, err
}
