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
	// A chunk comes every quarter of a millisecond, and the set has 1,000.
	arrival := func(setMissing, restMissing int, outside float64, fault time.Duration) Arrival {
		a := Arrival{Outside: outside, Chunks: chunks, Missing: setMissing + restMissing, SetChunks: 1000, SetMissing: setMissing, Fault: fault}
		if a.Elapsed = time.Duration(chunks-a.Missing) * ms / 4; outside > 0 {
			a.Inside = 100
		}
		return a
	}
	closed := func(setMissing int, fault time.Duration) Arrival { return arrival(setMissing, 8000, 0.03, fault) }
	everywhere := func(missing int, perChunk, fault time.Duration) Arrival {
		return Arrival{
			Inside: 100, Outside: 0.03, Chunks: chunks, SetChunks: chunks, Missing: missing, SetMissing: missing,
			Elapsed: time.Duration(chunks-missing) * perChunk, Fault: fault,
		}
	}
	far := func(a Arrival) Arrival {
		a.Far = true
		return a
	}
	shared := func(a Arrival) Arrival {
		a.SharedCores = true
		return a
	}
	eager := arrival(1000, 8000, 0, 20*ms)
	eager.Eager = true
	if f := Predict(everywhere(chunks/3, ms/4, 30*ms), 10*time.Second, Forecast{}); f.Start {
		t.Errorf("clones start whose first answer would take %v, and so come after the image", f.Stall)
	}
	const wait, ahead, serve, slowly = "wait", "start ahead", "serve", "serve slowly"
	for name, c := range map[string]struct {
		Arrival
		last Forecast
		want string
	}{
		"the set has only begun to come":                {Arrival: closed(900, 2*ms), want: wait},
		"most of it is here":                            {Arrival: closed(200, 4*ms), want: ahead},
		"nearly all, with a near parent":                {Arrival: closed(50, 2*ms), want: serve},
		"nearly all, with a far one":                    {Arrival: closed(50, 60*ms), want: ahead},
		"all, with a far one":                           {Arrival: closed(0, 60*ms), want: serve},
		"one miss would be too late":                    {Arrival: closed(0, 400*ms), want: wait},
		"faults got a little slower":                    {closed(200, 4*ms), Forecast{Start: true, InTime: true}, serve},
		"the set grew":                                  {closed(500, 4*ms), Forecast{Start: true, InTime: true}, ahead},
		"the rest will be here soon":                    {Arrival: arrival(0, 600, 0.03, 2*ms), want: wait},
		"all is read, and the copy is about to end":     {Arrival: everywhere(300, ms/4, 40*ms), want: ahead},
		"all is read, and half has come":                {Arrival: everywhere(chunks/2, ms/4, 3*ms), want: wait},
		"all is read, and a slow copy lacks a sixth":    {Arrival: everywhere(chunks/6, ms/4, 3*ms), want: serve},
		"all is read, and a fast copy lacks a sixth":    {Arrival: everywhere(chunks/6, ms/10, 3*ms), want: wait},
		"a slow import lacks a sixth":                   {Arrival: far(everywhere(chunks/6, ms/4, 3*ms)), want: wait},
		"an import is about to end":                     {Arrival: far(everywhere(300, ms/4, 3*ms)), want: ahead},
		"its clones still wait":                         {far(everywhere(250, ms/4, 3*ms)), Forecast{Start: true, ending: true}, ahead},
		"until next to nothing is missing":              {far(everywhere(50, ms/4, 3*ms)), Forecast{Start: true, ending: true}, serve},
		"a fast copy on shared cores is about to end":   {Arrival: shared(everywhere(300, ms/10, 40*ms)), want: wait},
		"a slow one is":                                 {Arrival: shared(everywhere(300, ms/4, 40*ms)), want: ahead},
		"most of the set is here, and faults are quick": {Arrival: closed(200, 2*ms), want: serve},
		"the set grew, and faults are quick":            {closed(500, 2*ms), Forecast{Start: true, InTime: true}, serve},
		"the rest will be here at once":                 {Arrival: arrival(0, 400, 0.03, 2*ms), want: serve},
		"a small image is about to be whole":            {Arrival: everywhere(300, ms/100, 3*ms), want: wait},
		"but clones that serve go on":                   {arrival(0, 400, 0.03, 2*ms), Forecast{Start: true, InTime: true}, serve},
		"requests keep leaving the set":                 {Arrival: arrival(0, 8000, 8, 10*ms), want: wait},
		"nothing is measured, and faults are quick":     {Arrival: arrival(1000, 8000, 0, ms/5), want: serve},
		"nothing is measured, and faults are slow":      {Arrival: arrival(0, 8000, 0, 20*ms), want: wait},
		"lazy clones were asked for, whatever comes":    {Arrival: eager, want: slowly},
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
