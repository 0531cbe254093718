package wasm_test

import (
	"syscall"
	"testing"
	"time"
)

// The kernel starts a stopped wait again with the time that it had left.
func TestTimerThatFellDueInAPauseDoesNotWaitAgain(t *testing.T) {
	t.Parallel()
	const wait = 20 * time.Second
	u := newUpstream(t)
	clone := u.subject(t, "").clone(t)
	get(t, clone, "/after?ms=20000&url="+u.URL+"/receipt")
	time.Sleep(time.Second) // lets the worker begin its wait; the outcome must be the same if it has not
	must(syscall.Kill(clone.PID(), syscall.SIGSTOP))
	time.Sleep(wait)
	must(syscall.Kill(clone.PID(), syscall.SIGCONT))
	resumed := time.Now()
	u.await(t)
	if late := time.Since(resumed); late > wait*3/4 {
		t.Errorf("the timer fired %v after the pause", late)
	}
}
