package wasm_test

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestCutOffWorkIsNamedThoughItsWorkerGetsNoCoreAsTheGraceEnds(t *testing.T) {
	t.Parallel()
	u := newUpstream(t)
	s := u.subject(t, "hook")
	s.fn.Grace = 5 * time.Second
	clone := s.clone(t)
	get(t, clone, "/after?ms=0&url="+u.URL+"/poll")
	clone.Stop()
	time.Sleep(s.fn.Grace - time.Second)
	_ = syscall.Kill(clone.PID(), syscall.SIGSTOP) // it has ended if the test itself was held up
	time.Sleep(2500 * time.Millisecond)
	_ = syscall.Kill(clone.PID(), syscall.SIGCONT)
	awaitGone(t, clone)
	if cutOff := clone.CutOff(); !strings.Contains(cutOff, "1 x ") {
		t.Errorf("it is said to have lost %q", cutOff)
	}
}
