package pgpool

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
)

// A window keeps a guest that reads slowly from passing for a frozen node. TCP tells the server of room only once a
// good part of its window is free, so that is narrowed for as long as the guest is behind.
type window struct {
	socket syscall.RawConn // nil unless it is TCP
	slow   time.Duration   // a guest that has not had to wait for so long is behind
	waited time.Time       // when it last had to
	narrow bool
}

const narrowBytes, wideBytes = 2 * abi.MaxSessionBytes, 1 << 30

// read follows each one, and takes when that began. A guest that waits for the network has caught up.
func (w *window) read(began time.Time) {
	now := time.Now()
	if now.Sub(began) > time.Millisecond {
		w.waited = now
	}
	narrow := now.Sub(w.waited) > w.slow
	if w.socket == nil || narrow == w.narrow {
		return
	}
	size := wideBytes
	if w.narrow = narrow; narrow {
		size = narrowBytes
	}
	// These fail only when the socket is closed.
	_ = w.socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, size) })
}
