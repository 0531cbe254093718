package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"
)

// A stall keeps a server from its sockets while it is locked, as cores that are taken away do.
type stall struct{ sync.RWMutex }

func (s *stall) wait() {
	s.RLock()
	defer s.RUnlock()
}

// A lateListener's connections are read only between stalls.
type lateListener struct {
	net.Listener
	reads    *stall
	accepted func()
}

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.accepted()
	return lateSocket{conn.(*net.TCPConn), l.reads}, nil
}

type lateSocket struct {
	*net.TCPConn
	reads *stall
}

func (s lateSocket) SyscallConn() (syscall.RawConn, error) {
	raw, err := s.TCPConn.SyscallConn()
	return lateRawConn{raw, s.reads}, err
}

func (s lateSocket) Read(p []byte) (int, error) {
	s.reads.wait()
	return s.TCPConn.Read(p)
}

type lateRawConn struct {
	syscall.RawConn
	reads *stall
}

func (c lateRawConn) Read(try func(uintptr) bool) error {
	c.reads.wait()
	return c.RawConn.Read(try)
}

// beginDrain returns once the grace of the server's idle connections has passed.
func beginDrain(t *testing.T, s *Server) (drained <-chan struct{}) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.Drain(t.Context())
	}()
	await(t, "the drain begins", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.draining.Load()
	})
	time.Sleep(2 * drainGrace)
	return done
}

func expectAnswer(t *testing.T, in *bufio.Reader) {
	t.Helper()
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatalf("a request that had arrived got no answer: %v", err)
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("the answer is %s, %v", response.Status, err)
	}
}

func TestDrainAnswersARequestThatAStalledNodeSeesLate(t *testing.T) {
	for _, protocol := range []string{"plain", "TLS"} {
		t.Run(protocol, func(t *testing.T) {
			var reads stall
			stallOnce := sync.OnceFunc(reads.Lock)
			s := serve(t, func(x *Exchange) {
				stallOnce()
				echo(x)
			}, func(s *Server) {
				s.listener = lateListener{s.listener, &reads, func() {}}
				if protocol == "TLS" {
					s.tls = serveTLS(t).tls
				}
			})
			var conn net.Conn = call(t, s, "").TCPConn
			if protocol == "TLS" {
				conn = tls.Client(conn, offering(0))
			}
			in := bufio.NewReader(conn)
			io.WriteString(conn, get)
			expectAnswer(t, in)

			io.WriteString(conn, get)
			drained := beginDrain(t, s)
			reads.Unlock()
			expectAnswer(t, in)
			conn.Close()
			<-drained
		})
	}
}

func TestDrainAnswersAConnectionThatAStalledNodeHadJustAccepted(t *testing.T) {
	accepted, resume := make(chan struct{}), make(chan struct{})
	s := serve(t, echo, func(s *Server) {
		s.listener = lateListener{s.listener, new(stall), func() {
			close(accepted)
			<-resume
		}}
	})
	buyer := call(t, s, get)
	<-accepted
	drained := beginDrain(t, s)
	select {
	case <-drained:
		t.Error("the drain ended before the request's answer")
	default:
	}
	close(resume)
	expectAnswer(t, buyer.in)
	buyer.Close()
	<-drained
}
