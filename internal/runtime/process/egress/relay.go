package egress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/runtime/reads"
)

const (
	// New clones all find their connections dead. So a node opens each instance's
	// first pacedDials to a host at no more than this rate, after a burst.
	dialsPerSecond, dialBurst, pacedDials = 100, 10, 64
	// connectionsPerRequest to a host are never kept waiting, since a buyer would wait with them.
	connectionsPerRequest = 4
	// A SYN that would wait longer than synRetry for its turn is ignored. The
	// server's kernel sends it again after that long, if it is still wanted.
	synRetry = time.Second

	maxConnections = 256 // from one instance to one host, unless its requests may have more
	dialTimeout    = 10 * time.Second
	// drainTime is for the last of what one end has sent, once that end is gone.
	drainTime = 2 * time.Second
)

// Permits is a connlimit.Limiter.
type Permits interface {
	Acquire(ctx context.Context, host string, limit int) (release func(), err error)
}

// A Relay carries the connections of all of a node's instances. The zero value works.
type Relay struct {
	// Resolver finds the real hosts. If it is nil, the machine's does.
	Resolver *net.Resolver
	// Permits holds connections to their fleet-wide limits. If it is nil, there are none.
	Permits Permits
	Screen  outbound.Screen
	// Closed ends the waits for hosts that are out of reach.
	Closed <-chan struct{}

	mu      sync.Mutex               // guards the rest
	paces   map[string]*rate.Limiter // by host and port
	carried map[*connection]*Session // those that have reached their hosts
}

// pace is turn for a dial of an instance that has so many connections to the host, and so many requests.
// One that a request may need takes a turn from the others, and does not wait for it.
func (r *Relay) pace(target string, open, requests int) (wait time.Duration, ok bool) {
	wait, ok = r.turn(target)
	if open < connectionsPerRequest*requests {
		return 0, true
	}
	return wait, ok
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

// A Tap shows an instance's connections to whoever judges it. The zero value is none.
type Tap struct {
	// Dial is told of each connection that the server begins, whether or not that succeeds.
	Dial func(target string)
	// Reads is told how each lookup, attempt and call has ended.
	Reads *reads.Record
	// Copy is shown all that is sent.
	Copy func(target string, sent []byte)
	// HoldBack has each connection refused after holdTime, and no host dialled.
	HoldBack bool
	// Withholds has that done to the connections for which it returns true.
	Withholds func(target string) bool
}

// holdTime lets a server's other timers make their calls before it learns that the first has failed, which may end it.
const holdTime = 100 * time.Millisecond

// A Config describes one instance's way out.
type Config struct {
	Function string
	Network  Network
	Allowed  []string       // as in allow_hosts
	Limits   map[string]int // as in connection_limits
	Names    []string       // what Session.Names gave for the instance's parent
	Caller   *calls.Caller  // for connections to functions; may be nil
	Tap      Tap
	Output   io.Writer // the instance's own

	Lanes    int        // requests that the instance takes at once
	Requests func() int // those that it has now
}

// A Session is one instance's connections.
type Session struct {
	relay  *Relay
	config Config
	ctx    context.Context // ends with the instance

	lookups chan struct{} // holds one for each that is under way

	unpermitted atomic.Int64 // connections that wait for a permit, or got none

	naming   sync.Mutex // guards these two once lookups are served, and is taken before mu
	names    []string
	steering *steering // nil until a route needs it

	mu      sync.Mutex // guards the rest
	routes  []Route
	gates   []*gate
	conns   map[ends]*connection
	watched map[*watch]struct{} // nil unless watchAll is running
	claims  map[string]*claim   // by host
	ignored time.Time           // when a SYN last was
	said    []string
}

type ends struct{ from, to netip.AddrPort }

// NewSession returns one that lasts until ctx ends. So does what it has opened before an error.
// Connections to hosts then go on as any that a server has closed.
func (r *Relay) NewSession(ctx context.Context, config Config) (*Session, error) {
	s := &Session{relay: r, config: config, ctx: ctx, conns: map[ends]*connection{}, lookups: make(chan struct{}, maxLookups)}
	return s, s.open()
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

// sayOnce tells the function's author of something that the server may not report well.
func (s *Session) sayOnce(text string) {
	const most = 16
	s.mu.Lock()
	isNew := len(s.said) < most && !slices.Contains(s.said, text)
	if isNew {
		s.said = append(s.said, text)
	}
	s.mu.Unlock()
	if isNew {
		fmt.Fprintln(s.config.Output, "forktree:", text)
	}
}

func (s *Session) dialAll(g *gate, route Route) {
	dials, open := 0, 0 // guarded by s.mu
	callee, isCall := manifest.Callee(route.Host)
	dial := func(first syn) {
		if first.port() != route.Inside.Port() {
			s.sayOnce(fmt.Sprintf("a connection to %s:%d was refused: call it at http://%[1]s/, without https or a port", route.Host, first.port()))
			return
		}
		key, requests := ends{first.from(), route.Inside}, s.config.Requests()
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.conns[key] != nil {
			return
		}
		if s.config.Tap.Dial != nil {
			s.config.Tap.Dial(route.Target())
		}
		// Streams are requests too, and there may be far more of them than lanes.
		wait, ok := time.Duration(0), open < max(maxConnections, connectionsPerRequest*max(s.config.Lanes, requests))
		if !ok && time.Since(s.ignored) > synRetry {
			go s.sayOnce(fmt.Sprintf("new connections to %s wait, since an instance may have only %d, or %d for each request",
				route.Target(), maxConnections, connectionsPerRequest))
		}
		if ok && dials < pacedDials && !isCall && !s.config.Tap.HoldBack {
			wait, ok = s.relay.pace(route.Target(), open, requests)
		}
		if !ok {
			s.ignored = time.Now()
			return
		}
		dials++
		open++
		c := &connection{accepted: make(chan *net.TCPConn, 1), target: route.Target(), ports: outbound.ServerPorts(s.config.Function)}
		withheld := s.config.Tap.HoldBack || s.config.Tap.Withholds != nil && s.config.Tap.Withholds(c.target)
		c.said = s.config.Tap.Reads.Follow(c.target)
		if isCall {
			c.callee, c.caller = callee, s.config.Caller
		}
		c.limited = !isCall && s.relay.Permits != nil && outbound.LimitOf(s.config.Limits, c.target) > 0
		s.conns[key] = c
		time.AfterFunc(wait, func() {
			s.serve(c, g, first, route.Target(), withheld)
			c.said.End()
			c.close()
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.conns, key)
			open--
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

// note leaves out what fails only because the instance has ended.
func (s *Session) note(target string, outcome reads.Outcome) {
	if s.ctx.Err() == nil {
		s.config.Tap.Reads.Note(target, outcome)
	}
}

func (s *Session) serve(c *connection, g *gate, first syn, target string, withheld bool) {
	if withheld {
		time.Sleep(holdTime)
		g.refuse(first)
		return
	}
	if c.said.Withheld() {
		g.refuse(first)
		return
	}
	if c.callee != "" {
		s.serveCalls(c, g, first)
		return
	}
	release, err := s.awaitPermit(target)
	if err != nil {
		s.sayOnce(fmt.Sprintf("a connection to %s was refused: %v", target, err))
		g.refuse(first)
		return
	}
	defer func() { c.close(); s.relay.releaseOnceHeard(c, release) }()
	outside, err := s.relay.dialHost(s.ctx, target, c.ports)
	if err != nil {
		if errors.Is(err, outbound.ErrScreened) {
			s.sayOnce(fmt.Sprintf("a connection to %s was refused: %v", target, err))
		}
		g.refuse(first)
		return
	}
	c.said.Accepted()
	c.outside.Store(outside.(*net.TCPConn))
	defer s.relay.track(c, s)()
	if c.limited {
		control(c.outside.Load(), sharePort)
	}
	g.admit(first)
	if c.awaitInside() == nil {
		return // the server has given up
	}
	defer s.watch(c)()
	c.carry(s.config.Tap)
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
	s.mu.Lock()
	gates := s.gates
	s.mu.Unlock() // a gate hands its SYN over under the lock
	if len(s.lookups) > 0 || slices.ContainsFunc(gates, (*gate).waiting) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.ignored) < 2*synRetry || slices.ContainsFunc(slices.Collect(maps.Values(s.conns)), (*connection).busy)
}

// ForgetAnswered takes each call whose host has spoken last for finished.
func (s *Session) ForgetAnswered() {
	s.each(func(c *connection) { c.note(func() { c.delivered = time.Time{} }) })
}

// Open counts the connections to each host.
func (s *Session) Open() map[string]int {
	open := map[string]int{}
	s.each(func(c *connection) { open[c.target]++ })
	return open
}

// Sever ends every connection to some hosts, as those do when they restart.
func (s *Session) Sever(targets []string) {
	s.each(func(c *connection) {
		if slices.Contains(targets, c.target) {
			c.severed.Store(true)
			c.close()
		}
	})
}
