package worker

import (
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// nextOrder waits for an order, or for a request in the tray. The node fills
// the tray only after it has sent the order that comes first.
func (w *worker) nextOrder() (wire.Kind, []byte, error) {
	w.ticket = wire.Ticket{}
	for !w.worn && !w.socket.readable && !w.conn.Buffered() {
		fds := []unix.PollFd{{Fd: wire.WorkerFD, Events: unix.POLLIN}, {Fd: wire.TrayFD, Events: unix.POLLIN}}
		_, err := unix.Ppoll(fds, nil, nil)
		if err == nil && fds[0].Revents == 0 {
			// That order may have come between the kernel's two looks.
			_, err = unix.Ppoll(fds[:1], &unix.Timespec{}, nil)
		}
		if err == nil && fds[0].Revents == 0 {
			var n int
			if n, _, _, _, err = unix.Recvmsg(wire.TrayFD, w.tray[:], nil, unix.MSG_DONTWAIT); err == nil {
				return wire.Invoke, w.tray[copy(w.ticket[:], w.tray[:]):n], nil
			}
		}
		if err != nil && err != unix.EINTR && err != unix.EAGAIN { // the node may have taken it back
			return 0, nil, err
		}
		w.socket.readable = err == nil
	}
	return w.conn.Receive(maxOrderBytes)
}

// A blockingSocket waits in the kernel, so a request wakes the very thread
// that will run it.
type blockingSocket struct {
	readable bool // the next Read need not wait
}

func (s *blockingSocket) Read(data, control []byte) (n, controlBytes int, err error) {
	if !s.readable {
		// A thread that waits in recvmsg is also woken when the node reads an answer.
		// An error here costs only that.
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: wire.WorkerFD, Events: unix.POLLIN}}, nil, nil)
	}
	for s.readable = false; ; {
		if n, controlBytes, _, _, err = unix.Recvmsg(wire.WorkerFD, data, control, 0); err != unix.EINTR {
			return n, controlBytes, err
		}
	}
}

func (s *blockingSocket) Write(data, control []byte) (n int, err error) {
	for {
		if n, err = unix.SendmsgN(wire.WorkerFD, data, control, nil, unix.MSG_NOSIGNAL); err != unix.EINTR {
			return n, err
		}
	}
}
