package wasm

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A server does not restart because one request was slow, and a restart loses what the program keeps in memory.
// So a handler that has run past its timeout gets the grace to return. Then the guest is asked to let it go on
// without its lane, and the instance is replaced only if the guest does not.

const (
	// A handler that mostly waits may be running at the moment, so the guest is asked several times.
	asideTries, asideEvery = 10, 200 * time.Millisecond

	hangAdvice = "a handler had not returned long after its timeout, or after its stream's client had left; " +
		"have it obey its request's context, or raise timeout"
)

// awaitLateAnswer returns at once, with the error for the request's caller.
func (in *instance) awaitLateAnswer(r *request, patience time.Duration) *runtime.Overdue {
	in.notify(r, wire.HangUp)
	if in.line.lanes() == 1 {
		patience += in.fn.Grace // it will not run once it is set aside, so it first gets the time that a stop would give it
	}
	over := make(chan struct{})
	go func() {
		defer close(over)
		if !in.awaitHandler(r, patience) && !in.setAside(r) {
			in.retire(hangAdvice)
			in.stop(runtime.ErrTimeout)
		}
	}()
	return &runtime.Overdue{Over: over}
}

// awaitHandler reports whether the request has ended, or has become part of the work that a stop finishes.
func (in *instance) awaitHandler(r *request, patience time.Duration) bool {
	select {
	case <-r.done:
		if r.err != nil {
			in.retire(r.err.Error())
		}
	case <-in.stopping:
	case <-time.After(patience):
		return false
	}
	return true
}

// setAside reports whether the instance can go on.
func (in *instance) setAside(r *request) bool {
	for range asideTries {
		in.notify(r, wire.SetAside)
		if in.awaitHandler(r, asideEvery) {
			fmt.Fprintln(in.output, "forktree:", hangAdvice)
			return true
		}
	}
	return false
}
