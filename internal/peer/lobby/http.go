package lobby

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"
)

const (
	maxHeaderBytes = 32 << 10
	headerTimeout  = 10 * time.Second
	// httpAllowance covers a handshake, a header, and as much of a refused request's
	// body as package http reads so that the refusal is not lost.
	httpAllowance = 320 << 10
	idleTimeout   = 10 * time.Minute
)

// ForHTTP gives a listener a lobby. Its connections stay there until Admit, so one that
// never shows a token lasts for ten seconds. Serve it, or TLS over it, with a Server.
func ForHTTP(inner net.Listener) net.Listener {
	l := New(headerTimeout, httpAllowance)
	l.fleet = 0
	return listener{inner, l}
}

type listener struct {
	net.Listener
	lobby *Lobby
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &guestConn{conn, l.lobby.Enter(conn)}, nil
}

type guestConn struct {
	net.Conn
	guest *Guest
}

func (c *guestConn) Read(p []byte) (int, error) { return c.guest.Read(p) }

func (c *guestConn) Close() error {
	c.guest.Leave()
	return c.Conn.Close()
}

func (c *guestConn) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

type guestKey struct{}

// Server returns one with bounds on headers and on idleness. A connection that wraps
// one of ForHTTP's must have a method NetConn, as TLS's has.
func Server(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			for {
				switch c := conn.(type) {
				case *guestConn:
					return context.WithValue(ctx, guestKey{}, c.guest)
				case interface{ NetConn() net.Conn }:
					conn = c.NetConn()
				default:
					return ctx
				}
			}
		},
	}
}

// Admit lets a request's connection out of its lobby, if it is in one.
func Admit(r *http.Request) {
	if g, ok := r.Context().Value(guestKey{}).(*Guest); ok {
		g.Leave()
	}
}
