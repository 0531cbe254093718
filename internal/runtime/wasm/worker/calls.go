package worker

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A reply ends a call.
type reply struct {
	call   wire.CallID
	bytes  []byte
	failed bool // and bytes say why
}

var services = map[hostcall.Service]wire.Kind{
	hostcall.ServiceHTTP: wire.HTTP, hostcall.ServiceDatabase: wire.Database, hostcall.ServicePart: wire.Part,
}

// startCall takes the guest's id for the call, the service, the payload's address
// and size, and a timeout. The reply is an event.
func (w *worker) startCall(args []uint64) (int32, error) {
	kind, known := services[hostcall.Service(args[1])]
	if !known {
		return 0, fmt.Errorf("the function called the unknown service %d", args[1])
	}
	if most := hostcall.MaxOpenCalls(len(w.lanes)); w.openCalls == most {
		return 0, fmt.Errorf("the function has more than %d calls open", most)
	}
	w.openCalls++
	return 0, w.sendCall(kind, wire.CallID(args[0]), args[2], args[3], args[4])
}

func (w *worker) sendCall(kind wire.Kind, id wire.CallID, address, size, timeoutMillis uint64) error {
	if size > uint64(w.setup.MaxMessageBytes) {
		w.replies = append(w.replies, reply{id, []byte("the request is too long; raise max_body_kb in the manifest"), true})
		return nil
	}
	payload, err := w.guest.bytes(address, size)
	if err != nil {
		return err
	}
	var timeout [wire.TimeoutBytes]byte
	littleEndian.PutUint32(timeout[:], uint32(timeoutMillis))
	if kind == wire.Part {
		return w.sendPart(id, timeout[:], payload)
	}
	return w.traffic.SendNumbered(kind, uint64(id), timeout[:], payload)
}

// sendPart puts the request's ticket in place of its lane.
func (w *worker) sendPart(id wire.CallID, timeout, payload []byte) error {
	const laneBytes = 4
	if len(payload) < laneBytes {
		return errors.New("the function sent a part of an answer without its lane")
	}
	ticket, err := w.ticketIn(int(littleEndian.Uint32(payload)))
	if err != nil {
		return err
	}
	return w.traffic.SendNumbered(wire.Part, uint64(id), timeout, littleEndian.AppendUint64(nil, uint64(ticket)), payload[laneBytes:])
}

func (w *worker) cancelCall(args []uint64) (int32, error) {
	return 0, w.traffic.SendNumbered(wire.Cancel, args[0])
}

// giveBack ends a database loan, and so saves the guest a call and its reply.
func (w *worker) giveBack(args []uint64) (int32, error) {
	return 0, w.traffic.SendNumbered(wire.GiveBack, args[0])
}

// blockingCall returns an import that takes a payload and perhaps a timeout, and
// returns the length of the answer, or minus the length of an error.
func (w *worker) blockingCall(kind wire.Kind) hostFunc {
	return func(args []uint64) (int32, error) {
		var timeoutMillis uint64
		if len(args) > 2 {
			timeoutMillis = args[2]
		}
		if err := w.sendCall(kind, wire.Blocking, args[0], args[1], timeoutMillis); err != nil {
			return 0, err
		}
		r, err := w.awaitBlocking()
		if w.input = r.bytes; r.failed {
			return -int32(len(r.bytes)), err
		}
		return int32(len(r.bytes)), err
	}
}

// awaitBlocking returns the reply to the call for which the whole guest waits.
func (w *worker) awaitBlocking() (reply, error) {
	for {
		if at := slices.IndexFunc(w.replies, func(r reply) bool { return r.call == wire.Blocking }); at >= 0 {
			r := w.replies[at]
			w.replies = slices.Delete(w.replies, at, at+1)
			return r, nil
		}
		if err := w.readMessage(); err != nil {
			return reply{}, err
		}
	}
}

// readMessage waits for a request, a reply or a notice from the node.
func (w *worker) readMessage() error {
	kind, message, err := w.traffic.Receive(math.MaxInt32)
	if err != nil {
		return err
	}
	if len(message) < wire.NumberBytes {
		return errors.New("a message from the node is too short")
	}
	switch number, payload := littleEndian.Uint64(message), message[wire.NumberBytes:]; kind {
	case wire.Request:
		w.enqueue(wire.Ticket(number), payload)
	case wire.HangUp:
		w.noteHangUp(wire.Ticket(number))
	case wire.SetAside:
		w.noteSetAside(wire.Ticket(number))
	default:
		w.replies = append(w.replies, reply{wire.CallID(number), bytes.Clone(payload), kind == wire.NoAnswer})
	}
	return nil
}
