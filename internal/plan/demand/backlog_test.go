package demand

import (
	"testing"
	"time"
)

// shortFor plays a minute of load that alternates each 200 ms, and then a minute of after.
// It returns for how long the instances counted as too few in each.
func shortFor(running int, service time.Duration, high, low, after float64) (short [2]time.Duration) {
	const step = 50 * time.Millisecond
	var b Backlog
	for now := step; now <= 2*time.Minute; now += step {
		busy, minute := []float64{high, low}[now/(4*step)%2], (now-step)/time.Minute
		if minute == 1 {
			busy = after
		}
		if b.Busy(now, busy, running, service) > running {
			short[minute] += step
		}
	}
	return short
}

func TestInstancesAreTooFewForAsLongAsTheyFallBehindOnAverage(t *testing.T) {
	for _, c := range []struct {
		running          int
		service          time.Duration
		high, low, after float64
	}{
		{1, 60 * time.Millisecond, 1.8, 0.6, 0.5},
		{2, time.Second, 2.8, 2.8, 1.9},
		{100, 3 * time.Millisecond, 300, 300, 96},
		{8, 20 * time.Millisecond, 12, 12, 8}, // as when the cores allow no more
	} {
		if short := shortFor(c.running, c.service, c.high, c.low, c.after); short[0] != time.Minute || short[1] > backlogLull {
			t.Errorf("%+v: they are too few for %v of the overload, and for %v after it", c, short[0], short[1])
		}
	}
	if short := shortFor(1, 60*time.Millisecond, 1.2, 0.4, 0); short[0] > 45*time.Second {
		t.Errorf("an instance that keeps catching up is too few for %v of a minute", short[0])
	}
}
