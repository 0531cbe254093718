package workset

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

const chunks = 9600

// A clone reads chunks, and is looked at after every other request.
type clone struct {
	*Learner
	read, set map[int]bool
}

func newClone(hot map[int]bool) *clone {
	isHot := func(i int) bool { return hot[i] }
	return &clone{NewLearner(chunks, isHot, isHot), map[int]bool{}, map[int]bool{}}
}

func (c *clone) serve(requests, reads int, draw func() int) {
	for range requests / 2 {
		for range 2 * reads {
			c.read[draw()] = true
		}
		c.Observe(func(i int) bool { return c.read[i] }, 2, func(i int) { c.set[i] = true })
	}
}

func TestARangeIsKnownAfterFewRequestsAndFollowedWhenItMoves(t *testing.T) {
	for seed := range uint64(50) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newClone(nil)
		const size = 960
		first := random.IntN(chunks/2 - size)
		draw := func() int { return first + random.IntN(size) }
		c.serve(100, 20, draw)
		missed := 0
		for i := first; i < first+size; i++ {
			if !c.set[i] {
				missed++
			}
		}
		if missed >= 2*blockHits || len(c.set) > size+2*blockChunks || c.Outside() > 0.25 {
			t.Fatalf("seed %d: the set has %d chunks and lacks %d of %d, with %v misses a request", seed, len(c.set), missed, size, c.Outside())
		}
		first += chunks / 2
		if c.serve(2, 20, draw); c.Outside() < 1 {
			t.Fatalf("seed %d: after a move it expects %v misses a request", seed, c.Outside())
		}
	}
}

func TestScatteredHotChunksDoNotBringTheirNeighbours(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 0)), newClone(nil)
	c.serve(200, 20, func() int { return 48 * random.IntN(200) })
	if len(c.set) != 200 {
		t.Errorf("200 chunks were read, and the set has %d", len(c.set))
	}
}

func TestWhatTheSampleReadsSaysNothingOfItsNeighbours(t *testing.T) {
	hot := map[int]bool{1: true, 3: true, 5: true, 7: true, 9: true}
	c, n := newClone(hot), 0
	if c.serve(10, 5, func() int { n++; return 1 + 2*(n%5) }); len(c.set) > 0 {
		t.Errorf("the set gained %v", c.set)
	}
}

func TestForecasts(t *testing.T) {
	const ms, deadline = time.Millisecond, 250 * time.Millisecond
	closed := func(missing float64, fault time.Duration) Arrival {
		return Arrival{Inside: 100, Outside: 0.03, MissingInside: missing, MissingOutside: 1, Fault: fault}
	}
	const wait, ahead, serve, slowly = "wait", "start ahead", "serve", "serve slowly"
	for name, c := range map[string]struct {
		Arrival
		last Forecast
		want string
	}{
		"the set has only begun to come":             {Arrival: closed(0.9, 2*ms), want: wait},
		"most of it is here":                         {Arrival: closed(0.2, 2*ms), want: ahead},
		"nearly all, with a near parent":             {Arrival: closed(0.05, 2*ms), want: serve},
		"nearly all, with a far one":                 {Arrival: closed(0.05, 60*ms), want: ahead},
		"all, with a far one":                        {Arrival: closed(0, 60*ms), want: serve},
		"one miss would be too late":                 {Arrival: closed(0, 400*ms), want: wait},
		"faults got a little slower":                 {closed(0.2, 2*ms), Forecast{Start: true, InTime: true}, serve},
		"the set grew":                               {closed(0.5, 2*ms), Forecast{Start: true, InTime: true}, ahead},
		"requests keep leaving the set":              {Arrival: Arrival{Inside: 100, Outside: 8, MissingOutside: 1, Fault: 10 * ms}, want: wait},
		"nothing is measured, and faults are quick":  {Arrival: Arrival{MissingInside: 1, MissingOutside: 1, Fault: ms / 4}, want: serve},
		"nothing is measured, and faults are slow":   {Arrival: Arrival{MissingOutside: 0.9, Fault: 20 * ms}, want: wait},
		"the same, with little missing":              {Arrival: Arrival{MissingOutside: 0.01, Fault: 20 * ms}, want: serve},
		"lazy clones were asked for, whatever comes": {Arrival: Arrival{MissingOutside: 1, Fault: 20 * ms, Eager: true}, want: slowly},
	} {
		got := slowly
		switch f := Predict(c.Arrival, deadline, c.last); {
		case !f.Start:
			got = wait
		case f.Stall == pool.Never:
			got = ahead
		case f.InTime:
			got = serve
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}
