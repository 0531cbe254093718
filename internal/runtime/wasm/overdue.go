package wasm

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// A server does not restart because one request was slow, and a restart loses what the program keeps in memory.
// So a handler that has run past its timeout gets the grace to return. Then the guest is told to interrupt it,
// and the instance is replaced only if that fails, or if it has ceased to answer any request.

const (
	// A handler may meet an interruption by waiting for something else, so there are several.
	interruptions, interruptEvery = 10, 200 * time.Millisecond
	// mostHangsInARow is how often each lane may hang with no request answered between.
	mostHangsInARow = 3

	hangAdvice = "a handler had not returned long after its timeout, or after its stream's client had left; " +
		"have it obey its request's context, or raise timeout"
)

// awaitLateAnswer returns at once, with the error for the request's caller.
func (in *instance) awaitLateAnswer(r *request, patience time.Duration) *runtime.Overdue {
	in.notify(r, wire.HangUp)
	over := make(chan struct{})
	go func() {
		defer close(over)
		if !in.awaitHandler(r, patience) && !in.interrupt(r) {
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

// interrupt reports whether the instance can go on.
func (in *instance) interrupt(r *request) bool {
	for range interruptions {
		in.notify(r, wire.Interrupt)
		if in.awaitHandler(r, interruptEvery) {
			fmt.Fprintln(in.output, "forktree: one request's work was cut off, because", hangAdvice)
			in.line.interrupted.Add(1)
			return in.line.hangsInARow.Add(1) <= int64(mostHangsInARow*in.line.lanes())
		}
	}
	return false
}
