package pool

import (
	"testing"
	"time"
)

func TestAQueueBeforeManyLanesStandsOnlyIfRequestsOutlastTheDeadline(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		lanes    int
		duration time.Duration
		want     bool
	}{{1, 50 * ms, false}, {1, 150 * ms, true}, {8, 150 * ms, false}, {64, 300 * ms, true}} {
		s := Sizer{Deadline: 250 * ms, duration: c.duration}
		if got := s.Standing(State{Ready: 2, Lanes: c.lanes, Queued: 1}); got != c.want {
			t.Errorf("%+v: Standing is %v", c, got)
		}
	}
}

func TestAnInstanceThatAQueueBroughtStaysForTheNextOne(t *testing.T) {
	s := Sizer{Automatic: true, Target: 1, Deadline: 250 * time.Millisecond}
	brought := s.Want(0, State{Ready: 1, Queued: 8, Limit: 8})
	for now := time.Duration(0); now < 2*time.Second; now += 50 * time.Millisecond {
		got := s.Want(now, State{Ready: brought, Idle: brought, Limit: 8})
		if brought < 2 || now < queueLingers && got != brought || now > queueLingers+linger && got != 1 {
			t.Fatalf("a queue brought %d instances, and %d are wanted %v after it", brought, got, now)
		}
	}
}
