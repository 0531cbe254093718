package fair

import (
	"math"
	"time"
)

// A gauge is a sum that decays. Its half-life is the function's deadline.
type gauge struct {
	value float64
	at    time.Duration
}

func (s *Shares) read(now time.Duration, g gauge) float64 {
	if g.value == 0 {
		return 0
	}
	return g.value * math.Exp2(float64(g.at-now)/float64(s.Deadline))
}

func (s *Shares) add(now time.Duration, g *gauge, amount float64) {
	*g = gauge{s.read(now, *g) + amount, now}
}

// lanes is how many are kept busy by the nanoseconds of instance time in a gauge.
func (s *Shares) lanes(now time.Duration, g gauge) float64 {
	return s.read(now, g) * math.Ln2 / float64(s.Deadline)
}
