package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// timeToFill gives the simulated time from a deploy until every node of an idle fleet holds the image, and the time of one standby copy.
func timeToFill(t *testing.T, sites string) (all, one time.Duration) {
	s, err := scenario.Parse("fill.yaml", fmt.Appendf(nil, `
name: fill
fleet: {sites: %s, site_link_mbit: 10000, node_link_mbit: 10000, site_rtt_ms: [10, 60], node_rtt_ms: 1, link_slots: 16, instances_per_node: 8}
functions:
  - {name: checkout, heap_mb: 600, incompressible: 0.3, service_ms: 3, quota: 4000, start: {instances: 0}, traffic: {rps: [[0, 1], [1, 1]]}}
deadline_ms: 250
`, sites))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts(), Standby: policy.StandbyOn})
	w.quickSetUp, w.sideBySide = false, false
	if err := w.setUp(t.Context()); err != nil {
		t.Fatal(err)
	}
	for n := range w.nodes {
		img := n.image(w.functions[0].published)
		if img == nil || !img.whole {
			t.Fatalf("%s does not hold the image", n.name)
		}
		all, one = max(all, img.lastUse), seconds(img.snapshot.memoryBytes/standbyPace)
	}
	return all, one
}

// A tree of whole copies would take one copy's time for each of its four levels.
func TestStandbyCopiesDoNotWaitForWholeParents(t *testing.T) {
	for _, sites := range []string{"[48]", "{count: 20, nodes: 2}"} {
		if all, one := timeToFill(t, sites); all > tuning.StandbyCalm+2*one {
			t.Errorf("sites of %s held the image after %v, where one copy takes %v", sites, all, one)
		}
	}
}
