package pgpool

import (
	"bytes"
	"io"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/sys/rawio"
)

// A window is a socket that keeps a guest that reads slowly from passing for a frozen node. TCP tells the server of room
// only once a good part of its window and of its buffer is free, so those are narrowed for as long as the guest is behind.
type window struct {
	*rawio.Conn
	socket syscall.RawConn // nil unless it is TCP
	slow   time.Duration   // a guest that has not had to wait for so long is behind
	waited time.Time       // when it last had to
	narrow bool

	looked     time.Time // for a buffer to shrink
	wideBuffer int       // the size that it had, while it is shrunk
	// backlog takes what the buffer then held, and never grows beyond that.
	backlog bytes.Buffer
}

const narrowBytes, wideBytes = 2 * abi.MaxSessionBytes, 1 << 30

func (w *window) isTCP() bool { return w != nil && w.socket != nil }

// Read takes as much from the socket as it gives, so that the server sees the guest's pace.
func (w *window) Read(into []byte) (int, error) {
	if w.backlog.Len() == 0 {
		return w.Conn.Read(into)
	}
	n, _ := w.backlog.Read(into)
	if w.backlog.Len() > 0 {
		w.pull(min(n, w.unread()))
	} else { // to refill so little would make every later read as short
		w.backlog = bytes.Buffer{}
	}
	return n, nil
}

// pull does not wait for bytes that are unread. A socket that has failed does so again.
func (w *window) pull(n int) { _, _ = io.CopyN(&w.backlog, w.Conn, int64(n)) }

func (w *window) unread() (n int) {
	w.control(func(fd int) { n, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return n
}

// isSent reports whether all that was written has been taken by the other side.
func (w *window) isSent() (sent bool) {
	if socket, err := w.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // fails only when closed
			queued, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			sent = err == nil && queued == 0
		})
	}
	return sent
}

// control ignores errors, as do its users. They come only from a closed socket, or a kernel that lacks an option.
func (w *window) control(use func(fd int)) { _ = w.socket.Control(func(fd uintptr) { use(int(fd)) }) }

// read follows each one for the guest, and takes when that began. A guest that waits for the network has caught up.
func (w *window) read(began time.Time) {
	if !w.isTCP() {
		return
	}
	now := time.Now()
	if now.Sub(began) > time.Millisecond && w.backlog.Len() == 0 {
		w.waited = now
	}
	if narrow := now.Sub(w.waited) > w.slow; narrow != w.narrow {
		size := narrowBytes
		if w.narrow = narrow; !narrow {
			size = wideBytes
			w.control(w.restoreBuffer)
		}
		w.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, size) })
	}
	if w.narrow && w.wideBuffer == 0 && now.Sub(w.looked) > w.slow {
		if w.looked = now; w.unread() > narrowBytes {
			w.shrinkBuffer()
		}
	}
}

func (w *window) shrinkBuffer() {
	w.control(func(fd int) {
		if _, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK); err == nil { // before Linux 5.14 it could not be undone
			w.wideBuffer, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, narrowBytes/2) // the kernel doubles it
		}
	})
	if w.wideBuffer > 0 {
		w.pull(w.unread())
	}
}

// restoreBuffer lets the kernel tune it again. Unlike SO_RCVBUF, a low-water mark enlarges it beyond rmem_max.
func (w *window) restoreBuffer(fd int) {
	if w.wideBuffer == 0 {
		return
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, w.wideBuffer)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	w.wideBuffer = 0
}
