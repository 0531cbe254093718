package scenario

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// A zipf draws ranks in [0, n) with weights 1/(rank+1)^skew, in constant time
// and space. The standard library's needs a skew above 1; this one takes any
// from 0 up. It is Hörmann and Derflinger's rejection-inversion: invert the
// integral of the continuous curve, round, and reject the sliver by which the
// curve's area exceeds a rank's weight.
type zipf struct {
	n, skew   float64
	low, high float64 // the range of the integral to draw from
	squeeze   float64 // a draw this near its rank needs no test
}

func newZipf(n uint64, skew float64) zipf {
	z := zipf{n: float64(n), skew: skew}
	z.low = z.integral(1.5) - 1
	z.high = z.integral(z.n + 0.5)
	z.squeeze = 2 - z.inverse(z.integral(2.5)-math.Pow(2, -skew))
	return z
}

func (z *zipf) integral(x float64) float64 {
	if z.skew == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.skew)*math.Log(x)) / (1 - z.skew)
}

func (z *zipf) inverse(area float64) float64 {
	if z.skew == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.skew), -1)) / (1 - z.skew))
}

func (z *zipf) draw(r *rand.Rand) uint64 {
	for {
		area := z.low + r.Float64()*(z.high-z.low)
		x := z.inverse(area)
		k := min(max(math.Floor(x+0.5), 1), z.n)
		if k-x <= z.squeeze || area >= z.integral(k+0.5)-math.Pow(k, -z.skew) {
			return uint64(k) - 1
		}
	}
}

// A shuffle is a permutation of [0, n) that needs no table: it scrambles
// within the next power of two until the result is in range.
type shuffle struct {
	n, mask uint64
	shift   int
	rounds  [3]struct{ times, plus uint64 }
}

func newShuffle(n uint64, r *rand.Rand) shuffle {
	width := bits.Len64(n - 1)
	s := shuffle{n: n, mask: 1<<width - 1, shift: width/2 + 1}
	for i := range s.rounds {
		s.rounds[i].times, s.rounds[i].plus = r.Uint64()|1, r.Uint64()
	}
	return s
}

func (s *shuffle) at(x uint64) uint64 {
	for {
		for _, round := range s.rounds {
			x = (x*round.times + round.plus) & s.mask
			x ^= x >> s.shift
		}
		if x < s.n {
			return x
		}
	}
}

// A picker draws an index by weight in constant time (the alias method): each
// equally likely column holds its own index and at most one other.
type picker []struct {
	keep  float64
	other int
}

func newPicker(weights []float64) picker {
	var sum float64
	for _, w := range weights {
		sum += w
	}
	p := make(picker, len(weights))
	var short, tall []int
	for i, w := range weights {
		p[i].keep, p[i].other = w/sum*float64(len(p)), i
		if p[i].keep < 1 {
			short = append(short, i)
		} else {
			tall = append(tall, i)
		}
	}
	for len(short) > 0 && len(tall) > 0 {
		s, t := short[0], tall[0]
		short = short[1:]
		p[s].other = t
		if p[t].keep -= 1 - p[s].keep; p[t].keep < 1 {
			short, tall = append(short, t), tall[1:]
		}
	}
	return p
}

func (p picker) draw(r *rand.Rand) int {
	x := r.Float64() * float64(len(p))
	i := min(int(x), len(p)-1)
	if x-float64(i) < p[i].keep {
		return i
	}
	return p[i].other
}
