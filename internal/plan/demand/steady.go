package demand

import (
	"math"
	"time"
)

const (
	// patience is how long need must stay low before a count shrinks.
	patience = 2 * time.Second
	// slack is how far below the count it must stay, beyond one instance.
	slack = 0.03
)

// Steady turns a noisy need into a whole number that rises at once and falls
// only after a while, so that instances do not flap. Its zero value is ready
// to use.
type Steady struct {
	count    int
	lowSince time.Duration // the last time that need justified count
	lowPeak  float64       // the highest need since then
}

// Update takes the present need, in instances, and returns the count to keep.
func (s *Steady) Update(now time.Duration, need float64) int {
	if need > float64(s.count-1)*(1-slack) {
		s.count = max(s.count, int(math.Ceil(need)))
		s.lowSince, s.lowPeak = now, 0
		return s.count
	}
	s.lowPeak = max(s.lowPeak, need)
	if now-s.lowSince >= patience {
		s.count = int(math.Ceil(s.lowPeak))
		s.lowSince, s.lowPeak = now, 0
	}
	return s.count
}
