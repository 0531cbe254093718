package wasm

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A worker can empty the socket between a write that finds it full and the
// request to hear of room. The write must not then wait for more news.
func TestWriteIsNotLeftWaitingByAQuickReader(t *testing.T) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = unix.SetsockoptInt(fds[0], unix.SOL_SOCKET, unix.SO_SNDBUF, 1) // the least there is
	}
	if err != nil {
		t.Fatal(err)
	}
	s, err := newSocket(os.NewFile(uintptr(fds[0]), "node"))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	go func() {
		defer unix.Close(fds[1])
		for buffer := make([]byte, 64<<10); ; {
			if n, _, _ := unix.Recvfrom(fds[1], buffer, unix.MSG_DONTWAIT); n == 0 {
				return
			}
		}
	}()
	data := make([]byte, 16<<10)
	for end := time.Now().Add(time.Second); time.Now().Before(end); {
		s.SetDeadline(time.Now().Add(10 * time.Second))
		if _, err := s.Write(data, nil); err != nil {
			t.Fatal(err)
		}
	}
}
