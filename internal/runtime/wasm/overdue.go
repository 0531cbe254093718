package wasm

import (
	"time"

	"github.com/forktree/forktree/internal/runtime"
)

// A server does not restart because one request was slow, and a restart loses what the program keeps in memory.
// So a handler that has run past its timeout gets the grace to return, and its lane then goes on.

// awaitLateAnswer returns at once, with the error for the request's caller.
func (in *instance) awaitLateAnswer(r *request, patience time.Duration) *runtime.Overdue {
	in.hangUp(r)
	over := make(chan struct{})
	go func() {
		defer close(over)
		select {
		case <-r.done:
			if r.err != nil {
				in.retire(r.err.Error())
			}
			return
		case <-time.After(patience):
		case <-in.stopping:
		}
		in.retire("a handler had not returned long after its timeout, or after its stream's client had left; " +
			"have it obey its request's context, or raise timeout")
		in.stop(runtime.ErrTimeout)
	}()
	return &runtime.Overdue{Over: over}
}
