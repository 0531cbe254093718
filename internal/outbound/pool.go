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
)

const (
	connectionsPerHost = 64
	// connectionsPerOwner also counts those being opened, which outlast a call that
	// gives up. A "*.suffix" pattern allows any number of hosts.
	connectionsPerOwner = 8 * connectionsPerHost
	transportsPerOwner  = 32
	patience            = 10 * time.Second // for a connection, and again for its handshake
	idleTime            = 90 * time.Second // as http.DefaultTransport has it
	maxHeaderBytes      = 64 << 10
)

// A Pool keeps connections open between calls. It is safe for concurrent use.
type Pool struct {
	mu     sync.Mutex
	owners map[string]*owner
}

// An owner has connections that no other uses. A server may mistake what is left of
// one request for the next, or tie a login to the connection.
type owner struct {
	transports  sync.Map // by their limits
	connections atomic.Int32

	// The pool's lock guards these.
	calls    int // in flight
	draining int // those of them whose transports are retired
	kinds    int // of transport
}

// NewPool returns a pool with no connections yet.
func NewPool() *Pool { return &Pool{owners: map[string]*owner{}} }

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

	// The pool's lock guards these.
	calls   int  // in flight
	due     bool // to be replaced once there is room
	retired bool // another has taken its place
}

// acquire returns an owner's transport for one call.
func (p *Pool) acquire(name string, limits abi.Limits, renew bool) (t *transport, release func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := p.owners[name]
	if o == nil {
		for name, old := range p.owners {
			if old.calls == 0 && old.connections.Load() == 0 {
				delete(p.owners, name)
			}
		}
		o = &owner{}
		p.owners[name] = o
	}
	if t, err = o.transportFor(limits, renew); err != nil {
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
		t.closeIfDone()
	}, nil
}

// closeIfDone waits for the last call, since net/http can fail one whose connection it has just taken
// for idle. Closing a TLS connection can block.
func (t *transport) closeIfDone() {
	if t.retired && t.calls == 0 {
		go t.kept.CloseIdleConnections()
		time.AfterFunc(time.Second, t.kept.CloseIdleConnections) // an HTTP/2 stream can outlast its call
	}
}

// transportFor needs the pool's lock.
func (o *owner) transportFor(limits abi.Limits, renew bool) (*transport, error) {
	limits.Flags, limits.Resends = 0, 0
	key := limits.String()
	stored, found := o.transports.Load(key)
	t, _ := stored.(*transport)
	switch {
	case !found && o.kinds == transportsPerOwner:
		return nil, fmt.Errorf("the function already has transports with %d sets of limits and TLS settings; share one", transportsPerOwner)
	case !found:
		o.kinds++
	case !renew && !t.due:
		return t, nil
	case o.draining >= connectionsPerOwner/4 || o.draining > 0 && o.connections.Load() >= connectionsPerOwner/2:
		// Each transport has its own bound for a host, so with one more, calls could fail that now queue.
		t.due = true
		return t, nil
	default:
		t.retired = true
		o.draining += t.calls
		t.closeIfDone()
	}
	t = &transport{kept: o.newTransport(limits), singleUse: o.newTransport(limits)}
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
}

func (o *owner) newTransport(limits abi.Limits) *http.Transport {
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
			return o.dial(ctx, network, address, within(limits.DialMillis))
		},
		TLSClientConfig:        config,
		TLSHandshakeTimeout:    within(limits.HandshakeMillis),
		ExpectContinueTimeout:  time.Second,
		Protocols:              &protocols,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: 30 * time.Second}, // one dead connection would take every call
		MaxConnsPerHost:        min(cmp.Or(int(limits.Connections), connectionsPerHost), connectionsPerHost),
		MaxIdleConnsPerHost:    connectionsPerHost,
		MaxIdleConns:           connectionsPerOwner / 2,
		IdleConnTimeout:        min(cmp.Or(time.Duration(limits.IdleTenths)*time.Second/10, idleTime), idleTime),
		MaxResponseHeaderBytes: cmp.Or(int64(limits.HeaderBytes), maxHeaderBytes),
	}
}

func (o *owner) dial(ctx context.Context, network, address string, limit time.Duration) (net.Conn, error) {
	release := sync.OnceFunc(func() { o.connections.Add(-1) })
	if o.connections.Add(1) > connectionsPerOwner {
		release()
		o.closeIdleConnections() // so that a later call finds room
		return nil, fmt.Errorf("the function already has %d connections from this node; call fewer hosts at once", connectionsPerOwner)
	}
	conn, err := (&net.Dialer{Timeout: limit}).DialContext(ctx, network, address)
	if err != nil {
		release()
		return nil, err
	}
	return &countedConn{conn, release}, nil
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
