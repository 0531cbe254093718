package host

import (
	"slices"
	"testing"
)

func TestStalledDestinationsLeaveSlotsForOthers(t *testing.T) {
	s := slots{free: 128}
	var stalled []*lane
	var held []int
	for _, to := range []string{"a", "b", "c"} {
		var l *lane
		for range 200 {
			l, _ = s.take(to)
		}
		stalled, held = append(stalled, l), append(held, l.open)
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
	for _, l := range stalled {
		for ; l.open > 0; answered++ {
			s.release(l)
		}
	}
	if answered != 599 || s.free != 128 || len(s.lanes) > 0 {
		t.Errorf("%d calls had a slot, and %+v is left", answered, s)
	}
}
