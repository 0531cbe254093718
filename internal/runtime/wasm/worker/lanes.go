package worker

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A guest has at most one request in each lane. One that does not import "answer" has a single lane.

// A request is one that has arrived, and that the guest has not had.
type request struct {
	ticket wire.Ticket
	bytes  []byte
	hungUp bool
}

// enqueue also forgets those that the node has taken back, so the queue is no longer than the node's line.
func (w *worker) enqueue(ticket wire.Ticket, encoded []byte) {
	w.queue = slices.DeleteFunc(w.queue, func(r request) bool { return !w.claims.IsOffered(r.ticket) })
	w.queue = append(w.queue, request{ticket: ticket, bytes: bytes.Clone(encoded)})
}

// takeRequest puts the next request in the lowest free lane, which is the warmest, and its bytes in w.input.
func (w *worker) takeRequest() (lane int, ok bool) {
	for len(w.queue) > 0 && w.open < len(w.lanes) {
		next := w.queue[0]
		w.queue = slices.Delete(w.queue, 0, 1)
		if !w.claims.Take(next.ticket) {
			continue
		}
		lane = slices.Index(w.lanes, 0)
		w.lanes[lane], w.input = next.ticket, next.bytes
		w.open++
		if next.hungUp {
			w.hangUps = append(w.hangUps, hangUp{ticket: next.ticket})
		}
		return lane, true
	}
	return 0, false
}

type hangUp struct {
	ticket wire.Ticket
	final  bool // the handler is to be set aside
}

// noteSetAside keeps the notice from a guest with one lane that would let the handler run on, beside requests that expect to be alone.
func (w *worker) noteSetAside(ticket wire.Ticket) {
	if (len(w.lanes) > 1 || w.guest.setsAside) && slices.Contains(w.lanes, ticket) {
		w.hangUps = append(w.hangUps, hangUp{ticket, true})
	}
}

func (w *worker) noteHangUp(ticket wire.Ticket) {
	if at := slices.IndexFunc(w.queue, func(r request) bool { return r.ticket == ticket }); at >= 0 {
		w.queue[at].hungUp = true
	} else if slices.Contains(w.lanes, ticket) {
		w.hangUps = append(w.hangUps, hangUp{ticket: ticket})
	}
}

// takeHangUp returns a lane whose client has gone, and leaves the event's bytes in w.input.
func (w *worker) takeHangUp() (lane int, ok bool) {
	if len(w.hangUps) == 0 {
		return 0, false
	}
	lane = slices.Index(w.lanes, w.hangUps[0].ticket)
	if w.hangUps[0].final {
		w.input = []byte{1}
	}
	w.hangUps = w.hangUps[1:]
	return lane, true
}

// answer is an import that takes a lane, and the address and size of its request's response.
func (w *worker) answer(args []uint64) (int32, error) {
	response, err := w.guest.bytes(args[1], args[2])
	if err != nil {
		return 0, err
	}
	if err := w.checkLength(response); err != nil {
		fmt.Fprintln(os.Stderr, "forktree:", err)
		response = nil
	}
	return 0, w.sendResponse(int(args[0]), response)
}

func (w *worker) checkLength(response []byte) error {
	if len(response) > w.setup.MaxMessageBytes {
		return fmt.Errorf("a response of %d bytes is too long; raise max_body_kb in the manifest", len(response))
	}
	return nil
}

func (w *worker) ticketIn(lane int) (wire.Ticket, error) {
	if lane >= len(w.lanes) || w.lanes[lane] == 0 {
		return 0, errors.New("the function answered in a lane that has no request")
	}
	return w.lanes[lane], nil
}

// sendResponse ends a lane's request.
func (w *worker) sendResponse(lane int, response []byte) error {
	ticket, err := w.ticketIn(lane)
	if err != nil {
		return err
	}
	w.lanes[lane], w.ranAlone = 0, false
	w.open--
	w.hangUps = slices.DeleteFunc(w.hangUps, func(h hangUp) bool { return h.ticket == ticket })
	if err := w.traffic.SendNumbered(wire.Response, uint64(ticket), response); err != nil {
		return err
	}
	return w.reportMemory()
}
