package gateway

import (
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// drainWithoutPrivilege uses a thread of its own, which ends with its goroutine.
func drainWithoutPrivilege(t *testing.T, s *Server) {
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
		t.Error(err)
	}
	s.Drain(t.Context())
}

// These clients check no readiness, and open a connection for each request.
func TestDrainResetsNoConnectionThatItLetBegin(t *testing.T) {
	s := serve(t, echo)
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
					t.Errorf("a request that was sent got no answer: %v", err)
				}
				conn.Close()
				answered.Add(1)
			}
		})
	}
	for answered.Load() < 50 && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	clients.Go(func() { drainWithoutPrivilege(t, s) })
	clients.Wait()
}
