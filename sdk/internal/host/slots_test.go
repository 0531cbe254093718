package host

import (
	"slices"
	"testing"
)

func TestStalledDestinationsLeaveSlotsForOthers(t *testing.T) {
	s := slots{free: 128}
	var stalled []*queue
	var held []int
	for _, to := range []string{"a", "b", "c"} {
		var q *queue
		for range 200 {
			q, _ = s.take(to)
		}
		stalled, held = append(stalled, q), append(held, q.open)
	}
	if !slices.Equal(held, []int{64, 32, 16}) {
		t.Errorf("they hold %v", held)
	}
	healthy, turn := s.take("d")
	if turn != nil {
		t.Fatal("a healthy destination has to wait")
	}
	s.release(healthy)

	s.leave(stalled[0], stalled[0].waiting[5])
	answered := 0
	for _, q := range stalled {
		for ; q.open > 0; answered++ {
			s.release(q)
		}
	}
	if answered != 599 || s.free != 128 || len(s.queues) > 0 {
		t.Errorf("%d calls had a slot, and %+v is left", answered, s)
	}
}
