package pool

import (
	"math"
	"time"
)

// A Growth foresees that an instance will be replaced for its memory, early enough for its
// successor to be ready by then. Its zero value is for a new instance.
type Growth struct {
	peak, lagging float64
	at            time.Duration
	ending        bool
}

// Ending takes the share of its memory that the instance has used, and reports whether a successor should run.
// The instance serves on either way, so a wrong forecast costs only a start.
func (g *Growth) Ending(now time.Duration, used float64, startTime time.Duration) bool {
	if g.peak == 0 {
		g.lagging, g.at = used, now
	}
	// On a steady rise, a filter lags by what is added in its time constant.
	ahead := 2*startTime + time.Second
	g.lagging += (g.peak - g.lagging) * -math.Expm1(float64(g.at-now)/float64(ahead))
	g.peak, g.at = max(g.peak, used), now
	forecast := 2*g.peak - g.lagging
	g.ending = startTime >= SlowStart && (forecast >= 0.97 || g.ending && forecast >= 0.9)
	return g.ending
}
