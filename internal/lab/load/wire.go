package load

import (
	"crypto/tls"
	"iter"
	"net"
	"os"
	"time"
)

// browserTLS has Go's default key exchange, which is browsers' too. The handshake's signature is checked, but not who
// made the certificate: the lab did. A ticket is asked for, and never used, since every browser is new.
var browserTLS = &tls.Config{
	MinVersion: tls.VersionTLS13, NextProtos: []string{"h2"}, ServerName: "localhost", ClientSessionCache: noSessions{},
	InsecureSkipVerify: true, //nolint:gosec
}

type noSessions struct{}

func (noSessions) Get(string) (*tls.ClientSessionState, bool) { return nil, false }
func (noSessions) Put(string, *tls.ClientSessionState)        {}

// A wire lets TLS use a socket of the generator's loop, which must never wait.
type wire struct {
	net.Conn // nil; TLS needs only the methods below
	socket   socket
	arrived  []byte // lent by the loop, until TLS has taken it all
	ended    error  // what follows arrived
	unsent   []byte // what did not fit in the socket; bounded by the node's windows
	shaker   *shaker
}

func (w *wire) Read(p []byte) (int, error) {
	for len(w.arrived) == 0 {
		if w.ended != nil {
			return 0, w.ended
		}
		if w.shaker == nil || !w.shaker.yield(false) {
			return 0, os.ErrDeadlineExceeded // after which TLS can go on, unless it is shaking hands
		}
	}
	n := copy(p, w.arrived)
	w.arrived = w.arrived[n:]
	return n, nil
}

func (w *wire) Write(p []byte) (written int, err error) {
	if len(w.unsent) == 0 {
		if written, err = w.socket.write(p); err != nil {
			return 0, err
		}
	}
	w.unsent = append(w.unsent, p[written:]...)
	return len(p), nil
}

func (w *wire) Close() error                     { w.socket.close(); return nil }
func (w *wire) SetWriteDeadline(time.Time) error { return nil }

// A shaker runs handshakes one after another, as a coroutine of the loop: package tls cannot leave one and take it up again.
// It is used again for the sake of its stack, which a handshake makes large.
type shaker struct {
	conn   *tls.Conn
	err    error // of conn's handshake, once that is done
	resume func() (done, _ bool)
	yield  func(done bool) bool
	stop   func()
}

func newShaker() *shaker {
	s := new(shaker)
	s.resume, s.stop = iter.Pull(func(yield func(bool) bool) {
		for s.yield = yield; ; {
			if s.err = s.conn.Handshake(); !yield(true) {
				return
			}
		}
	})
	return s
}
