package outbound

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/rawio"
)

const (
	// HTTP/1.1 takes a connection for each open call, so this many allow a node 1,000 calls a second that each take a second.
	connectionsPerHost = 1024
	// connectionsPerOwner also counts those being opened, which outlast a call that
	// gives up. A "*.suffix" pattern allows any number of hosts.
	connectionsPerOwner = 4 * connectionsPerHost
	transportsPerOwner  = 32
	patience            = 10 * time.Second // for a connection, and again for its handshake
	idleTime            = 90 * time.Second // as http.DefaultTransport has it
	maxHeaderBytes      = 64 << 10
)

// A Pool keeps connections open between calls. It is safe for concurrent use.
type Pool struct {
	Screen Screen // set before the first call

	mu     sync.Mutex
	owners map[string]*owner

	ports        *portLedger
	negotiations negotiations
}

// An owner has connections that no other uses. A server may mistake what is left of
// one request for the next, or tie a login to the connection.
type owner struct {
	name        string
	screen      Screen
	ports       *portLedger
	transports  sync.Map // by their limits
	retired     sync.Map // its keys are the replaced transports that still have calls
	connections atomic.Int32
	swept       atomic.Pointer[time.Time] // when idle connections were last closed for room

	// The pool's lock guards these.
	calls    int // in flight
	draining int // those of them whose transports are retired
	kinds    int // of transport
}

// NewPool returns a pool with no connections yet.
func NewPool() *Pool {
	return &Pool{owners: map[string]*owner{}, ports: nodesPorts(), negotiations: negotiations{open: map[route]*negotiation{}}}
}

// Close closes the idle connections.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, o := range p.owners {
		o.closeIdleConnections()
	}
}

// A transport has an owner's connections that keep to one set of limits.
type transport struct {
	kept, singleUse *http.Transport
	made            time.Time
	abrupt          atomic.Bool // its connections are closed with a reset
	hadBody         atomic.Bool // some call had more than goes out with its header

	// The pool's lock guards these.
	calls   int  // in flight
	due     bool // to be replaced once there is room
	retired bool // another has taken its place
	brief   bool // and did so within a second
}

// acquire returns an owner's transport for one call.
func (p *Pool) acquire(name string, limits abi.Limits) (t *transport, release func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := p.owners[name]
	if o == nil {
		for name, old := range p.owners {
			if old.calls == 0 && old.connections.Load() == 0 {
				delete(p.owners, name)
			}
		}
		o = &owner{name: name, screen: p.Screen, ports: p.ports}
		p.owners[name] = o
	}
	if t, err = o.transportFor(limits); err != nil {
		return nil, nil, err
	}
	o.calls++
	t.calls++
	return t, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		o.calls--
		if t.calls--; t.retired {
			o.draining--
		}
		o.closeIfDone(t)
	}, nil
}

// closeIfDone waits for the last call, since net/http can fail one whose connection it has just taken
// for idle. Closing a TLS connection can block.
func (o *owner) closeIfDone(t *transport) {
	if t.retired && t.calls == 0 {
		o.retired.Delete(t)
		// A port is held for a minute after a plain close, so a function that makes a transport
		// for each request would use up the node's. But a reset cuts off a body that its host answered before reading.
		t.abrupt.Store(t.brief && !t.hadBody.Load())
		go t.kept.CloseIdleConnections()
		time.AfterFunc(time.Second, t.kept.CloseIdleConnections) // an HTTP/2 stream can outlast its call
	}
}

// keyOf leaves out what is about one call.
func keyOf(limits abi.Limits) string {
	limits.Flags, limits.Resends = 0, 0
	return limits.String()
}

// transportFor needs the pool's lock.
func (o *owner) transportFor(limits abi.Limits) (*transport, error) {
	key := keyOf(limits)
	stored, found := o.transports.Load(key)
	t, _ := stored.(*transport)
	switch {
	case !found && o.kinds == transportsPerOwner:
		return nil, fmt.Errorf("the function already has transports with %d sets of limits and TLS settings; share one", transportsPerOwner)
	case !found:
		o.kinds++
	case !t.due:
		return t, nil
	case o.draining >= connectionsPerOwner/4 || o.draining > 0 && o.connections.Load() >= connectionsPerOwner/2:
		// Each transport has its own bound for a host, so with one more, calls could fail that now queue.
		return t, nil
	case o.ports.overBudget(time.Now(), o.name):
		return t, nil
	default:
		t.retired, t.brief = true, time.Since(t.made) < time.Second
		o.draining += t.calls
		o.retired.Store(t, nil)
		o.closeIfDone(t)
	}
	t = &transport{made: time.Now()}
	t.kept, t.singleUse = o.newTransport(limits, &t.abrupt), o.newTransport(limits, nil)
	t.kept.Proxy, t.singleUse.DisableKeepAlives = countTry, true
	o.transports.Store(key, t)
	return t, nil
}

// roundTrip sends a call no more often than the function's own transport could have. When a kept connection
// breaks, net/http tries each idle one and then a new one, and the node keeps far more of them.
func (t *transport) roundTrip(req *http.Request, limits abi.Limits) (*http.Response, error) {
	if limits.Flags&abi.SingleUse != 0 {
		return t.singleUse.RoundTrip(req)
	}
	const withHeader = 1 << 10
	if req.ContentLength > withHeader || req.ContentLength < 0 {
		t.hadBody.Store(true)
	}
	left := cmp.Or(int(limits.Resends), http.DefaultMaxIdleConnsPerHost)
	resp, err := t.kept.RoundTrip(req.WithContext(context.WithValue(req.Context(), triesLeft{}, &left)))
	if !errors.Is(err, errNoTriesLeft) {
		return resp, err
	}
	last := *req
	if req.GetBody != nil {
		last.Body, _ = req.GetBody() // of bytes in memory
	}
	return t.singleUse.RoundTrip(&last)
}

type triesLeft struct{}

var errNoTriesLeft = errors.New("the call has been tried on enough kept connections")

// countTry names no proxy. It is the one hook that net/http calls before each try, and that can stop it.
func countTry(req *http.Request) (*url.URL, error) {
	left := req.Context().Value(triesLeft{}).(*int)
	if *left--; *left < 0 {
		return nil, errNoTriesLeft
	}
	return nil, nil
}

func (o *owner) closeIdleConnections() {
	for _, t := range o.transports.Range {
		t.(*transport).kept.CloseIdleConnections()
	}
	for t := range o.retired.Range {
		t.(*transport).kept.CloseIdleConnections()
	}
}

func (o *owner) newTransport(limits abi.Limits, abrupt *atomic.Bool) *http.Transport {
	within := func(millis uint16) time.Duration {
		return min(cmp.Or(time.Duration(millis)*time.Millisecond, patience), patience)
	}
	config := &tls.Config{MinVersion: max(limits.MinVersion, tls.VersionTLS12), MaxVersion: limits.MaxVersion}
	config.CipherSuites = append(config.CipherSuites, limits.CipherSuites...) // an empty list would allow none
	for _, curve := range limits.Curves {
		config.CurvePreferences = append(config.CurvePreferences, tls.CurveID(curve))
	}
	var protocols http.Protocols
	wanted := cmp.Or(limits.Protocols, abi.HTTP1|abi.HTTP2)
	protocols.SetHTTP1(wanted&abi.HTTP1 != 0)
	protocols.SetHTTP2(wanted&abi.HTTP2 != 0)
	protocols.SetUnencryptedHTTP2(wanted&abi.UnencryptedHTTP2 != 0)
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := o.dial(ctx, network, address, within(limits.DialMillis))
			if err == nil {
				conn.(*countedConn).abrupt = abrupt
			}
			return conn, err
		},
		TLSClientConfig:        config,
		TLSHandshakeTimeout:    within(limits.HandshakeMillis),
		ExpectContinueTimeout:  time.Second,
		Protocols:              &protocols,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: 30 * time.Second}, // one dead connection would take every call
		MaxConnsPerHost:        connectionsPerHost,
		MaxIdleConnsPerHost:    connectionsPerHost,
		MaxIdleConns:           connectionsPerOwner / 2,
		IdleConnTimeout:        min(cmp.Or(time.Duration(limits.IdleTenths)*time.Second/10, idleTime), idleTime),
		MaxResponseHeaderBytes: cmp.Or(int64(limits.HeaderBytes), maxHeaderBytes),
	}
}

// takeRoom counts one more connection, unless that is over the bound.
func (o *owner) takeRoom() bool {
	for {
		n := o.connections.Load()
		if n >= connectionsPerOwner {
			return false
		}
		if o.connections.CompareAndSwap(n, n+1) {
			return true
		}
	}
}

// callEnded is the key to a call's Done channel. A dial has its call's values, but does not end with it.
type callEnded struct{}

// awaitRoom lets a dial queue for as long as its call lasts. Replaced transports and single-use connections
// have bounds of their own for a host, so together they can reach the owner's with only a few hosts.
func (o *owner) awaitRoom(ctx context.Context) bool {
	const pause, betweenSweeps = 20 * time.Millisecond, 250 * time.Millisecond
	ended, _ := ctx.Value(callEnded{}).(<-chan struct{})
	for ended != nil {
		if last := o.swept.Load(); (last == nil || time.Since(*last) > betweenSweeps) && o.swept.CompareAndSwap(last, new(time.Now())) {
			o.closeIdleConnections()
		}
		select {
		case <-ended:
			return false
		case <-ctx.Done():
			return false
		case <-time.After(pause):
		}
		if o.takeRoom() {
			return true
		}
	}
	return false
}

func (o *owner) dial(ctx context.Context, network, address string, limit time.Duration) (net.Conn, error) {
	if err := o.ports.admit(time.Now(), o.name, address); err != nil {
		return nil, err
	}
	if !o.takeRoom() && !o.awaitRoom(ctx) {
		return nil, fmt.Errorf("the function already has %d connections from this node; make fewer calls at once", connectionsPerOwner)
	}
	release := sync.OnceFunc(func() { o.connections.Add(-1) })
	host, _, _ := net.SplitHostPort(address) // which the transport has joined
	conn, err := (&net.Dialer{Timeout: limit, Control: o.screen.Control(host)}).DialContext(ctx, network, address)
	if err != nil {
		release()
		return nil, err
	}
	return &countedConn{Conn: rawio.Wrap(conn.(*net.TCPConn)), owner: o, address: address, release: release}, nil
}

type countedConn struct {
	*rawio.Conn
	owner   *owner
	address string
	release func()
	abrupt  *atomic.Bool // may be nil
}

func (c *countedConn) Close() error {
	defer c.release()
	tcp := c.Socket.(*net.TCPConn)
	if c.abrupt != nil && c.abrupt.Load() {
		_ = tcp.SetLinger(0) // it fails only if the connection is closed
	} else if c.owner.ports.wouldHoldPort(tcp) {
		c.owner.ports.hold(time.Now(), c.owner.name, c.address)
	}
	return c.Conn.Close()
}
