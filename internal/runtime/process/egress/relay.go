package egress

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// New clones all find their connections dead. So a node opens each instance's
	// first pacedDials to a host at no more than this rate, after a burst.
	dialsPerSecond, dialBurst, pacedDials = 100, 10, 64
	// A SYN that would wait longer than synRetry for its turn is ignored. The
	// server's kernel sends it again after that long, if it is still wanted.
	synRetry = time.Second

	maxConnections = 256 // from one instance to one host
	dialTimeout    = 10 * time.Second
	// drainTime is for what an instance wrote just before it ended to reach its host.
	drainTime = 2 * time.Second
)

// A Relay carries the connections of all of a node's instances. The zero value works.
type Relay struct {
	mu    sync.Mutex
	paces map[string]*rate.Limiter // by host and port
}

// turn returns how long a paced dial must wait, unless that is too long.
func (r *Relay) turn(target string) (wait time.Duration, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.paces == nil {
		r.paces = map[string]*rate.Limiter{}
	}
	if r.paces[target] == nil {
		r.paces[target] = rate.NewLimiter(dialsPerSecond, dialBurst)
	}
	turn := r.paces[target].Reserve()
	if wait = turn.Delay(); wait > synRetry {
		turn.Cancel()
	}
	return wait, wait <= synRetry
}

// A Tap lets a deploy see a trial clone's connections. The zero value is none.
type Tap struct {
	// Copy is shown all that is sent.
	Copy func(target string, sent []byte)
	// StandIn is given each connection in place of its host, which is never dialled.
	// It must return once the connection is closed.
	StandIn func(target string, conn net.Conn)
}

// A Session is one instance's connections.
type Session struct {
	relay *Relay
	tap   Tap
	ctx   context.Context // ends with the instance

	gates    []*gate
	outcomes outcomes

	mu      sync.Mutex // guards the rest
	conns   map[ends]*connection
	ignored time.Time // when a SYN last was
}

type ends struct{ from, to netip.AddrPort }

// NewSession returns one that lasts until ctx ends.
func (r *Relay) NewSession(ctx context.Context, tap Tap) *Session {
	s := &Session{relay: r, tap: tap, ctx: ctx, conns: map[ends]*connection{}}
	s.outcomes.failed = map[call]string{}
	s.afterDrain(func() { s.each((*connection).close) })
	return s
}

func (s *Session) afterDrain(f func()) {
	context.AfterFunc(s.ctx, func() { time.AfterFunc(drainTime, f) })
}

func (s *Session) each(f func(*connection)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		f(c)
	}
}

// Listen opens a route. It must run in the function's network, before any call of Busy.
func (s *Session) Listen(route Route) error {
	g, err := openGate(route.Inside)
	if err != nil {
		return err
	}
	s.gates = append(s.gates, g)
	context.AfterFunc(s.ctx, func() { g.raw.Close() })
	s.afterDrain(func() { g.listener.Close() })
	go s.dialAll(g, route)
	go s.acceptAll(g, route)
	return nil
}

func (s *Session) dialAll(g *gate, route Route) {
	places := make(chan struct{}, maxConnections)
	dials := 0
	dial := func(first syn) {
		key := ends{first.from(), route.Inside}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.conns[key] != nil {
			return
		}
		wait, ok := time.Duration(0), len(places) < cap(places)
		if ok && dials < pacedDials && s.tap.StandIn == nil {
			wait, ok = s.relay.turn(route.Target())
		}
		if !ok {
			s.ignored = time.Now()
			return
		}
		dials++
		places <- struct{}{}
		c := &connection{accepted: make(chan *net.TCPConn, 1), target: route.Target(), outcomes: &s.outcomes}
		s.conns[key] = c
		time.AfterFunc(wait, func() {
			s.serve(c, g, first, route.Target())
			c.close()
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.conns, key)
			<-places
		})
	}
	for g.next(dial) == nil {
	}
}

func (s *Session) acceptAll(g *gate, route Route) {
	for {
		inside, err := g.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors
			continue
		}
		from := inside.RemoteAddr().(*net.TCPAddr).AddrPort()
		s.mu.Lock()
		c := s.conns[ends{netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), route.Inside}]
		if c != nil && c.inside.CompareAndSwap(nil, inside) {
			c.accepted <- inside
		} else {
			reset(inside)
		}
		s.mu.Unlock()
	}
}

func (s *Session) serve(c *connection, g *gate, first syn, target string) {
	if s.tap.StandIn == nil {
		outside, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(s.ctx, "tcp", target)
		opening := call{target, "a connection"}
		if err != nil {
			s.outcomes.note(opening, "could not connect")
			g.refuse(first)
			return
		}
		s.outcomes.note(opening, "")
		c.outside.Store(outside.(*net.TCPConn))
	}
	g.admit(first)
	switch inside := c.awaitInside(); {
	case inside == nil: // the server has given up
	case s.tap.StandIn != nil:
		s.tap.StandIn(target, inside)
	default:
		c.carry(func(sent []byte) {
			if s.tap.Copy != nil {
				s.tap.Copy(target, sent)
			}
		})
	}
}

// awaitInside returns the server's side of an admitted connection, or nil if none
// comes within synRetry. It waits in steps, so that a freeze of the node uses up
// only one: the kernel completes the handshake meanwhile, and the server goes on.
func (c *connection) awaitInside() *net.TCPConn {
	const steps = 20
	for range steps {
		select {
		case inside := <-c.accepted:
			return inside
		case <-time.After(synRetry / steps):
		}
	}
	return nil
}

// Busy reports whether the instance seems to be waiting for a host.
func (s *Session) Busy() bool {
	if slices.ContainsFunc(s.gates, (*gate).waiting) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.ignored) < 2*synRetry || slices.ContainsFunc(slices.Collect(maps.Values(s.conns)), (*connection).busy)
}

// Sever ends every connection, as a host does that restarts.
func (s *Session) Sever() { s.each((*connection).close) }
