package wasm

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A server does not restart because one request was slow or wasteful, and a restart loses what the program keeps
// in memory. So a life that may keep something gets its grace for the handler to return, or a collection, and then goes on.

// outlast follows a request that ran past its timeout. The caller holds the turn.
func (in *instance) outlast(followerStarted bool) {
	worn, err := in.awaitLateAnswer(!followerStarted) // a follower starts only once the answer has been sent
	switch {
	case err == runtime.ErrTimeout:
		in.retire()
		in.abandon(followerStarted)
	case err != nil:
		in.retire()
		in.kill(err)
	case worn:
		in.renew()
	}
}

// awaitLateAnswer drops that answer. It may first ask whether the life keeps work, and the reply
// comes before or after the answer. It returns runtime.ErrTimeout if the life is to end in good order.
func (in *instance) awaitLateAnswer(ask bool) (worn bool, err error) {
	const glance = 50 * time.Millisecond // how long a Stop may go unseen
	deadline := time.Now().Add(2 * reportTime)
	if ask {
		if err := in.send(deadline, wire.Overdue, nil); err != nil {
			return false, err
		}
	}
	for answered, asked := false, ask; !answered || asked; {
		_ = in.socket.SetDeadline(time.Now().Add(glance)) // fails only when closed, and then so does Receive
		kind, report, err := in.conn.Receive(in.fn.MaxMessageBytes() + len(wire.Ticket{}))
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			if time.Now().After(deadline) || in.stopping.Load() {
				return false, runtime.ErrTimeout
			}
		case err != nil:
			return false, err
		case kind == wire.Failed:
			return false, in.failure(report)
		case kind == wire.KeepsNothing && asked:
			return false, runtime.ErrTimeout
		case kind == wire.KeepsWork && asked:
			asked, deadline = false, time.Now().Add(in.fn.Grace)
			if !answered {
				go in.calls.hangUp(in.answered) // a worker that reads nothing must not hold the turn
			}
		case (kind == wire.Done || kind == wire.DoneAndWorn) && !answered:
			answered, worn = true, kind == wire.DoneAndWorn
			in.answered++
		default:
			return false, fmt.Errorf("unexpected message %d", kind)
		}
	}
	return worn, nil
}

// reclaim reports whether a worn life has made room to go on. The caller holds the turn.
func (in *instance) reclaim() bool {
	if !in.state.Schedules || in.image == nil || in.stopping.Load() {
		return false
	}
	_, worn, err := in.exchange(time.Now().Add(in.fn.Grace+max(in.fn.Timeout, leastStartTime)), in.fn.MaxMessageBytes(), wire.Reclaim, nil)
	if err == runtime.ErrTimeout {
		in.cutOff.Store(new("whatever it had, since it did not answer when asked to free memory"))
	}
	return err == nil && !worn
}

// reclaimOrRetire is for a life that has worn out with no request open.
func (in *instance) reclaimOrRetire() {
	if in.image == nil { // a deploy's
		in.retire()
		return
	}
	if in.reclaiming.Swap(true) {
		return
	}
	go func() {
		in.turn.Lock()
		defer in.turn.Unlock()
		if in.reclaiming.Store(false); !in.reclaim() {
			in.retire()
		}
	}()
}
