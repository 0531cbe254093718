package worker

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A guest with a scheduler spends its time inside serveExport, and gets requests,
// replies and hang-ups from the import "wait". It returns for any other order.

// nextOrder lets such a guest serve until there is an order for the worker.
func (w *worker) nextOrder() (order, error) {
	if w.serving {
		w.waiting = nil
		if err := w.call(w.guest.serve); err != nil {
			return order{}, err
		}
		if w.waiting == nil {
			return order{}, errors.New(serveExport + " returned before it was asked to")
		}
		return *w.waiting, nil
	}
	for {
		if next, ok, err := w.receive(nil, true); ok || err != nil {
			return next, err
		}
	}
}

// wait blocks until there is an event or the guest's monotonic clock reads
// args[0], and writes the event at args[1].
func (w *worker) wait(args []uint64) (int32, error) {
	w.preempter.yielded.Store(true)
	if w.ranAlone && !w.requestOpen {
		w.ranAlone = false
		if err := w.reportMemory(); err != nil {
			return 0, err
		}
	}
	kind, call, err := w.nextEvent(time.Duration(args[0]))
	if err != nil {
		return 0, err
	}
	w.ranAlone = w.ranAlone || !w.requestOpen
	event, err := w.guest.bytes(args[1], 12)
	if err == nil {
		littleEndian.PutUint32(event, uint32(kind))
		littleEndian.PutUint32(event[4:], uint32(call))
		littleEndian.PutUint32(event[8:], uint32(len(w.input)))
	}
	return 0, err
}

// nextEvent leaves the event's bytes in w.input.
func (w *worker) nextEvent(until time.Duration) (hostcall.EventKind, wire.CallID, error) {
	w.input = nil
	if len(w.replies) == 0 && !w.clientGone() {
		var timeout *unix.Timespec
		if until != math.MaxInt64 {
			timeout = new(unix.NsecToTimespec(int64(max(max(until, 0)-w.clock.monotonic(), 0))))
		}
		next, ok, err := w.receive(timeout, w.serving && w.waiting == nil)
		switch {
		case err != nil:
			return 0, 0, err
		case ok && next.kind == wire.Invoke:
			w.input, w.requestOpen = next.payload, true
			return hostcall.EventRequest, 0, nil
		case ok:
			w.waiting = new(next)
			return hostcall.EventReturn, 0, nil
		}
	}
	if w.clientGone() {
		w.hungUp = 0
		return hostcall.EventHangUp, 0, nil
	}
	if len(w.replies) == 0 {
		return hostcall.EventNone, 0, nil
	}
	first := w.replies[0]
	w.input, w.replies = first.bytes, w.replies[1:]
	w.openCalls--
	if first.failed {
		return hostcall.EventFailure, first.call, nil
	}
	return hostcall.EventAnswer, first.call, nil
}

func (w *worker) clientGone() bool { return w.requestOpen && w.hungUp == w.answered+1 }
