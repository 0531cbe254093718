package outbound

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	connectionsPerHost = 64
	// connectionsPerOwner also counts those being opened, which outlast a call that
	// gives up. A "*.suffix" pattern allows any number of hosts.
	connectionsPerOwner = 8 * connectionsPerHost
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
	transport   *http.Transport
	connections atomic.Int32

	calls int // in flight; guarded by the pool's lock
}

// NewPool returns a pool with no connections yet.
func NewPool() *Pool { return &Pool{owners: map[string]*owner{}} }

// Close closes the idle connections.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, o := range p.owners {
		o.transport.CloseIdleConnections()
	}
}

// acquire returns an owner's transport for one call.
func (p *Pool) acquire(name string) (transport *http.Transport, release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := p.owners[name]
	if o == nil {
		for name, old := range p.owners {
			if old.calls == 0 && old.connections.Load() == 0 {
				delete(p.owners, name)
			}
		}
		o = newOwner()
		p.owners[name] = o
	}
	o.calls++
	return o.transport, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		o.calls--
	}
}

func newOwner() *owner {
	o := &owner{}
	o.transport = &http.Transport{
		DialContext:            o.dial,
		TLSHandshakeTimeout:    10 * time.Second,
		ExpectContinueTimeout:  time.Second,
		ForceAttemptHTTP2:      true,
		HTTP2:                  &http.HTTP2Config{SendPingTimeout: 30 * time.Second}, // one dead connection would take every call
		MaxConnsPerHost:        connectionsPerHost,
		MaxIdleConnsPerHost:    connectionsPerHost,
		MaxIdleConns:           connectionsPerOwner / 2,
		IdleConnTimeout:        idleTime,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}
	return o
}

func (o *owner) dial(ctx context.Context, network, address string) (net.Conn, error) {
	release := sync.OnceFunc(func() { o.connections.Add(-1) })
	if o.connections.Add(1) > connectionsPerOwner {
		release()
		o.transport.CloseIdleConnections() // so that a later call finds room
		return nil, fmt.Errorf("the function already has %d connections from this node; call fewer hosts at once", connectionsPerOwner)
	}
	conn, err := (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, network, address)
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
