package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"
	"weak"

	"github.com/forktree/forktree/internal/peer/lobby"
)

// rereadEvery is how soon a renewed certificate comes into use.
const rereadEvery = 5 * time.Second

// Certificates are the gateway's, which follow their files.
type Certificates struct {
	certFiles, keyFiles []string
	log                 *slog.Logger
	current             atomic.Pointer[[]tls.Certificate]
}

// LoadCertificates reads pairs of PEM files. A client gets the first
// certificate that suits it, or else the first of all.
func LoadCertificates(certFiles, keyFiles []string, log *slog.Logger) (*Certificates, error) {
	if len(certFiles) == 0 || len(certFiles) != len(keyFiles) {
		return nil, errors.New("give the gateway one key for each certificate, in the same order")
	}
	c := &Certificates{certFiles: certFiles, keyFiles: keyFiles, log: log}
	if err := c.read(); err != nil {
		return nil, err
	}
	followFiles(weak.Make(c))
	return c, nil
}

// read takes every pair that is sound. A bad one keeps what it had.
func (c *Certificates) read() (err error) {
	pairs := make([]tls.Certificate, len(c.certFiles))
	if old := c.current.Load(); old != nil {
		copy(pairs, *old)
	}
	for i, file := range c.certFiles {
		if pair, bad := tls.LoadX509KeyPair(file, c.keyFiles[i]); bad != nil {
			err = errors.Join(err, fmt.Errorf("read the gateway's certificate %s and its key: %w", file, bad))
		} else {
			pairs[i] = pair
		}
	}
	c.current.Store(&pairs)
	return err
}

func (c *Certificates) pairs() []tls.Certificate { return *c.current.Load() }

// followFiles reads them again and again, for as long as anybody has the certificates. So no client waits for the disk.
func followFiles(of weak.Pointer[Certificates]) {
	time.AfterFunc(rereadEvery, func() {
		c := of.Value()
		if c == nil {
			return
		}
		if err := c.read(); err != nil {
			c.log.Warn("the gateway keeps the certificate that it has for each bad pair", "err", err)
		}
		followFiles(of)
	})
}

// Expiry is when the first of them runs out.
func (c *Certificates) Expiry() (first time.Time) {
	for _, pair := range c.pairs() {
		if first.IsZero() || pair.Leaf.NotAfter.Before(first) {
			first = pair.Leaf.NotAfter
		}
	}
	return first
}

func (c *Certificates) choose(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	pairs := c.pairs()
	for i := range pairs {
		if hello.SupportsCertificate(&pairs[i]) == nil {
			return &pairs[i], nil
		}
	}
	return &pairs[0], nil
}

// UseTLS makes the server speak HTTPS alone. Call it before Serve.
func (s *Server) UseTLS(c *Certificates) {
	s.tls = &tls.Config{GetCertificate: c.choose, MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}}
}

// A stream is a client's connection, plain or not.
type stream interface {
	net.Conn
	// Await waits until there is something to read.
	Await() error
	CloseWrite() error
}

func (s *Server) streamOf(raw stream, a *account) stream {
	if s.tls == nil {
		return raw
	}
	wire := &rationedStream{stream: raw, left: maxHandshakeBytes, payer: a, shaking: true}
	return &secureStream{Conn: tls.Server(wire, s.tls), wire: wire, crew: s.crew, pacer: s.handshakes}
}

const (
	// maxHandshakeBytes is for all that a client sends, a second hello included.
	// tlsBytes pays for the first usualHandshakeBytes, which hold a hello with post-quantum keys.
	maxHandshakeBytes, usualHandshakeBytes = 16 << 10, 3 << 10
	// maxRecordBytes is more than TLS must read to yield one byte, once it has shaken hands.
	maxRecordBytes = 20 << 10
	// After its handshake a connection is charged only smallTLSBytes, until TLS's buffer is seen to be over smallTLSBuffer.
	smallTLSBytes, smallTLSBuffer = 12 << 10, 6 << 10
)

var errTooMuchTLS = errors.New("the client's TLS messages are longer than the node has room for")

// A rationedStream lies beneath TLS, which would gather a message of up to 256 KiB at
// any time, and keeps many times its size for a hello.
type rationedStream struct {
	stream
	left    int
	payer   *account
	shaking bool // hands
	large   bool // TLS has been seen to buffer much
}

func (r *rationedStream) Read(p []byte) (int, error) {
	if r.left == 0 {
		return 0, errTooMuchTLS
	}
	n, err := r.stream.Read(p[:min(len(p), r.left)])
	r.left -= n
	if unusual := maxHandshakeBytes - r.left - usualHandshakeBytes; r.shaking && unusual > 0 {
		if r.large = true; !r.payer.hold(int64(unusual * lobby.Inflation)) {
			return 0, errTooMuchTLS
		}
	} else if !r.shaking && !r.large && max(len(p), maxRecordBytes-r.left) > smallTLSBuffer {
		r.large = true
		r.payer.spare(0)
	}
	return n, err
}

// A secureStream waits by reading one byte ahead, since the socket cannot tell
// whether TLS has some in hand.
type secureStream struct {
	*tls.Conn
	wire     *rationedStream
	crew     *crew
	ahead    [1]byte
	pacer    *handshakePacer
	hasAhead bool
}

func (s *secureStream) Await() error {
	if s.wire.shaking {
		if err := s.shakeHands(); err != nil {
			return err
		}
	}
	_, err := io.ReadFull(s, s.ahead[:])
	s.hasAhead = err == nil
	return err
}

// shakeHands leaves the work to the crew, since it takes many times the stack that a connection needs afterwards.
func (s *secureStream) shakeHands() error {
	if err := s.wire.Await(); err != nil {
		return err
	}
	s.pacer.giveWay()
	done, err := make(chan struct{}), io.ErrUnexpectedEOF
	s.crew.start(func() {
		defer close(done)
		err = s.Handshake()
	})
	if <-done; err != nil {
		return err
	}
	if s.wire.shaking = false; !s.wire.large {
		s.wire.payer.spare(tlsBytes - smallTLSBytes)
	}
	s.wire.payer.hold(0)
	return nil
}

func (s *secureStream) Read(p []byte) (int, error) {
	if !s.hasAhead || len(p) == 0 {
		s.wire.left = maxRecordBytes
		return s.Conn.Read(p)
	}
	p[0], s.hasAhead = s.ahead[0], false
	return 1, nil
}

// Close sends no alert, which could block. An answer that only a close ends gets one from CloseWrite.
func (s *secureStream) Close() error { return s.NetConn().Close() }
