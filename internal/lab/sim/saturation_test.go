package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const backendScenario = `
name: backend
seed: %d
fleet: {sites: %s, site_rtt_ms: [15, 55], instances_per_node: 16}
functions:
  - {name: checkout, heap_mb: 12, service_ms: 1, quota: %d, concurrency: %d, start: {instances: 2, where: spread},
     traffic: {rps: [[0, %d], [2, %[5]d], [5, %d], [30, %[6]d]]}}
deadline_ms: %d
score: [2, 30]
`

// A backend says how long a request that comes at a time of the scenario waits for it.
type backend func(now time.Duration, luck *rand.Rand) time.Duration

// pooled serves so many requests at once, in the order of their coming. each is told how many it has.
func pooled(size int, each func(now time.Duration, open int) time.Duration) backend {
	free, ends := make([]time.Duration, size), []time.Duration{}
	return func(now time.Duration, luck *rand.Rand) time.Duration {
		ends = slices.DeleteFunc(ends, func(end time.Duration) bool { return end <= now })
		first := slices.Index(free, slices.Min(free))
		free[first] = max(free[first], now) + spread(each(now, len(ends)), luck)
		ends = append(ends, free[first])
		return free[first] - now
	}
}

// scalable serves any number at once.
func scalable(each func(now time.Duration) time.Duration) backend {
	return func(now time.Duration, luck *rand.Rand) time.Duration { return spread(each(now), luck) }
}

func spread(mean time.Duration, luck *rand.Rand) time.Duration {
	return time.Duration(float64(mean) * (0.7 + 0.3*luck.ExpFloat64()))
}

const ms = time.Millisecond

// during is slow from the 10th second to the 20th, and quick otherwise.
func during(now, quick, slow time.Duration) time.Duration {
	if now >= 10*time.Second && now < 20*time.Second {
		return slow
	}
	return quick
}

type backendSale struct {
	sites                        string
	quota, lanes, peak, deadline int
	backend                      func() backend
}

// A backendOutcome has the timely answers by the second in which their buyers came.
type backendOutcome struct {
	good, offered [30]int
	limitedFor    time.Duration
	mostInstances int
}

func (o *backendOutcome) share(from, to, of int) float64 {
	good := 0
	for _, count := range o.good[from:to] {
		good += count
	}
	return float64(good) / float64(of*(to-from))
}

func (s backendSale) play(t *testing.T, seed int) *backendOutcome {
	parsed, err := scenario.Parse("backend.yaml", fmt.Appendf(nil, backendScenario, seed, s.sites, s.quota, s.lanes, s.peak/20, s.peak, s.deadline))
	if err != nil {
		t.Fatal(err)
	}
	w, o := newWorld(Options{Scenario: parsed, Policy: policy.All()[0], Standby: policy.StandbyOn, Costs: FleetCosts()}), &backendOutcome{}
	ask, luck := s.backend(), parsed.Rand("backend")
	w.askHost = func(*lane) time.Duration { return ask(w.now-w.zero, luck) }
	w.overseeEnd = func(b *buyer, r result) {
		o.offered[b.Due/time.Second]++
		if r == answered {
			o.good[b.Due/time.Second]++
		}
	}
	w.every(10*ms, nil, func() bool {
		if w.now > w.zero {
			o.mostInstances = max(o.mostInstances, w.functions[0].live)
			if w.machines[0].node.deployments[0].core.Fleet.LanesEach > 0 {
				o.limitedFor += 10 * ms
			}
		}
		return true
	})
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	if r := w.report(); r.Err() != nil {
		t.Error(r.Err(), r.Violations)
	}
	return o
}

func TestExplore(t *testing.T) {
	fixed := func(size int, each time.Duration) func() backend {
		return func() backend { return pooled(size, func(time.Duration, int) time.Duration { return each }) }
	}
	collapses := func() backend {
		return pooled(10, func(_ time.Duration, open int) time.Duration { return 20*ms + time.Duration(max(0, open-10))*ms/5 })
	}
	recovers := func() backend {
		return pooled(20, func(now time.Duration, _ int) time.Duration { return during(now, 5*ms, 40*ms) })
	}
	step := func(q, s time.Duration) func() backend {
		return func() backend { return scalable(func(now time.Duration) time.Duration { return during(now, q, s) }) }
	}
	ramp := func() backend {
		return scalable(func(now time.Duration) time.Duration { return 20*ms + min(max(0, now-10*time.Second)/5, 500*ms) })
	}
	for _, c := range []struct {
		n string
		s backendSale
	}{
		{"row100", backendSale{"[2]", 16, 16, 400, 1000, fixed(1, 10*ms)}},
		{"row20", backendSale{"[2]", 16, 8, 60, 1000, fixed(1, 50*ms)}},
		{"pool500", backendSale{"[4,4,4]", 100, 8, 2000, 250, fixed(10, 20*ms)}},
		{"pool500-1lane", backendSale{"[4,4,4]", 190, 1, 2000, 250, fixed(10, 20*ms)}},
		{"pool500-5%over", backendSale{"[4,4,4]", 100, 8, 525, 250, fixed(10, 20*ms)}},
		{"slowpool500", backendSale{"[4,4,4]", 100, 8, 2000, 1000, fixed(100, 200*ms)}},
		{"collapse500", backendSale{"[4,4,4]", 100, 8, 2000, 1000, collapses}},
		{"recovers", backendSale{"[4,4,4]", 100, 8, 2000, 250, recovers}},
		{"const400", backendSale{"[4,4,4]", 150, 8, 2000, 1000, step(400*ms, 400*ms)}},
		{"const400-quota", backendSale{"[4,4,4]", 60, 8, 2000, 1000, step(400*ms, 400*ms)}},
		{"step400", backendSale{"[4,4,4]", 150, 8, 2000, 1000, step(20*ms, 400*ms)}},
		{"step400-small", backendSale{"[2]", 32, 8, 100, 1000, step(20*ms, 400*ms)}},
		{"step100-1lane", backendSale{"[4,4,4]", 190, 1, 1000, 250, step(5*ms, 100*ms)}},
		{"step400-quota", backendSale{"[4,4,4]", 60, 8, 2000, 1000, step(20*ms, 400*ms)}},
		{"latramp", backendSale{"[4,4,4]", 190, 8, 2000, 1000, ramp}},
	} {
		t.Run(c.n, func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= 3; seed++ {
				o := c.s.play(t, seed)
				line := ""
				if os.Getenv("V") != "" {
					line = fmt.Sprint(o.good[2:])
				}
				fmt.Printf("@ %-16s %d good/s %6.0f (10-20: %5.0f) limited %5.1fs most %3d %s\n", c.n, seed, o.share(2, 30, 1), o.share(10, 20, 1), o.limitedFor.Seconds(), o.mostInstances, line)
			}
		})
	}
}
