package worker

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// An order is valid until the next is read.
type order struct {
	kind    wire.Kind
	payload []byte
}

const (
	never = time.Duration(math.MaxInt64)
	// longestWait is the most by which a timer is late after a pause. The kernel starts a stopped ppoll again with the time that it had left.
	longestWait = time.Second
)

// awaitInput waits for input, or until the guest's monotonic clock reads until.
func (w *worker) awaitInput(watched []unix.PollFd, until time.Duration) error {
	if until == never {
		_, err := unix.Ppoll(watched, nil, nil)
		return err
	}
	for {
		left := max(max(until, 0)-w.clock.monotonic(), 0)
		timeout := unix.NsecToTimespec(int64(min(left, longestWait)))
		if ready, err := unix.Ppoll(watched, &timeout, nil); ready > 0 || err != nil || left <= longestWait {
			return err
		}
	}
}

// receive waits once, at most until the guest's monotonic clock reads until, and handles one
// message of the traffic or returns one order. It may also do neither.
func (w *worker) receive(until time.Duration, takeOrders bool) (_ order, ok bool, err error) {
	fds := [...]unix.PollFd{{Fd: wire.TrafficInFD, Events: unix.POLLIN}, {Fd: wire.WorkerFD, Events: unix.POLLIN}}
	watched := fds[:]
	if !takeOrders {
		watched = fds[:1]
	}
	hasMessage, hasOrder := w.traffic.Buffered(), takeOrders && w.conn.Buffered()
	if !hasMessage && !hasOrder {
		if err := w.awaitInput(watched, until); err != nil {
			return order{}, false, unlessTransient(err)
		}
		hasMessage, hasOrder = fds[0].Revents != 0, fds[1].Revents != 0
	}
	switch {
	case hasOrder:
		kind, payload, err := w.conn.Receive(maxOrderBytes)
		return order{kind, payload}, err == nil, err
	case hasMessage:
		return order{}, false, w.readMessage()
	}
	return order{}, false, nil
}

func unlessTransient(err error) error {
	if err == unix.EINTR || err == unix.EAGAIN {
		return nil
	}
	return err
}

// An orderSocket waits in the kernel.
type orderSocket struct{}

func (orderSocket) Read(data, control []byte) (n, controlBytes int, err error) {
	for {
		if n, controlBytes, _, _, err = unix.Recvmsg(wire.WorkerFD, data, control, 0); err != unix.EINTR {
			return n, controlBytes, err
		}
	}
}

func (orderSocket) Write(data, control []byte) (n int, err error) {
	for {
		if n, err = unix.SendmsgN(wire.WorkerFD, data, control, nil, unix.MSG_NOSIGNAL); err != unix.EINTR {
			return n, err
		}
	}
}

// trafficPipes do too, so a request wakes the very thread that will run it.
type trafficPipes struct{}

func (trafficPipes) Read(data, _ []byte) (n, controlBytes int, err error) {
	for {
		if n, err = unix.Read(wire.TrafficInFD, data); err != unix.EINTR {
			return n, 0, err
		}
	}
}

func (trafficPipes) Write(data, _ []byte) (n int, err error) {
	for {
		if n, err = unix.Write(wire.TrafficOutFD, data); err != unix.EINTR {
			return n, err
		}
	}
}
