package worker

import (
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// An order is valid until the next is read.
type order struct {
	kind    wire.Kind
	payload []byte
}

// receive waits once, for at most timeout (nil for no limit), and handles one
// message on the socket for calls or returns one order. It may also do neither.
// The node fills the mailbox only after it has sent the order that comes first.
func (w *worker) receive(timeout *unix.Timespec, takeOrders bool) (_ order, ok bool, err error) {
	fds := [...]unix.PollFd{{Fd: wire.CallsFD}, {Fd: wire.WorkerFD}, {Fd: wire.MailboxFD}}
	for i := range fds {
		fds[i].Events = unix.POLLIN
	}
	watched := fds[:]
	if !takeOrders {
		watched = fds[:1]
	} else if w.requestOpen {
		watched = fds[:2]
	}
	hasMessage, hasOrder := w.calls.Buffered(), takeOrders && w.conn.Buffered()
	if hasMessage || hasOrder {
		timeout = &unix.Timespec{}
	}
	if _, err := unix.Ppoll(watched, timeout, nil); err != nil {
		return order{}, false, unlessTransient(err)
	}
	hasMessage, hasOrder = hasMessage || fds[0].Revents != 0, hasOrder || fds[1].Revents != 0
	hasRequest := fds[2].Revents != 0
	if w.callsFirst = !w.callsFirst; hasMessage && (w.callsFirst || !hasOrder && !hasRequest) {
		w.callSocket.readable = fds[0].Revents != 0
		return order{}, false, w.readMessage()
	}
	if hasRequest && !hasOrder {
		// That order may have come between the kernel's two looks.
		if _, err := unix.Ppoll(fds[1:2], &unix.Timespec{}, nil); err != nil {
			return order{}, false, unlessTransient(err)
		}
		hasOrder = fds[1].Revents != 0
	}
	switch {
	case hasOrder:
		w.ticket, w.orderSocket.readable = wire.Ticket{}, fds[1].Revents != 0
		kind, payload, err := w.conn.Receive(maxOrderBytes)
		return order{kind, payload}, err == nil, err
	case hasRequest:
		n, _, _, _, err := unix.Recvmsg(wire.MailboxFD, w.mailbox[:], nil, unix.MSG_DONTWAIT)
		if err != nil { // the node may have taken it back
			return order{}, false, unlessTransient(err)
		}
		return order{wire.Invoke, w.mailbox[copy(w.ticket[:], w.mailbox[:]):n]}, true, nil
	}
	return order{}, false, nil
}

func unlessTransient(err error) error {
	if err == unix.EINTR || err == unix.EAGAIN {
		return nil
	}
	return err
}

// A blockingSocket waits in the kernel, so a request wakes the very thread
// that will run it.
type blockingSocket struct {
	fd       int
	readable bool // the next Read need not wait
}

func (s *blockingSocket) Read(data, control []byte) (n, controlBytes int, err error) {
	if !s.readable {
		// A thread that waits in recvmsg is also woken when the node reads an answer.
		// An error here costs only that.
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, nil, nil)
	}
	for s.readable = false; ; {
		if n, controlBytes, _, _, err = unix.Recvmsg(s.fd, data, control, 0); err != unix.EINTR {
			return n, controlBytes, err
		}
	}
}

func (s *blockingSocket) Write(data, control []byte) (n int, err error) {
	for {
		if n, err = unix.SendmsgN(s.fd, data, control, nil, unix.MSG_NOSIGNAL); err != unix.EINTR {
			return n, err
		}
	}
}
