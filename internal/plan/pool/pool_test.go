package pool

import (
	"testing"
	"time"
)

func TestRoomIsNoCapacityWhileAForkIsOverdue(t *testing.T) {
	s, state := Sizer{Automatic: true}, State{Starting: 2, Queued: 1, Limit: 8}
	s.Want(0, state)
	if got := s.Capacity(state); got != 8 {
		t.Errorf("a node whose forks have just begun has capacity %d, want 8", got)
	}
	s.Want(time.Second, state)
	if capacity, wait := s.Capacity(state), s.Wait(state); capacity != 0 || wait != time.Second+tolerance {
		t.Errorf("after a second without an instance it offers %d with a wait of %v", capacity, wait)
	}
	if wait := s.Wait(State{Queued: 1, Limit: 8}); wait != Never {
		t.Errorf("with slow forks and none begun, the wait is %v", wait)
	}
	state.Starting = 0
	s.Want(2*time.Second, state)
	if got := s.Capacity(state); got != 8 {
		t.Errorf("forks that were given up leave capacity %d, want 8", got)
	}
}
