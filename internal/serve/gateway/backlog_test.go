package gateway

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func mayFilterTCP(t *testing.T) bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	filter := unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter) != unix.EPERM
}

// These clients check no readiness, and open a connection for each request.
func TestDrainResetsNoConnectionThatItLetBegin(t *testing.T) {
	s := serve(t, echo)
	fail := t.Errorf
	if !mayFilterTCP(t) {
		fail = testenv.KnownBug(t, "J980").Errorf
	}
	var answered atomic.Int64
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for {
				conn, err := net.DialTimeout("tcp", s.listener.Addr().String(), time.Minute)
				if err != nil {
					return
				}
				io.WriteString(conn, "GET / HTTP/1.1\r\nHost: shop\r\nConnection: close\r\n\r\n")
				if _, err := conn.Read(make([]byte, 1)); err != nil {
					fail("a request that was sent got no answer: %v", err)
				}
				conn.Close()
				answered.Add(1)
			}
		})
	}
	for answered.Load() < 50 && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	s.Drain(t.Context())
	clients.Wait()
}
