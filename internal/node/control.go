package node

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/lobby"
	"github.com/forktree/forktree/internal/peer/transport"
)

// listenControl opens the control port. The commands speak TLS to it everywhere,
// since that is how they tell a node from whoever else has bound its port. On
// loopback it speaks plain HTTP too, so that a browser needs no certificate.
func (n *node) listenControl() (net.Listener, error) {
	config, err := identity.APIServerTLS(n.Token)
	if err != nil {
		return nil, err
	}
	listener, err := transport.TCP{}.Listen(n.ControlListen)
	if err != nil {
		return nil, err
	}
	if listener = lobby.ForHTTP(listener); isLoopback(n.ControlListen) {
		return optionalTLS{listener, config}, nil
	}
	return tls.NewListener(listener, config), nil
}

// optionalTLS speaks TLS to the clients that begin with it.
type optionalTLS struct {
	net.Listener
	config *tls.Config
}

// Accept leaves the choice to the first read, so a silent client holds up no other.
func (l optionalTLS) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &streamConn{conn, sync.OnceValue(func() io.ReadWriter {
		const handshakeRecord = 0x16
		in := bufio.NewReader(conn)
		buffered := bufferedConn{conn, in}
		if first, _ := in.Peek(1); len(first) > 0 && first[0] == handshakeRecord {
			return tls.Server(buffered, l.config)
		}
		return buffered
	})}, nil
}

type streamConn struct {
	net.Conn
	stream func() io.ReadWriter
}

func (c streamConn) NetConn() net.Conn           { return c.Conn }
func (c streamConn) Read(p []byte) (int, error)  { return c.stream().Read(p) }
func (c streamConn) Write(p []byte) (int, error) { return c.stream().Write(p) }

type bufferedConn struct {
	net.Conn
	in *bufio.Reader
}

func (c bufferedConn) Read(p []byte) (int, error) { return c.in.Read(p) }
