package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// The schedules are those of TestRandomFaultSchedules, with one total held
// throughout in place of their own requests. Releases are left out: on a full
// node an old instance has to go before its successor can start.
func TestHeldTotalsSurviveFaultSchedules(t *testing.T) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		workers.Go(func() error {
			s, err := scenario.Parse("schedule.yaml", []byte(randomSchedule(seed)))
			if err != nil {
				return err
			}
			s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.Do == scenario.Scale || e.Do == scenario.Publish })
			w := newWorld(Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()})
			total := 1 + rand.New(rand.NewPCG(seed, 1)).IntN(s.Functions[0].Quota)
			flaw := holdAndWatch(w, total)
			if err := w.play(t.Context()); err != nil {
				return err
			}
			if *flaw != "" {
				t.Errorf("seed %d: %s", seed, *flaw)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
}

// holdAndWatch holds the first function at a total from early in the run. It
// describes the first instance to be ended as unneeded although the total lacked it.
func holdAndWatch(w *world, total int) (flaw *string) {
	const (
		every  = 5 * time.Millisecond
		holdAt = scenario.ReleaseAt + 100*time.Millisecond
		// No node can act on a death before the news has reached it, and none
		// reaches a node while it is paused.
		newsTakes = 2 * time.Second
	)
	flaw = new(string)
	var request *scaleRequest
	var before []*instance
	var deaths []time.Duration
	unawareAt := map[*node]time.Duration{} // of the hold
	w.every(every, nil, func() bool {
		if w.now < w.zero+holdAt {
			return true
		}
		if request == nil {
			request = &scaleRequest{fn: w.functions[0], instances: total}
			w.scale(request, forGood)
		}
		var ready []*instance
		for n := range w.nodes {
			ready = append(ready, slices.DeleteFunc(slices.Clone(n.deployments[0].instances), func(in *instance) bool { return !in.Ready })...)
		}
		var unneeded *instance
		for _, in := range before {
			switch {
			case in.Ready && !in.pool.dead:
			case in.Retired != "no longer needed":
				deaths = append(deaths, w.now)
			case w.now > unawareAt[in.pool.node]+2*every: // it has had time to report
				unneeded = in
			}
		}
		for n := range w.nodes {
			if unawareAt[n] == 0 || n.agent.HoldOrder(request.fn.Name) != request.hold(w.now).Order {
				unawareAt[n] = w.now
			}
			if n.paused {
				deaths = slices.Repeat([]time.Duration{w.now}, len(deaths))
			}
		}
		deaths = slices.DeleteFunc(deaths, func(at time.Duration) bool { return w.now > at+newsTakes })
		if before = ready; unneeded != nil && len(ready)+len(deaths) < total {
			*flaw = fmt.Sprintf("at %v %s ended an instance, which left %d of %d", w.now-w.zero, unneeded.pool.name, len(ready), total)
		}
		return *flaw == ""
	})
	return flaw
}

// The scenario's hold lasts 10 s, and no image arrives within that. A request must outlive
// it where it has to wait, and must not wait where its sites have room without an image.
func TestScaleRequestEndsReadyBehindASlowRelease(t *testing.T) {
	for name, test := range map[string]struct {
		instances int
		mbit      float64
		emptySite bool
		waits     bool
	}{
		"the old snapshot's nodes have room":  {instances: 40, mbit: 100},
		"they have, but some sites have none": {emptySite: true, waits: true},
		"the others are needed too":           {instances: 96, mbit: 400, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := load(t, "testdata/slow-release.yaml")
			s.Functions[0].Quota, s.Events[1].Mbit, s.Events[2].Instances = test.instances, test.mbit, test.instances
			if test.emptySite {
				s = load(t, "testdata/slow-release-quiet.yaml")
			}
			result := run(t, Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()}).ScaleOuts[0]
			if result.Outcome != "ready" || (result.TookS >= scenario.ScaleHold.Seconds()) != test.waits {
				t.Errorf("the request ended as %+v", result)
			}
		})
	}
}

// At a full quota an old instance goes before its successor starts. Requests for
// the whole quota follow each other throughout.
func TestScaleRequestCountsNoInstanceThatAReleaseHasEnded(t *testing.T) {
	const quota = 16
	answers, overstated := 0, 0
	for seed := range uint64(20) {
		w := sale{sites: "[2, 2]", quota: quota, start: "instances: 16, where: spread", calm: 100, peak: 100}.world(t)
		w.Scenario.Seed, w.Costs.Fork = seed, 100*time.Millisecond
		if err := w.setUp(t.Context()); err != nil {
			t.Fatal(err)
		}
		f := w.functions[0]
		var ask func()
		ask = func() {
			w.scale(&scaleRequest{fn: f, instances: quota, done: func(ready int, failure string) {
				for n := range w.nodes {
					ready -= n.deployments[0].core.Ready()
				}
				if answers++; failure != "" {
					t.Errorf("seed %d: %s", seed, failure)
				} else if ready > 0 {
					overstated++
				}
				w.after(time.Millisecond, ask)
			}}, forGood)
		}
		ask()
		w.publish(f, false)
		w.advance(w.now + 10*time.Second)
		for n := range w.nodes {
			if slices.ContainsFunc(n.deployments[0].instances, func(in *instance) bool { return in.snapshot != f.published || in.snapshot == w.snapshots[0] }) {
				t.Fatalf("seed %d: the release has not reached %s", seed, n.name)
			}
		}
	}
	if overstated > 0 || answers == 0 {
		t.Errorf("%d of %d answers named more instances than were ready", overstated, answers)
	}
}

// A site keeps its last instance for a while after its buyers have gone.
func TestScaleRequestThatNamesNodesGetsTheRightOfAnIdleInstance(t *testing.T) {
	w := sale{sites: "[2, 2]", quota: 4, start: "instances: 2, where: spread", calm: 50, peak: 50, site: 1}.world(t)
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	request := &scaleRequest{fn: w.functions[0], instances: 4, nodes: []string{"s0-n0", "s0-n1"}, done: func(ready int, failure string) {
		if failure != "" {
			t.Errorf("it ended with %d: %s", ready, failure)
		}
	}}
	if w.scale(request, forGood); !w.await(t.Context(), time.Minute, func() bool { return request.ended }) {
		t.Error("it did not end")
	}
}
