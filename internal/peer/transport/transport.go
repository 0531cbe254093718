// Package transport connects nodes. All their protocols share one port, behind
// mutual TLS 1.3, and a connection's protocol is chosen by ALPN.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/lobby"
	"github.com/forktree/forktree/internal/sys/rawio"
)

// Pages is the protocol that carries images. Only its connections get large
// buffers, and records of their own.
const Pages = "pages/2"

const (
	handshakeTimeout = 5 * time.Second
	// maxHandshakeBytes is several times what a node sends.
	maxHandshakeBytes = 16 << 10
	acceptBackoff     = 20 * time.Millisecond
)

// Config describes one node's end of the transport.
type Config struct {
	Listen      string  // host:port; port 0 picks one
	Network     Network // default TCP
	Credentials *identity.Credentials
	Log         *slog.Logger // default slog.Default
}

// A Transport is a node's peer port, and its way to other nodes' ports.
type Transport struct {
	config   Config
	listener net.Listener
	closed   chan struct{}
	intake   intake

	mu        sync.Mutex // guards the fields below
	handlers  map[string]func(net.Conn, string)
	epoch     func() string
	serverTLS *tls.Config        // offers exactly the handlers' protocols
	wires     map[*wire]struct{} // open connections; nil once closed
}

// New starts listening. A protocol is refused until it has a handler.
func New(config Config) (*Transport, error) {
	if config.Credentials == nil {
		return nil, errors.New("transport: credentials are required")
	}
	if config.Network == nil {
		config.Network = TCP{}
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	listener, err := listen(config.Network, config.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	t := &Transport{
		config:    config,
		listener:  listener,
		closed:    make(chan struct{}),
		intake:    intake{streams: map[*wire]*inflow{}},
		handlers:  map[string]func(net.Conn, string){},
		epoch:     func() string { return "" },
		serverTLS: config.Credentials.ServerTLS(),
		wires:     map[*wire]struct{}{},
	}
	go t.accept()
	return t, nil
}

// Addr returns the address that the transport listens on.
func (t *Transport) Addr() string { return t.listener.Addr().String() }

// Handle has each incoming connection of a protocol passed to handler, on a
// goroutine of its own, with the name that the peer proved. The handler must
// see to it that the connection is closed. A nil handler ends the protocol.
func (t *Transport) Handle(proto string, handler func(conn net.Conn, peer string)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	proto = withVersion(proto)
	t.handlers[proto] = handler
	if handler == nil {
		delete(t.handlers, proto)
	}
	t.serverTLS = t.config.Credentials.ServerTLS()
	t.serverTLS.GetConfigForClient = t.checkEpoch
	t.serverTLS.NextProtos = namesOf(slices.Sorted(maps.Keys(t.handlers))...)
}

// Dial connects to the named node at addr, and fails if another answers. An
// empty name accepts any of the cluster's nodes. The context bounds only the
// dialling, which never takes more than five seconds. The result is a *Conn.
func (t *Transport) Dial(ctx context.Context, node, addr, proto string) (net.Conn, error) {
	conn, err := t.dial(ctx, node, addr, proto)
	if err != nil {
		return nil, fmt.Errorf("dial %s at %s for %s: %w", node, addr, proto, explainRefusal(err))
	}
	return conn, nil
}

func (t *Transport) dial(ctx context.Context, node, addr, proto string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := t.config.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	w, err := t.track(raw)
	if err != nil {
		return nil, err
	}
	config := t.config.Credentials.ClientTLS(node)
	config.NextProtos = namesOf(withVersion(proto))
	if proto == Mesh {
		config.NextProtos = append(config.NextProtos, epochOffer+t.ownEpoch())
	}
	return handshake(ctx, tls.Client(w, config), w, true)
}

// Close stops listening and closes every connection, in both directions.
func (t *Transport) Close() error {
	t.mu.Lock()
	wires := t.wires
	t.wires = nil
	t.mu.Unlock()
	if wires == nil {
		return nil
	}
	close(t.closed)
	err := t.listener.Close()
	for w := range wires {
		w.Close()
	}
	return err
}

func (t *Transport) accept() {
	strangers := lobby.New(handshakeTimeout, maxHandshakeBytes)
	for {
		raw, err := t.listener.Accept()
		if err != nil {
			select {
			case <-t.closed:
				return
			case <-time.After(acceptBackoff): // out of descriptors, most likely
				continue
			}
		}
		w, err := t.track(raw)
		if err != nil {
			return
		}
		w.guest = strangers.Enter(w.Conn)
		go func() {
			conn, handler, err := t.admit(w)
			if err != nil {
				t.config.Log.Debug("refused a peer connection", "from", raw.RemoteAddr(), "err", err)
				return
			}
			handler(conn, conn.peer)
		}()
	}
}

func (t *Transport) admit(w *wire) (*Conn, func(net.Conn, string), error) {
	t.mu.Lock()
	config := t.serverTLS
	t.mu.Unlock()
	conn, err := handshake(context.Background(), tls.Server(w, config), w, false) // the lobby bounds its time
	w.guest.Leave()
	if w.guest = nil; err != nil {
		return nil, nil, err
	}
	t.mu.Lock()
	handler := t.handlers[withVersion(conn.negotiated)]
	t.mu.Unlock()
	if handler == nil {
		conn.Close()
		return nil, nil, fmt.Errorf("protocol %s has ended", conn.negotiated)
	}
	return conn, handler, nil
}

// track makes sure that Close closes raw.
func (t *Transport) track(raw net.Conn) (*wire, error) {
	if tcp, ok := raw.(*net.TCPConn); ok {
		raw = rawio.Wrap(tcp)
	}
	w := &wire{Conn: raw}
	w.forget = func() {
		t.intake.forget(w)
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.wires, w)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wires == nil {
		raw.Close()
		return nil, net.ErrClosed
	}
	t.wires[w] = struct{}{}
	return w, nil
}

// listen waits a moment for a port that is in use. A process that was being
// started as the last listener closed holds a copy of it until it has executed.
func listen(network Network, addr string) (net.Listener, error) {
	for giveUp := time.Now().Add(time.Second); ; time.Sleep(10 * time.Millisecond) {
		listener, err := network.Listen(addr)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(giveUp) {
			return listener, err
		}
	}
}
