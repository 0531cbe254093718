package transport

import (
	"net"
	"sync"
	"time"
)

// Listener offers a protocol's incoming connections, each a *Conn, to a server
// that wants to accept them itself. Closing it ends only that protocol.
func (t *Transport) Listener(proto string) net.Listener {
	l := &listener{transport: t, proto: proto, conns: make(chan net.Conn), closed: make(chan struct{})}
	t.Handle(proto, l.offer)
	return l
}

type listener struct {
	transport *Transport
	proto     string
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *listener) offer(conn net.Conn, _ string) {
	select {
	case l.conns <- conn:
		return
	case <-l.closed:
	case <-l.transport.closed:
	case <-time.After(handshakeTimeout): // nobody is accepting
	}
	conn.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
	case <-l.transport.closed:
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() {
		l.transport.Handle(l.proto, nil)
		close(l.closed)
	})
	return nil
}

func (l *listener) Addr() net.Addr { return l.transport.listener.Addr() }
