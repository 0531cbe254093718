package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// splitWorld has a function of 10 ms, whose traffic is split evenly at 4 s.
func splitWorld(t *testing.T, seed int, sites string, quota, rps int, events string) *world {
	t.Helper()
	s, err := scenario.Parse("split.yaml", fmt.Appendf(nil, `seed: %d
fleet: {sites: %s, instances_per_node: 8}
deadline_ms: 250
score: [3, 18]
functions: [{name: checkout, heap_mb: 10, service_ms: 10, quota: %d, start: {instances: 1}, traffic: {rps: [[0, %d], [18, %[4]d]]}}]
events: [%s]`, seed, sites, quota, rps, events))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(Options{Scenario: s, Policy: policy.All()[0], Standby: policy.StandbyOn, Costs: FleetCosts()})
	w.at(4*time.Second, func() {
		f := w.functions[0]
		canary, record := f.newSnapshot(), *f.record
		w.machines[0].stored, canary.storedOn = append(w.machines[0].stored, canary), []string{w.machines[0].name}
		record.Canary, record.Percent = canary.revision(), 50
		f.record = &record
		w.notifyAll()
	})
	return w
}

func TestBothSidesOfASplitRunWithAsManyRightsAsNodes(t *testing.T) {
	for _, sites := range []string{"[6]", "[2, 2, 2]"} {
		for _, rps := range []int{60, 480} {
			w := splitWorld(t, 1, sites, 6, rps, "")
			var answers [3]float64 // by version
			w.overseeEnd = func(b *buyer, _ result) {
				if b.Due > 12*time.Second {
					answers[b.version]++
				}
			}
			lost := w.playSoundly(t).Functions["checkout"].LostPct
			if got := 100 * answers[2] / (answers[1] + answers[2]); !(math.Abs(got-50) < 5) || lost > 0 {
				t.Errorf("on %s at %d a second, one side answered %.1f%%, and %.2f%% were lost", sites, rps, got, lost)
			}
		}
	}
}

func TestScalingToTheQuotaIsQuickWhileRightsAreInPairs(t *testing.T) {
	w := splitWorld(t, 1, "[3, 3]", 6, 60, "{at_s: 12, do: scale, function: checkout, instances: 6}")
	if done := w.playSoundly(t).ScaleOuts; len(done) != 1 || done[0].Outcome != "ready" || done[0].TookS > 1 {
		t.Errorf("got %+v", done)
	}
}
