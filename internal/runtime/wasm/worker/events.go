package worker

import (
	"errors"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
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
		if lane, ok := w.takeRequest(); ok {
			if err := w.invoke(lane); err != nil {
				return order{}, err
			}
		} else if next, ok, err := w.receive(never, true); ok || err != nil {
			return next, err
		}
	}
}

// wait blocks until there is an event or the guest's monotonic clock reads
// args[0], and writes the event at args[1].
func (w *worker) wait(args []uint64) (int32, error) {
	w.preempter.yielded.Store(true)
	if w.ranAlone && w.open == 0 {
		w.ranAlone = false
		if err := w.reportMemory(); err != nil {
			return 0, err
		}
	}
	kind, number, err := w.nextEvent(time.Duration(args[0]))
	if err != nil {
		return 0, err
	}
	w.ranAlone = w.ranAlone || w.open == 0
	event, err := w.guest.bytes(args[1], 12)
	if err == nil {
		littleEndian.PutUint32(event, uint32(kind))
		littleEndian.PutUint32(event[4:], uint32(number))
		littleEndian.PutUint32(event[8:], uint32(len(w.input)))
	}
	return 0, err
}

// nextEvent returns an event with the number of its call or its lane, and leaves its bytes in w.input.
func (w *worker) nextEvent(until time.Duration) (kind hostcall.EventKind, number int, err error) {
	w.input = nil
	if kind, number = w.takeEvent(); kind != hostcall.EventNone {
		return kind, number, nil
	}
	next, ok, err := w.receive(until, w.takesRequests())
	switch {
	case err != nil:
		return 0, 0, err
	case ok:
		w.waiting = new(next)
		return hostcall.EventReturn, 0, nil
	}
	kind, number = w.takeEvent()
	return kind, number, nil
}

func (w *worker) takesRequests() bool { return w.serving && w.waiting == nil }

// takeEvent does not wait. Requests that are open come before a new one.
func (w *worker) takeEvent() (hostcall.EventKind, int) {
	if lane, ok := w.takeHangUp(); ok {
		return hostcall.EventHangUp, lane
	}
	if len(w.replies) > 0 {
		first := w.replies[0]
		w.input, w.replies = first.bytes, slices.Delete(w.replies, 0, 1)
		w.openCalls--
		if first.failed {
			return hostcall.EventFailure, int(first.call)
		}
		return hostcall.EventAnswer, int(first.call)
	}
	if w.takesRequests() {
		if lane, ok := w.takeRequest(); ok {
			return hostcall.EventRequest, lane
		}
	}
	return hostcall.EventNone, 0
}
