package load

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/pires/go-proxyproto"
	"golang.org/x/sys/unix"
)

// mostIdleShakers bounds the stacks that are kept for later handshakes.
const mostIdleShakers = 64

// errHandshake marks a failure that came after the node had taken the connection.
var errHandshake = errors.New("the handshake failed")

// A line is a browser's connection: TLS 1.3 and HTTP/2, behind a balancer that names the browser's address as the shipped HAProxy does.
type line struct {
	wire wire
	tls  *tls.Conn // nil while it is being dialled
	session

	node    *node
	from    netip.Addr
	since   time.Duration // it was dialled
	waiting []*buyer      // for it to open
	open    bool          // it has shaken hands
	probe   bool          // it is a health check, and carries no request
	retired bool          // it closes when it has no request
	closed  bool
	events  uint32 // that it waits for
}

// dialLine starts opening a line. The node owes it a handshake.
func (g *generator) dialLine(n *node, from netip.Addr) (*line, error) {
	s, err := g.poller.dial(n.addr)
	if err != nil {
		return nil, err
	}
	l := &line{wire: wire{socket: s}, node: n, from: from, since: g.now(), events: unix.EPOLLOUT}
	g.browsers.lines[s.id] = l
	g.summary.PeakConnections = max(g.summary.PeakConnections, len(g.browsers.lines))
	g.owe(n)
	return l, nil
}

func (g *generator) owe(n *node) {
	if n.owed++; n.owed == 1 {
		n.quietSince = g.now()
	}
}

// handleLine takes a line's events.
func (g *generator) handleLine(l *line, events uint32) {
	var err error
	w := &l.wire
	if events&unix.EPOLLOUT != 0 && len(w.unsent) > 0 {
		written, _ := w.socket.write(w.unsent) // after an error, reading tells how the line ended
		w.unsent = w.unsent[written:]
	}
	if l.tls == nil {
		err = g.beginHandshake(l)
	} else if w.arrived, w.ended = w.socket.read(g.in); len(w.arrived) > 0 {
		l.node.health, l.node.quietSince = healthy, g.now()
	}
	if err == nil && !l.open {
		err = g.shakeHands(l)
	}
	if err == nil && l.open && !l.closed {
		err = g.readLine(l)
	}
	g.settleLine(l, err)
}

// settleLine follows whatever has used a line.
func (g *generator) settleLine(l *line, err error) {
	events := uint32(unix.EPOLLIN)
	if len(l.wire.unsent) > 0 || l.tls == nil {
		events |= unix.EPOLLOUT
	}
	if err == nil && !l.closed && l.tls != nil && events != l.events {
		l.events, err = events, g.poller.await(l.wire.socket, events)
	}
	if err != nil || l.retired && len(l.waiting)+len(l.streams) == 0 {
		g.endLine(l, err)
	}
}

func (g *generator) beginHandshake(l *line) error {
	if err := l.wire.socket.dialError(l.node.addr); err != nil {
		return err
	}
	all := g.browsers
	l.tls = tls.Client(&l.wire, browserTLS)
	if last := len(all.shakers) - 1; last >= 0 {
		l.wire.shaker, all.shakers = all.shakers[last], all.shakers[:last]
	} else {
		l.wire.shaker = newShaker()
	}
	l.wire.shaker.conn = l.tls
	from := net.TCPAddrFromAddrPort(netip.AddrPortFrom(l.from, 49152))
	_, err := proxyproto.HeaderProxyFromAddrs(2, from, net.TCPAddrFromAddrPort(l.node.addr)).WriteTo(&l.wire)
	return err
}

// shakeHands goes as far as it can with what has arrived, and at the end sends the requests that have waited.
func (g *generator) shakeHands(l *line) error {
	all, s := g.browsers, l.wire.shaker
	if done, _ := s.resume(); !done {
		return nil
	}
	if l.wire.shaker, s.conn = nil, nil; len(all.shakers) < mostIdleShakers {
		all.shakers = append(all.shakers, s)
	} else {
		s.stop()
	}
	if s.err != nil {
		return s.err
	} else if l.tls.ConnectionState().NegotiatedProtocol != "h2" {
		return errors.New("the node does not speak HTTP/2")
	}
	l.open, g.heard = true, true
	l.node.owed--
	err := g.greetInHTTP2(l)
	for err == nil && len(l.waiting) > 0 {
		b := l.waiting[0]
		l.waiting = l.waiting[1:]
		err = g.request(l, b)
	}
	l.retired = l.retired || l.probe
	return err
}

func (g *generator) readLine(l *line) error {
	for plain := g.browsers.plain; !l.closed; {
		n, err := l.tls.Read(plain)
		if n > 0 {
			if err := g.takeFrames(l, plain[:n]); err != nil {
				return err
			}
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// endLine closes a line, and with an error ends whatever it was doing.
func (g *generator) endLine(l *line, err error) {
	if l.closed {
		return
	}
	l.closed = true
	delete(g.browsers.lines, l.wire.socket.id)
	if s := l.wire.shaker; s != nil {
		s.stop()
	}
	if l.open && err == nil {
		l.tls.Close()
	} else {
		l.wire.Close()
	}
	switch n := l.node; {
	case l.open:
	case l.tls != nil:
		n.owed--
		err = fmt.Errorf("%w: %w", errHandshake, err)
	default:
		if n.owed--; err != nil {
			g.refused(n, err)
		}
	}
	if l.probe {
		l.node.probes--
		l.node.open = l.node.want // there is no pool to fill
	}
	for len(l.streams) > 0 {
		g.endStream(l, l.streams[0], err)
	}
	for _, b := range l.waiting {
		if l.open {
			g.browsed(b, l.node, nil, fmt.Errorf("%w: %w", errUnsent, err))
		} else {
			g.browsed(b, l.node, nil, err)
		}
	}
}

// expireLine gives up on whatever has waited too long.
func (g *generator) expireLine(l *line, now time.Duration) {
	patience := g.job.Patience
	if l.probe || l.tls == nil {
		patience = probePatience
	}
	var err error
	if !l.open && now-l.since >= patience {
		err = errNoAnswer
	}
	for err == nil && len(l.streams) > 0 && now-l.streams[0].buyer.sent >= g.job.Patience {
		err = g.cancelStream(l, l.streams[0], errNoAnswer)
	}
	g.settleLine(l, err)
}
