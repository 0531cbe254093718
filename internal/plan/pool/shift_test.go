package pool

import (
	"testing"
	"time"
)

// serveInTurn has one instance take requests of those durations, round and round, for so long.
func serveInTurn(s *Sizer, lasts time.Duration, durations ...time.Duration) {
	var now, measuredAt time.Duration
	for i := 0; now < lasts; i++ {
		took := durations[i%len(durations)]
		s.Served(took, true)
		if now += took; now >= measuredAt+MeasureEvery {
			s.Computed(now-measuredAt, 0, State{Ready: 1}, 0)
			measuredAt = now
		}
	}
}

func TestSlowerServiceIsFollowedWithinASecond(t *testing.T) {
	const ms = time.Millisecond
	for name, sale := range map[string][]time.Duration{
		"all slow":       {50 * ms},
		"half slow":      {50 * ms, ms},
		"a tenth slow":   {ms, ms, ms, ms, ms, ms, ms, ms, ms, 80 * ms},
		"three times so": {3 * ms},
	} {
		var s Sizer
		serveInTurn(&s, 2*time.Second, ms)
		serveInTurn(&s, time.Second, sale...)
		var mean time.Duration
		for _, took := range sale {
			mean += took / time.Duration(len(sale))
		}
		if got := s.Service(); got < mean*6/10 || got > mean*12/10 {
			t.Errorf("%s: requests take %v, and the service time is %v", name, mean, got)
		}
	}
}

func TestStallsAreNoChangeOfService(t *testing.T) {
	const usual = 2 * time.Millisecond
	var s Sizer
	serveInTurn(&s, time.Second, usual)
	for range 10 {
		for range 2 { // the requests that it held up end around a measurement
			for range 4 {
				s.Served(400*time.Millisecond, true)
			}
			s.Computed(MeasureEvery, 0, State{Ready: 8}, 0)
		}
		if got := s.Service(); got > 2*usual {
			t.Fatalf("the service time is %v", got)
		}
		serveInTurn(&s, time.Second, usual)
	}
}
