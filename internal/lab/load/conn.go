package load

import (
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A conn is one keep-alive connection. It carries one request at a time.
type conn struct {
	socket
	node  *node
	state connState
	since time.Duration // when it entered its state
	probe bool          // it is opening for, or carrying, a health check

	buyer    *buyer
	unsent   []byte // the rest of a request that did not fit in the socket
	received []byte // the start of a response
	// last is the record of the latest response. It is held until the
	// connection is used again, so that bytes which follow it count against it.
	last    Record
	hasLast bool
}

type connState int

const (
	idle connState = iota
	opening
	waiting
	closed
)

// enter is the only place where a connection's state changes, so that its
// node's counts stay true.
func (g *generator) enter(c *conn, state connState, probe bool) {
	n := c.node
	count := func(by int) {
		if c.state == opening {
			n.opening += by
		}
		if c.state == opening && !c.probe && g.isAbroad(n) {
			g.openingAbroad += by
		}
		if c.state == opening || c.state == waiting {
			n.owed += by
		}
		if c.probe {
			n.probes += by
		}
	}
	c.since = g.now()
	if n.owed == 0 {
		n.quietSince = c.since
	}
	count(-1)
	c.state, c.probe = state, probe
	count(+1)
	if c.hasLast && state != idle {
		g.recorder.add(&c.last)
		c.hasLast = false
	}
}

// dial starts opening a connection. It returns false if the generator itself
// has no descriptor or port to spare.
func (g *generator) dial(n *node, probe bool) bool {
	if g.open >= g.job.MaxConnections && !g.closeOneIdle() {
		return false
	}
	s, err := g.poller.dial(n.addr)
	if isShortage(err) {
		return false
	} else if err != nil {
		g.refused(n, err)
		return true
	}
	c := &conn{socket: s, node: n}
	g.conns[s.id] = c
	g.open, n.open = g.open+1, n.open+1
	g.summary.PeakConnections = max(g.summary.PeakConnections, g.open)
	g.enter(c, opening, probe)
	return true
}

func (g *generator) refused(n *node, err error) {
	n.lastError = err
	g.avoid(n, refusing)
}

func (g *generator) closeOneIdle() bool {
	for _, n := range g.fleet.nodes {
		if len(n.idle) > 0 {
			g.close(n.idle[0])
			return true
		}
	}
	return false
}

func (g *generator) close(c *conn) {
	n := c.node
	if c.state == idle {
		if i := slices.Index(n.idle, c); i >= 0 {
			n.idle = slices.Delete(n.idle, i, i+1)
		}
	}
	g.enter(c, closed, false)
	delete(g.conns, c.id)
	g.open, n.open = g.open-1, n.open-1
	c.socket.close()
}

// abandon closes a connection and ends whatever it was doing.
func (g *generator) abandon(c *conn, how Transport, err error) {
	wasOpening := c.state == opening
	g.close(c)
	if wasOpening {
		g.refused(c.node, err)
	} else if c.buyer != nil {
		g.fail(c.buyer, c.node, how, err.Error())
	}
}

// send writes a buyer's request, or a health check if b is nil, to a
// connection that is in nobody's hands.
func (g *generator) send(c *conn, b *buyer) {
	if b != nil && g.now() >= g.end {
		g.fail(b, c.node, NoConnection, errOver.Error())
		b = nil
	}
	var request []byte
	if b != nil {
		request = g.encode(b, c.node)
	} else {
		request = []byte("GET /healthz HTTP/1.1\r\nHost: " + c.node.host + "\r\n\r\n")
	}
	g.enter(c, waiting, b == nil)
	written, err := c.write(request)
	if err != nil {
		// Not a byte left, so this is not a resend.
		if g.close(c); b != nil {
			g.route(b)
		}
		return
	}
	if c.buyer = b; b != nil {
		if b.sent = c.since; b.starved {
			b.lag = b.sent - b.due
		}
	}
	if written < len(request) {
		c.unsent = slices.Clone(request[written:])
		g.await(c, unix.EPOLLIN|unix.EPOLLOUT)
	}
}

// await chooses a connection's events. It returns false if that closed it.
func (g *generator) await(c *conn, events uint32) bool {
	err := g.poller.await(c.socket, events)
	if err != nil {
		g.abandon(c, Broken, err)
	}
	return err == nil
}

// handle takes a connection's events.
func (g *generator) handle(c *conn, events uint32) {
	if c.state == opening {
		g.opened(c)
		return
	}
	if events&^unix.EPOLLOUT != 0 {
		g.receive(c)
	}
	if events&unix.EPOLLOUT != 0 && c.state == waiting && len(c.unsent) > 0 {
		// After an error here, reading tells how the connection ended.
		written, _ := c.write(c.unsent)
		if c.unsent = c.unsent[written:]; len(c.unsent) == 0 {
			g.await(c, unix.EPOLLIN)
		}
	}
}

func (g *generator) opened(c *conn) {
	if err := c.dialError(c.node.addr); err != nil {
		g.abandon(c, Broken, err)
		return
	}
	if !g.await(c, unix.EPOLLIN) {
		return
	}
	// The kernel accepts connections for a frozen process too, so only bytes
	// make a node healthy again.
	c.node.health = min(c.node.health, silent)
	// With no buyer waiting, a health check has the gateway take the
	// connection up now instead of during the spike.
	g.send(c, c.node.dequeue())
}

// dequeue returns the buyer that has waited longest, or nil.
func (n *node) dequeue() *buyer {
	if len(n.queue) == 0 {
		return nil
	}
	b := n.queue[0]
	n.queue = n.queue[1:]
	return b
}

func (g *generator) receive(c *conn) {
	data, err := c.read(g.in)
	if len(data) == 0 && err == nil {
		return
	}
	if len(data) > 0 {
		c.node.health, c.node.quietSince = healthy, g.now()
		g.site.hear(c.node)
	}
	if c.state == idle {
		c.last.ExtraBytes += len(data)
		g.close(c)
		return
	}
	if len(c.received) > 0 {
		c.received = append(c.received, data...)
		data = c.received
	}
	switch resp, parseErr := parseResponse(data, errors.Is(err, io.EOF)); {
	case parseErr == nil:
		g.answered(c, &resp, len(data)-resp.size)
	case parseErr != errIncomplete:
		g.abandon(c, Malformed, parseErr)
	case err != nil:
		g.abandon(c, Broken, err)
	case len(c.received) == 0:
		c.received = slices.Clone(data)
	}
}

func (g *generator) answered(c *conn, resp *response, extraBytes int) {
	n := c.node
	if b := c.buyer; b != nil {
		c.last, c.hasLast = g.newRecord(b, n), true
		c.last.ExtraBytes = extraBytes
		g.functions[b.Function].judge(b, resp, &c.last)
		g.score(b, &c.last, resp)
	}
	g.heard = true
	c.buyer, c.received = nil, nil
	if resp.closes || extraBytes > 0 || len(c.unsent) > 0 {
		g.close(c)
	} else if b := n.dequeue(); b != nil {
		g.send(c, b)
	} else {
		g.enter(c, idle, false)
		n.idle = append(n.idle, c)
	}
}

var (
	errNoAnswer = errors.New("no answer in time")
	errOver     = errors.New("the run was over before it could be sent")
)

// expire gives up on whatever has waited too long. A node's time runs from the
// sending, however late that was, since its silence counts as a broken promise.
func (g *generator) expire(now time.Duration) {
	for _, c := range g.conns {
		if c.buyer != nil && now >= c.buyer.sent+g.job.Patience {
			g.abandon(c, TimedOut, c.silence(len(c.unsent) == 0, len(c.received) > 0))
		} else if c.buyer == nil && c.state != idle && now-c.since >= probePatience {
			g.abandon(c, TimedOut, errNoAnswer)
		}
	}
	if g.browsers != nil {
		for _, l := range g.browsers.lines {
			g.expireLine(l, now)
		}
	}
	for _, n := range g.fleet.nodes {
		n.queue = slices.DeleteFunc(n.queue, func(b *buyer) bool {
			if now < min(b.due+g.job.Patience, g.end) {
				return false
			}
			if b.starved {
				b.lag = now - b.due
			}
			g.fail(b, n, NoConnection, "no connection came free in time")
			return true
		})
	}
}
