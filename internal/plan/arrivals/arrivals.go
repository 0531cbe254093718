// Package arrivals draws the times at which an open-loop load's requests are due.
package arrivals

import (
	"math"
	"math/rand/v2"
	"time"
)

// A Point is a rate, in requests a second, at a time. Straight lines join the points of a curve.
type Point struct {
	At   time.Duration
	Rate float64
}

// Poisson is a stream of arrivals whose rate follows a curve.
type Poisson struct {
	points []Point // from the start of the current segment on
	area   float64 // requests of the whole rate expected so far in this segment
	last   time.Duration
}

// Along returns the stream for a curve, whose points are in rising time.
func Along(curve []Point) Poisson { return Poisson{points: curve} }

// Next draws the next arrival of a fraction of the rate, or returns false once the curve has ended.
// Gaps are exponential in the area under the curve, and the area is turned back into a time.
func (p *Poisson) Next(random *rand.Rand, fraction float64) (time.Duration, bool) {
	p.area += random.ExpFloat64() / fraction
	for ; len(p.points) > 1; p.points = p.points[1:] {
		a, b := p.points[0], p.points[1]
		seconds := float64(b.At-a.At) / 1e9
		if whole := (a.Rate + b.Rate) / 2 * seconds; p.area >= whole {
			p.area -= whole
			continue
		}
		// The root of area = rate*t + slope*t*t/2, in the form that stays
		// exact when the slope is zero.
		slope := (b.Rate - a.Rate) / seconds
		t := 2 * p.area / (a.Rate + math.Sqrt(max(a.Rate*a.Rate+2*slope*p.area, math.SmallestNonzeroFloat64)))
		p.last = min(max(a.At+time.Duration(t*1e9), p.last), b.At-1)
		return p.last, true
	}
	return 0, false
}
