package wasm

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A server does not restart because one request was slow, and a restart loses what the program keeps in memory.
// So a handler that has run past its timeout gets the grace to return, and its instance then goes on.

// recoverFromTimeout takes over the caller's turn. The next request waits.
func (in *instance) recoverFromTimeout(followerStarted bool) {
	over := make(chan struct{})
	in.recovering.Store(&over)
	go func() {
		defer close(over)
		defer in.passTurn()
		switch err := in.awaitLateAnswer(followerStarted); {
		case err == runtime.ErrTimeout:
			in.retire("a handler had not returned long after its timeout; have it obey its request's context, or raise timeout")
			in.abandon(followerStarted)
		case err != nil:
			in.retire(err.Error())
			in.kill(err)
		}
	}()
}

// Recovering implements runtime.Recoverer.
func (in *instance) Recovering() <-chan struct{} {
	if over := in.recovering.Load(); over != nil {
		return *over
	}
	return nil
}

// awaitLateAnswer drops that answer. It returns runtime.ErrTimeout if the instance is to end in good order.
func (in *instance) awaitLateAnswer(followerStarted bool) error {
	const glance = 50 * time.Millisecond // how long a Stop may go unseen
	deadline := time.Now().Add(in.fn.Grace)
	if followerStarted { // which it does only once the answer has been sent
		deadline = time.Now().Add(2 * reportTime)
	} else {
		go in.calls.hangUp(in.answered) // a worker that reads nothing must not hold the turn
	}
	for {
		_ = in.socket.SetDeadline(time.Now().Add(glance)) // fails only when closed, and then so does Receive
		kind, report, err := in.conn.Receive(in.fn.MaxMessageBytes() + len(wire.Ticket{}))
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			if time.Now().After(deadline) || in.stopping.Load() {
				return runtime.ErrTimeout
			}
		case err != nil:
			return err
		case kind == wire.Failed:
			return in.failure(report)
		case kind == wire.Done:
			in.answered++
			return nil
		default:
			return fmt.Errorf("unexpected message %d", kind)
		}
	}
}
