package demand

import (
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// A count shrinks once need has stayed below one instance fewer, by some margin,
// for some time. Noise passes none of these tests, and the deeper a real fall
// is, the sooner it passes one.
var falls = [...]struct {
	margin   float64
	patience time.Duration
}{
	{0.03, 2 * time.Second},
	{0.10, 600 * time.Millisecond},
	{0.20, 200 * time.Millisecond},
}

// Steady turns a noisy need into a whole number that rises at once and falls
// only after a while, so that instances do not flap. Its zero value is ready
// to use.
type Steady struct {
	count int
	lows  [len(falls)]struct {
		since time.Duration
		peak  float64 // the highest need since then
	}
}

// Update takes the present need, in instances, and returns the count to keep.
// The longer an instance takes to start, the longer one is kept.
func (s *Steady) Update(now time.Duration, need float64, startTime time.Duration) int {
	s.count = max(s.count, int(math.Ceil(need)))
	for i, fall := range falls {
		low := &s.lows[i]
		low.peak = max(low.peak, need)
		isLow := need <= float64(s.count-1)*(1-fall.margin)
		if isLow && now-low.since < fall.patience+pool.KeptStarts*startTime {
			continue
		}
		if isLow {
			s.count = min(s.count, int(math.Ceil(low.peak)))
		}
		low.since, low.peak = now, 0
	}
	return s.count
}

// Staff is the number of instances for a load, given in busy instances. It adds a share
// for imbalance between nodes, and a square root for the chance bunching of arrivals,
// which matters more in a small pool.
func Staff(busy float64) float64 { return busy/0.96 + 0.25*math.Sqrt(busy) }
