package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// rereadEvery is how soon a renewed certificate comes into use.
const rereadEvery = 5 * time.Second

// Certificates are the gateway's, which follow their files.
type Certificates struct {
	certFiles, keyFiles []string
	log                 *slog.Logger
	current             atomic.Pointer[[]tls.Certificate]

	reading sync.Mutex // guards readAt
	readAt  time.Time
}

// LoadCertificates reads pairs of PEM files. A client gets the first
// certificate that suits it, or else the first of all.
func LoadCertificates(certFiles, keyFiles []string, log *slog.Logger) (*Certificates, error) {
	if len(certFiles) == 0 || len(certFiles) != len(keyFiles) {
		return nil, errors.New("give the gateway one key for each certificate, in the same order")
	}
	c := &Certificates{certFiles: certFiles, keyFiles: keyFiles, log: log}
	return c, c.read()
}

func (c *Certificates) read() (err error) {
	c.readAt = time.Now()
	pairs := make([]tls.Certificate, len(c.certFiles))
	for i, file := range c.certFiles {
		if pairs[i], err = tls.LoadX509KeyPair(file, c.keyFiles[i]); err != nil {
			return fmt.Errorf("read the gateway's certificate %s and its key: %w", file, err)
		}
	}
	c.current.Store(&pairs)
	return nil
}

// pairs never waits for the disk: a reading that it starts is for later callers.
func (c *Certificates) pairs() []tls.Certificate {
	if c.reading.TryLock() {
		if time.Since(c.readAt) < rereadEvery {
			c.reading.Unlock()
		} else {
			go c.reread()
		}
	}
	return *c.current.Load()
}

func (c *Certificates) reread() {
	defer c.reading.Unlock()
	if err := c.read(); err != nil {
		c.log.Warn("the gateway keeps the certificates that it has", "err", err)
	}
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
	s.tls = &tls.Config{GetCertificate: c.choose, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}
}

// A stream is a client's connection, plain or not.
type stream interface {
	net.Conn
	// Await waits until there is something to read.
	Await() error
	CloseWrite() error
}

func (s *Server) streamOf(raw stream) stream {
	if s.tls == nil {
		return raw
	}
	return &secureStream{Conn: tls.Server(raw, s.tls)}
}

// A secureStream waits by reading one byte ahead, since the socket cannot tell
// whether TLS has some in hand.
type secureStream struct {
	*tls.Conn
	ahead    [1]byte
	hasAhead bool
}

func (s *secureStream) Await() error {
	_, err := io.ReadFull(s.Conn, s.ahead[:])
	s.hasAhead = err == nil
	return err
}

func (s *secureStream) Read(p []byte) (int, error) {
	if !s.hasAhead || len(p) == 0 {
		return s.Conn.Read(p)
	}
	p[0], s.hasAhead = s.ahead[0], false
	return 1, nil
}

// Close sends no alert, which could block. Every answer states its length.
func (s *secureStream) Close() error { return s.NetConn().Close() }
