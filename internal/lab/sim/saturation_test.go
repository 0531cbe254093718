package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const backendScenario = `
name: backend
seed: 1
fleet: {sites: %s, site_rtt_ms: [15, 55], instances_per_node: 16}
functions:
  - {name: checkout, heap_mb: 12, service_ms: 1, quota: %d, concurrency: %d, start: {instances: 2, where: spread},
     traffic: {rps: [[0, %d], [2, %[4]d], [5, %d], [30, %[5]d]]}}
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
	backend                      backend
}

// A backendOutcome counts buyers by the second in which they came.
type backendOutcome struct {
	good, offered [30]int
	limitedFor    time.Duration
	lastInstances int
}

// require checks the timely answers of a spell, against those that the backend and the quota can give each second.
func (o *backendOutcome) require(t *testing.T, from, to, possible int, share float64) {
	t.Helper()
	good, most := 0, 0
	for second := from; second < to; second++ {
		good, most = good+o.good[second], most+min(o.offered[second], possible)
	}
	if float64(good) < share*float64(most) {
		t.Errorf("from %d s to %d s, %d answers were in time, of a possible %d: %v", from, to, good, most, o.good)
	}
}

func (s backendSale) play(t *testing.T) *backendOutcome {
	t.Parallel()
	parsed, err := scenario.Parse("backend.yaml", fmt.Appendf(nil, backendScenario, s.sites, s.quota, s.lanes, s.peak/20, s.peak, s.deadline))
	if err != nil {
		t.Fatal(err)
	}
	w, o := newWorld(Options{Scenario: parsed, Policy: policy.All()[0], Standby: policy.StandbyOn, Costs: FleetCosts()}), &backendOutcome{}
	luck := parsed.Rand("backend")
	w.askHost = func(*lane) time.Duration { return s.backend(w.now-w.zero, luck) }
	w.overseeEnd = func(b *buyer, r result) {
		o.offered[b.Due/time.Second]++
		if r == answered {
			o.good[b.Due/time.Second]++
		}
	}
	w.every(10*ms, nil, func() bool {
		if w.now > w.zero && w.now < w.zero+parsed.Duration() {
			o.lastInstances = w.functions[0].live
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

func fixedPool(size int, each time.Duration) backend {
	return pooled(size, func(time.Duration, int) time.Duration { return each })
}

func slowsDown(quick, slow time.Duration) backend {
	return scalable(func(now time.Duration) time.Duration { return during(now, quick, slow) })
}

const twelveNodes = "[4, 4, 4]"

// Without a limit, next to no answer is in time in any of these.
func TestAFullBackendCostsOnlyTheExcess(t *testing.T) {
	collapses := pooled(10, func(_ time.Duration, open int) time.Duration { return 20*ms + time.Duration(max(0, open-10))*ms/5 })
	for name, c := range map[string]struct {
		backendSale
		possible, instances int
		share               float64
	}{
		"one row":         {backendSale{"[2]", 16, 16, 400, 1000, fixedPool(1, 10*ms)}, 100, 12, 0.9},
		"one slow row":    {backendSale{"[2]", 16, 8, 60, 1000, fixedPool(1, 50*ms)}, 20, 14, 0.85},
		"a pool":          {backendSale{twelveNodes, 100, 8, 2000, 250, fixedPool(10, 20*ms)}, 500, 60, 0.9},
		"one lane each":   {backendSale{twelveNodes, 190, 1, 2000, 250, fixedPool(10, 20*ms)}, 500, 60, 0.9},
		"barely too much": {backendSale{twelveNodes, 100, 8, 525, 250, fixedPool(10, 20*ms)}, 500, 60, 0.9},
		"a slow pool":     {backendSale{twelveNodes, 100, 8, 2000, 1000, fixedPool(100, 200*ms)}, 500, 100, 0.9},
		"it collapses":    {backendSale{twelveNodes, 100, 8, 2000, 1000, collapses}, 500, 90, 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			o := c.play(t)
			if o.require(t, 15, 30, c.possible, c.share); o.lastInstances > c.instances {
				t.Errorf("%d instances wait for it", o.lastInstances)
			}
		})
	}
}

func TestASaleGoesOnWhenItsBackendRecovers(t *testing.T) {
	recovers := pooled(20, func(now time.Duration, _ int) time.Duration { return during(now, 5*ms, 40*ms) })
	o := backendSale{twelveNodes, 100, 8, 2000, 250, recovers}.play(t)
	o.require(t, 16, 20, 500, 0.85)
	o.require(t, 21, 30, 2000, 0.99)
}

func TestASlowBackendThatScalesIsNotLimited(t *testing.T) {
	for name, sale := range map[string]backendSale{
		"always slow":        {twelveNodes, 150, 8, 2000, 1000, slowsDown(400*ms, 400*ms)},
		"and a full quota":   {twelveNodes, 60, 8, 2000, 1000, slowsDown(400*ms, 400*ms)},
		"suddenly slow":      {twelveNodes, 150, 8, 2000, 1000, slowsDown(20*ms, 400*ms)},
		"with few buyers":    {"[2]", 32, 8, 100, 1000, slowsDown(20*ms, 400*ms)},
		"with one lane each": {twelveNodes, 190, 1, 1000, 250, slowsDown(5*ms, 100*ms)},
	} {
		t.Run(name, func(t *testing.T) {
			if o := sale.play(t); o.limitedFor > 0 {
				t.Errorf("it was limited for %v: %v", o.limitedFor, o.good)
			}
		})
	}
}

// Only a cut tells these from a full backend.
func TestALimitThatSavesNoTimeIsLifted(t *testing.T) {
	slower := scalable(func(now time.Duration) time.Duration { return 20*ms + min(max(0, now-10*time.Second)/5, 500*ms) })
	for name, c := range map[string]struct {
		backendSale
		possible int
	}{
		"ever slower":               {backendSale{twelveNodes, 190, 8, 2000, 1000, slower}, 2000},
		"suddenly beyond the quota": {backendSale{twelveNodes, 60, 8, 2000, 1000, slowsDown(20*ms, 400*ms)}, 1200},
	} {
		t.Run(name, func(t *testing.T) {
			o := c.play(t)
			if o.require(t, 10, 20, c.possible, 0.88); o.limitedFor > 2*time.Second {
				t.Errorf("it was limited for %v", o.limitedFor)
			}
		})
	}
}
