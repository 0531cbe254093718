package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
)

func TestOneMachineCanDiffer(t *testing.T) {
	const odd, floor = "s1-n2", 2.0 // seconds for the image, on each of these
	for name, hardware := range map[string]Hardware{
		"link": {NodeMbit: 2000}, "cores": {Cores: 0.7}, "speed": {Speed: 0.08}, "tunnel": {TunnelMB: 30 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := options(t, "burst-16", policy.Default)
			o.Costs.Machines = Machines{odd: hardware}
			took := map[bool][]report.Holder{}
			for _, h := range run(t, o).Functions["checkout"].Tree {
				if h.WholeS > h.StartS && h.WholeS-h.StartS < floor {
					took[h.Node == odd] = append(took[h.Node == odd], h)
				}
			}
			if len(took[true]) > 0 || len(took[false]) == 0 {
				t.Errorf("whole within %v s: %v; want others, but not %s", floor, took, odd)
			}
		})
	}
}

func TestAPeerGetsNoMoreThanItsWay(t *testing.T) {
	o := options(t, "burst-16", "star") // each image comes from the two publishers
	o.Costs.PeerMbit = 1000
	for _, h := range run(t, o).Functions["checkout"].Tree {
		if took := h.WholeS - h.StartS; took > 0 && took < 2 {
			t.Errorf("%s got its image in %.2f s", h.Node, took)
		}
	}
}

func TestCostsOfAnotherFleetAreRefused(t *testing.T) {
	o := options(t, "burst-16", policy.Default)
	o.Costs.Machines = Machines{"s9-n0": {Cores: 1}}
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "s9-n0") {
		t.Errorf("got %v, want a word about s9-n0", err)
	}
}

func TestBusyCoresDelayWakeUpsAndSpareWork(t *testing.T) {
	const job = 100 * time.Microsecond
	// play spaces jobs evenly, so that none waits for another.
	play := func(apart time.Duration) (wait time.Duration, cpuPerJob float64) {
		w := &world{Options: Options{Costs: FleetCosts()}}
		w.Costs.WakeShare = 0.5
		p, jobs := newProcessor(Hardware{Cores: 2, Speed: 1}, &w.Costs), 0.0
		n := &node{world: w, clock: &w.clock, machine: &machine{cores: p}}
		for ; w.now < time.Second; w.now, jobs = w.now+apart, jobs+1 {
			wait = n.occupy(p, job, 1)
		}
		return wait, p.used(w.now) / jobs
	}
	idleWait, idleCPU := play(10 * job)
	busyWait, busyCPU := play(job * 2 / 5)
	if idleWait > job/10 || busyWait < 3*job || busyCPU > 0.7*idleCPU {
		t.Errorf("a job waits %v and takes %g s when idle, and %v and %g s when busy", idleWait, idleCPU, busyWait, busyCPU)
	}
}
