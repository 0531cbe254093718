package gateway

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/rawio"
)

// accept counts as serving, so that a drain waits for the last connection that it has taken.
// Whom it cannot take yet it leaves in the kernel's queue, where they cost the node nothing.
func (s *Server) accept() {
	var warnAt time.Time
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			if now := time.Now(); now.After(warnAt) {
				s.log.Warn("the gateway cannot accept a connection", "err", err)
				warnAt = now.Add(time.Second)
			}
			if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
				s.budget.freeDescriptors()
			}
			time.Sleep(shedPause)
			continue
		}
		if !s.awaitRoom(conn) {
			conn.Close()
			continue
		}
		s.take(s.newClient(conn.(rawio.Socket)))
		if s.tls != nil {
			s.handshakes.giveWay()
		}
	}
}

// awaitRoom reports whether to take the connection.
func (s *Server) awaitRoom(conn net.Conn) bool {
	for !s.budget.admitsConnection() && !s.draining.Load() {
		time.Sleep(shedPause)
	}
	if s.budget.strained() {
		if s.budget.isHog(s.ownerOf(addressOf(conn.RemoteAddr())), 0) { // to wait for it would keep the others waiting too
			return false
		}
		time.Sleep(shedPause)
	}
	return true
}

func (s *Server) take(c *client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		c.close()
		return
	}
	s.clients[c] = struct{}{}
	s.serving.Go(c.serve)
}

const (
	// handshakeTime is about what one takes of a processor.
	handshakeTime = 500 * time.Microsecond
	// mostHandshakes in a row keep the others waiting for about 10 ms.
	mostHandshakes = 20
)

// A handshakePacer keeps a storm of handshakes from the processors that requests want. Go looks at sockets only when it has
// nothing to run, so the pacer waits as a socket's reader does. When the others take long, handshakes get about as long in turn.
type handshakePacer struct {
	bell  *os.File // an eventfd
	raw   syscall.RawConn
	queue chan struct{} // has one place, whose holder may use the rest
	turns int           // handshakes that may begin before the next wait
	taken int           // since the last
}

func newHandshakePacer() (*handshakePacer, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	p := &handshakePacer{bell: os.NewFile(uintptr(fd), "eventfd"), queue: make(chan struct{}, 1)}
	p.raw, _ = p.bell.SyscallConn() // fails only for a nil file
	return p, nil
}

// giveWay comes before a handshake, and after a connection is accepted. So no more are accepted while hellos wait.
func (p *handshakePacer) giveWay() {
	p.queue <- struct{}{}
	defer func() { <-p.queue }()
	if p.taken++; p.taken < p.turns {
		return
	}
	began, rung := time.Now(), false
	_ = p.raw.Read(func(fd uintptr) (done bool) { // fails only when the server has closed
		if rung {
			return true
		}
		rung = true
		_, err := rawio.Write(fd, binary.NativeEndian.AppendUint64(nil, 1)) // each write is an event, so the count need not be read
		return err != nil
	})
	ofOthers := time.Since(began) - time.Duration(p.taken)*handshakeTime
	p.turns, p.taken = min(int(ofOthers/handshakeTime), mostHandshakes), 0
}

func (p *handshakePacer) close() { p.bell.Close() }
