package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/manifest"
)

// A wave of the checkout keeps 20 instances busy.
const lullScenario = `fleet: {sites: %s, site_rtt_ms: [10, 20], instances_per_node: 8}
functions:
  - {name: checkout, heap_mb: 10, service_ms: 20, quota: %d, start: {instances: 2, where: spread}, traffic: {rps: %s}}
%s
deadline_ms: 250
score: [0, %d]
`

const (
	oneWave  = `[[0, 20], [1, 20], [1.1, 1000], [3, 1000], [3.1, 20], [60, 20]]`
	twoWaves = `[[0, 20], [1, 20], [1.1, 1000], [3, 1000], [3.1, 20], [8, 20], [8.1, 1000], [10, 1000], [10.1, 20], [60, 20]]`
)

func lullWorld(t *testing.T, sites string, quota int, rps, other string) *world {
	parsed, err := scenario.Parse("lull.yaml", fmt.Appendf(nil, lullScenario, sites, quota, rps, other, 60))
	if err != nil {
		t.Fatal(err)
	}
	return newWorld(Options{Scenario: parsed, Policy: policy.All()[0], Costs: FleetCosts()})
}

// readyAt plays the world, and returns each site's ready instances of the first function at those seconds.
func readyAt(t *testing.T, w *world, seconds ...float64) (counts [][]int) {
	w.every(10*time.Millisecond, nil, func() bool {
		if w.zero == 0 || (w.now-w.zero).Seconds() < seconds[len(counts)] {
			return true
		}
		bySite := make([]int, len(w.sites))
		for i, site := range w.sites {
			for _, m := range site.machines {
				bySite[i] += m.node.deployments[0].core.Ready()
			}
		}
		counts = append(counts, bySite)
		return len(counts) < len(seconds)
	})
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	return counts
}

func TestInstancesStayForTheIdleTimeAfterTheLastWave(t *testing.T) {
	w := lullWorld(t, "[4]", 32, twoWaves, "")
	idle := manifest.New("checkout").Idle.Seconds()
	ready := readyAt(t, w, 7, 9+idle-1, 10+idle+2)
	if between, before, after := ready[0][0], ready[1][0], ready[2][0]; between < 20 || before < 20 || after > 5 {
		t.Errorf("%d were ready between the waves, %d near the end of the idle time, and %d after it", between, before, after)
	}
}

func TestInstancesOfALullLeaveTheirRightsToAnotherSite(t *testing.T) {
	w := lullWorld(t, "[4, 4]", 40, twoWaves, "")
	w.steer = func(a *scenario.Arrival) {
		if a.Site = 0; w.now > w.zero+6*time.Second {
			a.Site = 1
		}
		machines := w.sites[a.Site].machines
		a.Node = machines[a.Node%len(machines)].index
	}
	if ready := readyAt(t, w, 5.9, 9); ready[0][0] < 20 || ready[1][1] < 24 {
		t.Errorf("the sites had %v after the wave at the first, and %v in the wave at the second", ready[0], ready[1])
	}
}

func TestInstancesOfALullLeaveTheirRoomToAnotherFunction(t *testing.T) {
	const resale = `  - {name: resale, heap_mb: 10, service_ms: 20, quota: 32, priority: -1, start: {instances: 2, where: spread},
     traffic: {rps: [[0, 20], [6, 20], [7, 1000], [10, 1000], [10.1, 20]]}}`
	w := lullWorld(t, "[4]", 32, oneWave, resale)
	ready := readyAt(t, w, 5.9, 8)
	if lost := w.report().Functions["resale"].LostPct; ready[0][0] < 20 || ready[1][0] > 5 || lost > 0 {
		t.Errorf("the checkout had %d and then %d, and the resale lost %.2f%%", ready[0][0], ready[1][0], lost)
	}
}

func TestScaleRequestEndsTheInstancesOfALull(t *testing.T) {
	w := lullWorld(t, "[4]", 32, oneWave, "")
	w.every(10*time.Millisecond, nil, func() bool {
		due := w.zero > 0 && w.now > w.zero+6*time.Second
		if due {
			w.scale(&scaleRequest{fn: w.functions[0], instances: 4}, forGood)
		}
		return !due
	})
	if ready := readyAt(t, w, 5.9, 8); ready[0][0] < 20 || ready[1][0] != 4 {
		t.Errorf("%d were ready before a request for 4, and %d after it", ready[0][0], ready[1][0])
	}
}
