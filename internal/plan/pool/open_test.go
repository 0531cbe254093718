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
