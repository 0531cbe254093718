package demand

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const step = 25 * time.Millisecond

// replay feeds a meter Poisson arrivals at the given rate.
func replay(lasts time.Duration, rate func(seconds float64) float64, each func(now time.Duration, t Trend)) {
	random := rand.New(rand.NewPCG(1, 2))
	var meter Meter
	var count uint64
	next := 0.0
	for now := time.Duration(0); now < lasts; now += step {
		for ; next < now.Seconds(); count++ {
			next += random.ExpFloat64() / rate(next)
		}
		each(now, meter.Observe(now, count))
	}
}

func TestForecastFollowsARamp(t *testing.T) {
	rate := func(s float64) float64 { return 1000 + 50_000*max(0, s-2) }
	replay(4*time.Second, rate, func(now time.Duration, trend Trend) {
		got, want := trend.Forecast(time.Second), rate(now.Seconds()+1)
		if now > 3*time.Second && math.Abs(got/want-1) > 0.1 {
			t.Fatalf("at %v the forecast is %.0f, and the rate a second later %.0f", now, got, want)
		}
	})
}

func TestNoiseIsNotARamp(t *testing.T) {
	for _, rate := range []float64{30, 300, 30_000} {
		rising, steps := 0, 0
		replay(time.Minute, func(float64) float64 { return rate }, func(now time.Duration, trend Trend) {
			if steps++; trend.Slope() > 0 {
				rising++
			}
		})
		if rising > steps/50 {
			t.Errorf("a steady %v a second seemed to rise in %d of %d steps", rate, rising, steps)
		}
	}
}

func TestASpikeIsASurgeAtOnceAndNoiseNeverIs(t *testing.T) {
	for _, base := range []float64{300, 2000, 30_000} {
		const calm = 5 * time.Minute
		var first time.Duration
		rate := func(s float64) float64 { return base * (1 + 7*max(0, s-calm.Seconds())) }
		replay(calm+time.Second, rate, func(now time.Duration, trend Trend) {
			if first == 0 && trend.Surging() {
				first = now
			}
		})
		if first <= calm || first > calm+300*time.Millisecond {
			t.Errorf("from %v a second, a spike at %v was first taken for a surge at %v", base, calm, first)
		}
	}
}

func TestSteadyDoesNotFlap(t *testing.T) {
	var steady Steady
	last, changes := 0, 0
	replay(time.Minute, func(float64) float64 { return 5000 }, func(now time.Duration, trend Trend) {
		count := steady.Update(now, trend.Forecast(0)*0.004, 0)
		if count != last && now > 6*time.Second {
			changes++
		}
		last = count
	})
	if changes > 10 {
		t.Errorf("the count changed %d times in a minute of steady load", changes)
	}
	if count := steady.Update(time.Minute+time.Second, 0, 0); count != 0 {
		t.Errorf("%d instances are kept for no load", count)
	}
}
