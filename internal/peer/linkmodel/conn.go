package linkmodel

import (
	"errors"
	"hash/fnv"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/sys/rawio"
)

// linger is how long a closed connection tries to deliver what is left.
const linger = time.Minute

// conn is one end of a modelled connection. Reads go straight to the socket;
// writes go through the outbox.
type conn struct {
	socket     *rawio.Conn
	model      *Model
	self, peer int
	dialled    bool
	opened     moment
	lazy       *lazyLink

	writing sync.Mutex // keeps concurrent Writes whole; taken before mu

	mu            sync.Mutex // guards the fields below
	out           outbox
	closed        bool
	readDeadline  time.Time
	writeDeadline time.Time
	endKnown      moment        // when the news that the peer has gone gets here
	changed       chan struct{} // closed to wake those in wait; nil if there are none
}

func (n *Network) wrap(socket *net.TCPConn, peer int, kind byte, dialled bool) (net.Conn, error) {
	t, err := newTimer()
	if err != nil {
		socket.Close()
		return nil, &net.OpError{Op: "open", Net: "tcp", Err: err}
	}
	leaveUnpaced(socket)
	c := &conn{socket: rawio.Wrap(socket), model: n.model, self: n.self, peer: peer, dialled: dialled, opened: now()}
	c.out = outbox{timer: t, flow: flow{path: n.model.path(n.self, peer)}}
	if kind == kindLazy {
		c.lazy = &lazyLink{node: &n.model.nodes[n.self]}
	}
	go c.pump()
	return c, nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	closed := c.closed
	c.mu.Unlock()
	if closed {
		return 0, c.opError("read", net.ErrClosed)
	}
	n, err := c.socket.Read(p)
	if c.dialled {
		c.lazy.carried(n)
	}
	if err != nil {
		err = c.delayEnd(err)
	}
	return n, err
}

// delayEnd holds back a read's error until it could have crossed the network.
// The kernel reports a crashed peer at once, even through a partition.
func (c *conn) delayEnd(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.opError("read", net.ErrClosed)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	if c.endKnown == 0 {
		c.endKnown = now()
		if moment(c.closedAt(c.RemoteAddr(), c.LocalAddr()).Load()) < c.opened {
			c.endKnown += c.out.flow.path.latency
		}
	}
	for {
		left := c.endKnown - now()
		if c.model.cut(c.peer, c.self) {
			left = max(left, healPoll)
		}
		if left <= 0 {
			return err
		}
		c.wait(c.readDeadline, left)
		if err := c.usable(c.readDeadline); err != nil {
			return c.opError("read", err)
		}
	}
}

func (c *conn) Write(p []byte) (int, error) { return c.write(p, block{}) }

// WriteAndRecycle is Write for a buffer that the caller gives up, and saves copying it. The
// buffer is put in the pool, empty, once it is delivered. It may overfill the send buffer.
func (c *conn) WriteAndRecycle(p *[]byte, pool *sync.Pool) error {
	_, err := c.write(*p, block{p, pool})
	return err
}

// write takes the block that holds p, or a zero one if p must be copied.
func (c *conn) write(p []byte, given block) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for written := 0; ; {
		if err := c.usable(c.writeDeadline); err != nil {
			return written, c.opError("write", err)
		}
		if o := &c.out; o.broken != nil && now() >= o.brokenKnown && !c.model.cut(c.peer, c.self) {
			return written, o.broken
		}
		n := c.accept(p[written:], given)
		if !c.dialled {
			c.lazy.carried(n)
		}
		if written += n; written == len(p) {
			return written, nil
		}
		if c.out.broken != nil {
			c.wait(c.writeDeadline, healPoll)
		} else if n == 0 {
			c.wait(c.writeDeadline, linger)
		}
	}
}

// Close returns at once. What was written is still delivered, and then the end.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.opError("close", net.ErrClosed)
	}
	c.closed = true
	c.lazy.close()
	c.out.closedAt = now()
	// These fail only on a closed socket, and only the pump closes it, after this.
	_ = c.socket.SetReadDeadline(time.Unix(1, 0))
	_ = c.socket.SetWriteDeadline(time.Now().Add(linger))
	c.wake()
	c.schedule(c.out.closedAt)
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.opError("set", net.ErrClosed)
	}
	c.readDeadline = t
	c.wake()
	return c.socket.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.opError("set", net.ErrClosed)
	}
	c.writeDeadline = t
	c.wake()
	return nil
}

// usable says why a Read or Write with this deadline must stop. c.mu is held.
func (c *conn) usable(deadline time.Time) error {
	switch {
	case c.closed:
		return net.ErrClosed
	case !deadline.IsZero() && time.Until(deadline) <= 0:
		return os.ErrDeadlineExceeded
	}
	return nil
}

// wait releases c.mu until wake is called, the deadline comes or longest has passed.
func (c *conn) wait(deadline time.Time, longest time.Duration) {
	if !deadline.IsZero() {
		longest = min(longest, time.Until(deadline))
	}
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.mu.Unlock()
	defer c.mu.Lock()
	timeout := time.NewTimer(longest)
	defer timeout.Stop()
	select {
	case <-changed:
	case <-timeout.C:
	}
}

// wake ends every wait. c.mu is held.
func (c *conn) wake() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// closedAt is where the end at address from notes that it has closed.
func (c *conn) closedAt(from, to net.Addr) *atomic.Int64 {
	h := fnv.New32a()
	h.Write([]byte(from.String() + to.String()))
	table := &c.model.fleet.closedAt
	return &table[h.Sum32()%uint32(len(table))]
}

func (c *conn) opError(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}
