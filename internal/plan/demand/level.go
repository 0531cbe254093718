package demand

import (
	"math"
	"time"
)

const (
	// levelSmoothing is the time constant of a Level's mean.
	levelSmoothing = 2 * time.Second
	// In standard deviations of a Trend's rate: what a Level passes on as it is, and what it takes for a real rise.
	usualRise, significantRise = 1, 6
)

// A Level takes the chance peaks out of a forecast rate, for decisions that are costly to undo. Its zero value is ready to use.
type Level struct {
	mean float64
	at   time.Duration
}

// Believed takes the present trend and a rate that was forecast from it, at every step.
func (l *Level) Believed(now time.Duration, t Trend, forecast float64) float64 {
	l.mean += (t.Once - l.mean) * -math.Expm1(float64(l.at-now)/float64(levelSmoothing))
	l.at = now
	deviation := math.Sqrt(l.mean / (2 * smoothing.Seconds()))
	usual, noise := l.mean+usualRise*deviation, (significantRise-usualRise)*deviation
	if rise := forecast - usual; rise > noise {
		return forecast - noise*noise/rise
	}
	return min(forecast, usual)
}
