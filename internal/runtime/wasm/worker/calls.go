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

var services = map[hostcall.Service]wire.Kind{hostcall.ServiceHTTP: wire.HTTP, hostcall.ServiceDatabase: wire.Database}

// startCall takes the guest's id for the call, the service, the payload's address
// and size, and a timeout. The reply is an event.
func (w *worker) startCall(args []uint64) (int32, error) {
	kind, known := services[hostcall.Service(args[1])]
	if !known {
		return 0, fmt.Errorf("the function called the unknown service %d", args[1])
	}
	if w.openCalls++; w.openCalls > hostcall.MaxOpenCalls {
		return 0, fmt.Errorf("the function has more than %d calls open", hostcall.MaxOpenCalls)
	}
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
	message := littleEndian.AppendUint64(make([]byte, 0, wire.CallIDBytes+wire.TimeoutBytes+len(payload)), uint64(id))
	return w.calls.Send(kind, append(littleEndian.AppendUint32(message, uint32(timeoutMillis)), payload...))
}

func (w *worker) cancelCall(args []uint64) (int32, error) {
	return 0, w.calls.Send(wire.Cancel, littleEndian.AppendUint64(nil, args[0]))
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

// readMessage waits for a reply or a notice from the node.
func (w *worker) readMessage() error {
	kind, message, err := w.calls.Receive(math.MaxInt32)
	if err != nil {
		return err
	}
	if len(message) < wire.CallIDBytes {
		return errors.New("a message from the node is too short")
	}
	if number := littleEndian.Uint64(message); kind == wire.HangUp {
		w.hungUp = max(w.hungUp, number+1)
	} else {
		w.replies = append(w.replies, reply{wire.CallID(number), bytes.Clone(message[wire.CallIDBytes:]), kind == wire.NoAnswer})
	}
	return nil
}
