package outbound

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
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
	idleTime            = 5 * time.Minute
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
	calls int // in flight
	kinds int // of transport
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

// acquire returns an owner's transport for one call.
func (p *Pool) acquire(name, limits string) (transport *http.Transport, release func(), err error) {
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
	if transport, err = o.transportFor(limits); err != nil {
		return nil, nil, err
	}
	o.calls++
	return transport, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		o.calls--
	}, nil
}

// transportFor returns the one for a value of abi.LimitsHeader. The caller has the pool's lock.
func (o *owner) transportFor(value string) (*http.Transport, error) {
	if t, found := o.transports.Load(value); found {
		return t.(*http.Transport), nil
	}
	limits, ok := abi.ParseLimits(value)
	if !ok && value != "" {
		return nil, fmt.Errorf("the header %s is malformed", abi.LimitsHeader)
	}
	if o.kinds == transportsPerOwner {
		return nil, fmt.Errorf("the function already has transports with %d sets of time limits and TLS settings; share one", transportsPerOwner)
	}
	t := o.newTransport(limits)
	o.kinds++
	o.transports.Store(value, t)
	return t, nil
}

func (o *owner) closeIdleConnections() {
	for _, t := range o.transports.Range {
		t.(*http.Transport).CloseIdleConnections()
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
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return o.dial(ctx, network, address, within(limits.DialMillis))
		},
		TLSClientConfig:        config,
		TLSHandshakeTimeout:    within(limits.HandshakeMillis),
		ExpectContinueTimeout:  time.Second,
		ForceAttemptHTTP2:      true,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: 30 * time.Second}, // one dead connection would take every call
		MaxConnsPerHost:        connectionsPerHost,
		MaxIdleConnsPerHost:    connectionsPerHost,
		MaxIdleConns:           connectionsPerOwner / 2,
		IdleConnTimeout:        idleTime,
		MaxResponseHeaderBytes: maxHeaderBytes,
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
