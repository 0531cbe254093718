package gateway

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/sys/rawio"
)

// A lazyStream tells Go's poller of a deadline only if that is earlier than the one it has. A request sets three, nearly
// always later ones. A call that the poller ends too soon is made again, so callers see no difference.
type lazyStream struct {
	*rawio.Conn
	mu      sync.Mutex
	in, out lazyDeadline
}

type lazyDeadline struct{ wanted, told time.Time }

// set reports whether the poller must be told.
func (d *lazyDeadline) set(t time.Time) bool {
	if d.wanted = t; t.IsZero() || !d.told.IsZero() && t.After(d.told) {
		return false
	}
	d.told = t
	return true
}

// renew reports whether an error came too soon, and then tells the poller of the true deadline.
func (s *lazyStream) renew(err error, d *lazyDeadline, tell func(*lazyStream, time.Time) error) bool {
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !d.wanted.IsZero() && time.Until(d.wanted) <= 0 {
		return false
	}
	d.told = d.wanted
	return tell(s, d.told) == nil
}

func (s *lazyStream) tellIn(t time.Time) error  { return s.Conn.SetReadDeadline(t) }
func (s *lazyStream) tellOut(t time.Time) error { return s.Conn.SetWriteDeadline(t) }

func (s *lazyStream) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *lazyStream) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.in.set(t) {
		return s.tellIn(t)
	}
	return nil
}

func (s *lazyStream) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out.set(t) {
		return s.tellOut(t)
	}
	return nil
}

func (s *lazyStream) Await() error {
	for {
		if err := s.Conn.Await(); !s.renew(err, &s.in, (*lazyStream).tellIn) {
			return err
		}
	}
}

func (s *lazyStream) Read(p []byte) (int, error) {
	for {
		if n, err := s.Conn.Read(p); n > 0 || !s.renew(err, &s.in, (*lazyStream).tellIn) {
			return n, err
		}
	}
}

func (s *lazyStream) ReadNow(p []byte) (int, error) {
	for {
		if n, err := s.Conn.ReadNow(p); n > 0 || !s.renew(err, &s.in, (*lazyStream).tellIn) {
			return n, err
		}
	}
}

func (s *lazyStream) Write(p []byte) (written int, err error) {
	for {
		n, err := s.Conn.Write(p[written:])
		if written += n; !s.renew(err, &s.out, (*lazyStream).tellOut) {
			return written, err
		}
	}
}
