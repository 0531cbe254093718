package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// lostSite needs 125 busy instances. Its busiest site has 29% of the buyers and a quarter of the nodes.
func lostSite(t *testing.T, quota int, fleet, events string) (*world, *report.Report) {
	s, err := scenario.Parse("lost-site.yaml", fmt.Appendf(nil, `
fleet: {sites: [8, 6, 4, 4, 4, 2, 2, 2], site_rtt_ms: [10, 60], instances_per_node: 8%s}
functions:
  - {name: checkout, heap_mb: 20, service_ms: 20, quota: %d, start: {instances: 32, where: spread},
     traffic: {rps: [[0, 500], [1, 500], [4, 6200], [12, 6200]], site_skew: 0.75}}
deadline_ms: 250
events: [%s]`, fleet, quota, events))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()})
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	r := w.report()
	if r.Err() != nil {
		t.Fatal(r.Err())
	}
	return w, r
}

const siteDies = "{at_s: 6, do: kill, target: busiest-site}"

func TestQuotaThatIsAFifthAboveTheLoadOutlivesASiteWithMoreOfTheBuyers(t *testing.T) {
	for events, most := range map[string]float64{"": 0.01, siteDies: 1, siteDies + ", {at_s: 6, do: kill, target: leader, for_s: 2}": 2} {
		if _, r := lostSite(t, 160, "", events); r.LostPct > most {
			t.Errorf("with the events [%s], %.2f%% were lost", events, r.LostPct)
		}
	}
}

func TestFencingBeginsSoonAfterItsPatienceAndItsRightsAreUsedAtOnce(t *testing.T) {
	w, r := lostSite(t, 140, ", fence_after_s: 1", siteDies)
	first := slices.IndexFunc(r.Events, func(e report.Event) bool { return e.Do == report.Fence })
	if first < 0 || r.Events[first].AtS < 7 || r.Events[first].AtS > 8.5 {
		t.Fatalf("the events are %+v", r.Events)
	}
	for _, step := range w.functions[0].steps[int(11*time.Second/report.Step)] {
		if step.results[answered] != step.offered {
			t.Errorf("five seconds after the loss, a site's requests end as %v", step.results)
		}
	}
}
