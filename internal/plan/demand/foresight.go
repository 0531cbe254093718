package demand

import (
	"math"
	"slices"
	"time"
)

const (
	// NearFuture is as far as a Trend alone can see. Further on, its noise would pass for many times the load.
	NearFuture = 500 * time.Millisecond
	// surgeLasts is the longest that a surge is expected to go on as it has begun.
	surgeLasts = 3 * time.Second
)

// Foresight forecasts the rate as far ahead as a slow start takes. What it gets wrong is costly,
// so it believes a rise only once that has outlasted a single burst. Its zero value is ready to use.
type Foresight struct {
	// The rate is smoothed twice more, over half the time ahead. That shows a ramp too gentle for a Trend.
	once, twice float64
	since, at   time.Duration // the first and the last step with traffic
	active      bool

	recent []forecast // of the last smoothing, oldest first
}

type forecast struct {
	at   time.Duration
	rate float64
}

// Rate takes the present trend, at every step, and returns the rate to be ready for.
func (f *Foresight) Rate(now time.Duration, t Trend, ahead time.Duration) float64 {
	if ahead <= NearFuture {
		*f = Foresight{}
		return t.Forecast(ahead)
	}
	rate := max(t.Forecast(NearFuture), f.gentleRamp(now, t, ahead))
	if t.Surging() {
		rate = max(rate, t.Forecast(min(ahead, surgeLasts)))
	}
	if len(f.recent) == 0 {
		f.recent = append(f.recent, forecast{at: now})
	}
	f.recent = append(f.recent, forecast{now, rate})
	for len(f.recent) > 1 && f.recent[1].at <= now-min(smoothing, ahead/4) {
		f.recent = slices.Delete(f.recent, 0, 1)
	}
	for _, earlier := range f.recent {
		rate = min(rate, earlier.rate)
	}
	return rate
}

// gentleRamp is the rate that a steady rise would bring, or 0 if there is none.
func (f *Foresight) gentleRamp(now time.Duration, t Trend, ahead time.Duration) float64 {
	tau := ahead.Seconds() / 2
	if !f.active {
		f.since = now
	}
	// The first requests after a silence are simply averaged, as in a Meter.
	elapsed, age := (now - f.at).Seconds(), (now - f.since).Seconds()
	if age < tau {
		f.once += (t.Once - f.once) * min(1, elapsed/max(age, elapsed, 1e-9))
		f.twice = f.once
	} else {
		gain := 1 - math.Exp(-elapsed/tau)
		f.once += (t.Once - f.once) * gain
		f.twice += (f.once - f.twice) * gain
	}
	f.at, f.active = now, t.Active() || f.once > 1/tau
	slope := believed(Trend{f.once, f.twice}.slopeOver(tau))
	if slope <= 0 {
		return 0
	}
	// After a step the filters still rise, though the rate no longer does. Nor is a rise to be more than the rate itself.
	return t.Once + min(slope*ahead.Seconds(), t.Once, max(0, t.Once-f.once)*2)
}
