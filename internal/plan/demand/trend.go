// Package demand turns counts of requests into a forecast, and a forecast into
// a steady number of instances.
package demand

import (
	"math"
	"time"
)

// smoothing is the time constant of both of a Meter's filters. Shorter sees a
// ramp sooner, and mistakes more noise for one.
const smoothing = 200 * time.Millisecond

// significance is how many standard deviations of Poisson noise a slope must
// exceed before any of it is believed.
const significance = 2.5

// A surge is a slope that chance all but never gives, and that would add at least
// surgeGrowth of the rate in a second.
const surgeSignificance, surgeGrowth = 5, 0.5

// A Trend is a request rate smoothed once and twice, in requests a second. On
// a ramp the second lags the first, and the gap gives the slope. Both filters
// are linear, so the trend of a site is the sum of its nodes' trends and a new
// planner needs no history.
type Trend struct {
	Once, Twice float64
}

// Add returns the trend of the two streams together.
func (t Trend) Add(other Trend) Trend {
	return Trend{t.Once + other.Once, t.Twice + other.Twice}
}

// Sub undoes Add.
func (t Trend) Sub(part Trend) Trend { return Trend{t.Once - part.Once, t.Twice - part.Twice} }

// measuredSlope is the rise in requests a second each second, and the standard
// deviation that it would have if the rate were steady.
func (t Trend) measuredSlope() (slope, deviation float64) { return t.slopeOver(smoothing.Seconds()) }

// slopeOver is measuredSlope, for filters whose time constant is tau seconds.
func (t Trend) slopeOver(tau float64) (slope, deviation float64) {
	return (t.Once - t.Twice) / tau, math.Sqrt(max(t.Once, 1/tau)/(4*tau)) / tau
}

// Surging reports whether a spike is under way. That shows long before its slope
// can be told, since the filters take half a second to catch up with a ramp.
func (t Trend) Surging() bool {
	slope, deviation := t.measuredSlope()
	return slope > surgeSignificance*deviation && slope > surgeGrowth*t.Once
}

// Slope is the rise in requests a second each second, less what chance could
// explain.
func (t Trend) Slope() float64 { return believed(t.measuredSlope()) }

func believed(slope, deviation float64) float64 {
	noise := significance * deviation
	if math.Abs(slope) <= noise {
		return 0
	}
	return slope - noise*noise/slope
}

// Forecast is the rate expected after the given time. A fall is not expected to
// go on; it only corrects the filter's lag, and by half at most.
func (t Trend) Forecast(ahead time.Duration) float64 {
	slope := t.Slope()
	return max(t.Once/2, t.Once+slope*smoothing.Seconds()+max(0, slope)*ahead.Seconds())
}

// Active reports whether a request has come within the last second or so.
func (t Trend) Active() bool { return t.Once > 0 }

// A Meter follows a counter of requests. Its zero value is ready to use.
type Meter struct {
	trend   Trend
	count   uint64
	at      time.Duration
	started bool

	// When requests began after a silence, and the count then.
	onsetAt    time.Duration
	onsetCount uint64
}

// onset is how long the first requests after a silence are simply averaged. The
// filters would take any steady load that begins for a very steep ramp.
const onset = 150 * time.Millisecond

// Observe takes the counter's value, at any interval, and returns the trend.
func (m *Meter) Observe(now time.Duration, count uint64) Trend {
	if !m.started {
		m.started, m.at = true, now-time.Millisecond
	}
	if now <= m.at {
		return m.trend
	}
	elapsed := (now - m.at).Seconds()
	rate := float64(count-m.count) / elapsed
	if !m.trend.Active() {
		m.onsetAt, m.onsetCount = max(m.at, now-onset/6), m.count
	}
	m.count, m.at = count, now
	if since := now - m.onsetAt; since <= onset {
		rate = float64(count-m.onsetCount) / max(since, onset/6).Seconds()
		m.trend = Trend{rate, rate}
		return m.trend
	}

	// The filters' exact response to a rate that was constant since last time.
	steps := elapsed / smoothing.Seconds()
	decay := math.Exp(-steps)
	once, twice := m.trend.Once-rate, m.trend.Twice-rate
	m.trend = Trend{rate + once*decay, rate + (twice+once*steps)*decay}
	if m.trend.Once < 0.01 {
		m.trend = Trend{}
	}
	return m.trend
}
