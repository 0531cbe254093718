package demand

import (
	"math"
	"time"
)

const (
	// levelSmoothing is the time constant of a Level's mean.
	levelSmoothing = 2 * time.Second
	// significantRise is what a Level takes for a real rise, in standard deviations of a Trend's rate.
	significantRise = 6
)

// A Level takes the chance peaks out of a forecast rate, for decisions that are costly to undo. Its zero value is ready to use.
type Level struct {
	mean float64
	at   time.Duration
}

// Mean takes the present trend at every step, and returns the rate of the last seconds.
func (l *Level) Mean(now time.Duration, t Trend) float64 {
	l.mean += (t.Once - l.mean) * -math.Expm1(float64(l.at-now)/float64(levelSmoothing))
	l.at = now
	return l.mean
}

// Believed takes the present trend and a rate that was forecast from it, at every step.
func (l *Level) Believed(now time.Duration, t Trend, forecast float64) float64 {
	mean := l.Mean(now, t)
	noise := significantRise * math.Sqrt(mean/(2*smoothing.Seconds()))
	if rise := forecast - mean; rise > noise {
		return forecast - noise*noise/rise
	}
	return min(forecast, mean)
}
