package load

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/pires/go-proxyproto"
	"golang.org/x/sys/unix"
)

// errHandshake marks a failure that came after the node had taken the connection.
var errHandshake = errors.New("the handshake failed")

// A line is a browser's connection: TLS 1.3 and HTTP/2, behind a balancer that names the browser's address as the shipped HAProxy does.
type line struct {
	socket socket
	unsent []byte   // what did not fit in the socket; bounded by the node's windows
	tls    *secrecy // nil while it is being dialled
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
	l := &line{socket: s, node: n, from: from, since: g.now(), events: unix.EPOLLOUT}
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
	if events&unix.EPOLLOUT != 0 && len(l.unsent) > 0 {
		written, _ := l.socket.write(l.unsent) // after an error, reading tells how the line ended
		l.unsent = l.unsent[written:]
	}
	if l.tls == nil {
		g.settleLine(l, g.beginHandshake(l))
	} else {
		g.settleLine(l, g.readLine(l))
	}
}

func (l *line) Write(p []byte) (written int, err error) {
	if len(l.unsent) == 0 {
		if written, err = l.socket.write(p); err != nil {
			return 0, err
		}
	}
	l.unsent = append(l.unsent, p[written:]...)
	return len(p), nil
}

// settleLine follows whatever has used a line.
func (g *generator) settleLine(l *line, err error) {
	events := uint32(unix.EPOLLIN)
	if len(l.unsent) > 0 || l.tls == nil {
		events |= unix.EPOLLOUT
	}
	if err == nil && !l.closed && l.tls != nil && events != l.events {
		l.events, err = events, g.poller.await(l.socket, events)
	}
	if err != nil || l.retired && len(l.waiting)+len(l.streams) == 0 {
		g.endLine(l, err)
	}
}

func (g *generator) beginHandshake(l *line) error {
	if err := l.socket.dialError(l.node.addr); err != nil {
		return err
	}
	l.tls = new(secrecy)
	from := net.TCPAddrFromAddrPort(netip.AddrPortFrom(l.from, 49152))
	_, err := proxyproto.HeaderProxyFromAddrs(2, from, net.TCPAddrFromAddrPort(l.node.addr)).WriteTo(l)
	if err == nil {
		g.out = l.tls.appendHello(g.out[:0])
		_, err = l.Write(g.out)
	}
	return err
}

// endHandshake sends its last message, and the requests that have waited.
func (g *generator) endHandshake(l *line, last []byte) error {
	if _, err := l.Write(last); err != nil {
		return err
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
	came, err := l.socket.read(g.in)
	if len(came) == 0 {
		return err
	}
	l.node.health, l.node.quietSince = healthy, g.now()
	plain, reply, ended := l.tls.take(g.browsers.plain[:0], came)
	if g.browsers.plain = plain; reply != nil {
		err = g.endHandshake(l, reply)
	}
	if err == nil && len(plain) > 0 {
		err = g.takeFrames(l, plain)
	}
	return cmp.Or(err, ended)
}

// endLine closes a line, and with an error ends whatever it was doing.
func (g *generator) endLine(l *line, err error) {
	if l.closed {
		return
	}
	l.closed = true
	delete(g.browsers.lines, l.socket.id)
	if l.open && err == nil {
		const warning, closeNotify = 1, 0
		_, _ = l.Write(l.tls.out.seal(nil, recordAlert, []byte{warning, closeNotify})) // it is closed however this goes
	}
	l.socket.close()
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
		s := l.streams[0]
		err = g.cancelStream(l, s, l.socket.silence(len(l.unsent)+len(s.unsent) == 0, s.status != 0))
	}
	g.settleLine(l, err)
}
