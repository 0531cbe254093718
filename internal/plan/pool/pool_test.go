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

// A lazy clone may be starting for as long as its pages take, which nothing here can foresee.
func TestAForkOnAnImageThatIsStillArrivingIsNotTimedOrWaitedFor(t *testing.T) {
	state := State{Starting: 1, Queued: 1, Limit: 8}
	lazy := Sizer{Automatic: true, Stall: 25 * time.Millisecond}
	lazy.Want(0, state)
	lazy.Want(time.Second, state)
	if start, capacity := lazy.StartTime(), lazy.Capacity(state); start != 0 || capacity != 8 {
		t.Errorf("a wait for pages counts as a start time of %v, and leaves capacity %d", start, capacity)
	}

	slow := Sizer{Automatic: true}
	slow.Started(time.Minute, 0, true)
	if wait := slow.Wait(state); wait >= Never {
		t.Errorf("a slow fork on a whole image is not waited for: %v", wait)
	}
	slow.Stall = 25 * time.Millisecond
	if wait := slow.Wait(state); wait < Never {
		t.Errorf("a slow fork on half an image promises a wait of %v", wait)
	}
}

func TestSlowForksThatHaveBegunShareTheQueue(t *testing.T) {
	const service = 400 * time.Millisecond
	s := Sizer{Automatic: true}
	s.Started(service, service, true)
	s.Served(service, true)
	// Eight instances take sixteen requests in two turns, once they have started.
	for ready := range 4 {
		wait := s.Wait(State{Ready: ready, Starting: 8 - ready, Queued: 15, Limit: 8})
		if want := tolerance + s.StartTime() + service; wait != want {
			t.Errorf("with %d of 8 instances ready the wait is %v, want %v", ready, wait, want)
		}
	}
	if wait := s.Wait(State{Ready: 2, Queued: 15, Limit: 8}); wait != 8*service {
		t.Errorf("with no fork begun the wait is %v, want %v", wait, 8*service)
	}
}

func TestAFirstRequestFarSlowerThanTheSampleNeedsASecond(t *testing.T) {
	const sample, slow = 5 * time.Millisecond, 400 * time.Millisecond
	for second, believed := range map[time.Duration]bool{sample: false, slow: true} {
		var s Sizer
		s.Started(sample, sample, true)
		if s.Served(slow, true); s.Pace() > 4*sample {
			t.Errorf("one stall made the pace %v", s.Pace())
		}
		if s.Served(second, true); believed && s.Pace() != slow || !believed && s.Pace() > 4*sample {
			t.Errorf("after requests of %v and %v the pace is %v", slow, second, s.Pace())
		}
	}
}

func TestSlowClonesStayAsALastResortWhileATotalIsHeld(t *testing.T) {
	s, givenUp := Sizer{Automatic: true, Target: 4}, State{Ready: 4, Idle: 4, Allowed: 8}
	if want := s.Want(0, givenUp); want != 0 {
		t.Errorf("with no total held, %d clones stay", want)
	}
	s.Keep = 3
	if want, capacity, wait := s.Want(0, givenUp), s.Capacity(givenUp), s.Wait(givenUp); want != 3 || capacity != 0 || wait != Never {
		t.Errorf("%d clones stay, and offer a capacity of %d with a wait of %v", want, capacity, wait)
	}
}

func TestKeepStartsNothingAndYieldsToRights(t *testing.T) {
	s := Sizer{Keep: 6}
	if want := s.Want(0, State{Ready: 2, Limit: 8, Allowed: 8}); want != 2 {
		t.Errorf("a node with 2 instances wants %d", want)
	}
	if want := s.Want(0, State{Ready: 6, Limit: 4, Allowed: 4}); want != 4 {
		t.Errorf("a node with 4 rights wants %d", want)
	}
}

// A split rounds both of its shares up, and a release starts successors first.
func TestKeepDoesNotGrowAMix(t *testing.T) {
	s := Sizer{Target: 3, Keep: 8}
	s.Want(0, State{Ready: 3, Limit: 8, Allowed: 8})
	s.Target = 0
	if want := s.Want(time.Second, State{Ready: 4, Limit: 8, Allowed: 8, Mixed: true}); want != 3 {
		t.Errorf("a node that kept 3 instances wants %d", want)
	}
}

func TestCostlyForksAreNotMadeForAQueueThatWillBeGoneFirst(t *testing.T) {
	for costly, want := range map[bool]int{false: 5, true: 2} {
		s := Sizer{Automatic: true, CostlyForks: costly}
		s.Started(80*time.Millisecond, 3*time.Millisecond, true)
		s.Served(3*time.Millisecond, true)
		if got := s.Want(0, State{Ready: 1, Queued: 20, Limit: 8}); got != want {
			t.Errorf("with costly forks %v, a queue of 60 ms wants %d instances, not %d", costly, got, want)
		}
	}
}
