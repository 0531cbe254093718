// Package calls brings an instance's calls to other functions to its node's gateway,
// with what the node knows of the requests that made them.
package calls

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/crew"
	"github.com/forktree/forktree/internal/sys/rawio"
)

// A Socket is a TCP or Unix connection as package rawio wraps it.
type Socket interface {
	rawio.Socket
	Await() error
}

// A Conn is the gateway's end of a connection from one instance to one function.
// Its names come from the node, and from nothing that is sent on it.
type Conn struct {
	Socket
	Caller *Caller
	Callee string
}

// A Listener is a net.Listener with no address. What it accepts is a *Conn.
type Listener struct {
	conns  chan *Conn
	closed chan struct{}
	once   sync.Once

	open  chan struct{} // closed once serve is set
	serve func(context.Context, *Direct) (abi.Response, error)
	crew  *crew.Crew
}

// NewListener returns one with no backlog.
func NewListener() *Listener {
	closed := make(chan struct{})
	return &Listener{conns: make(chan *Conn), closed: closed, open: make(chan struct{}), crew: crew.New(closed)}
}

func (l *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *Listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *Listener) Addr() net.Addr { return &net.UnixAddr{Net: "unix"} }

var errNoGateway = errors.New("this node takes no calls between functions")

// Offer gives the gateway a socket on which the instance calls a function. After an error it is still the caller's to close.
func (c *Caller) Offer(ctx context.Context, socket Socket, callee string) error {
	if c.gateway == nil {
		return errNoGateway
	}
	select {
	case c.gateway.conns <- &Conn{socket, c, callee}:
		return nil
	case <-c.gateway.closed:
		return errNoGateway
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Dial is Offer for a caller in the node itself, whose calls may stream. It returns the caller's end.
func (c *Caller) Dial(ctx context.Context, callee string) (rawio.Socket, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	var ends []rawio.Socket
	for _, fd := range pair {
		file := os.NewFile(uintptr(fd), "call")
		end, failure := net.FileConn(file)
		file.Close()
		if failure != nil {
			err = failure
			continue
		}
		ends = append(ends, end.(*net.UnixConn))
	}
	if err == nil {
		err = c.Offer(ctx, rawio.Wrap(ends[1]), callee)
	}
	if err != nil {
		for _, end := range ends {
			end.Close()
		}
		return nil, err
	}
	return ends[0], nil
}
