package sim

import (
	"encoding/json"
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

const smallShop = `
name: small-shop
fleet: {sites: [4, 4], site_link_mbit: 10000, node_link_mbit: 10000, site_rtt_ms: [10, 20], node_rtt_ms: 0.2,
  link_slots: 16, instances_per_node: 4, standby_mb: 400}
functions:
  - {name: checkout, runtime: node, heap_mb: 20, service_ms: 5, quota: 16, calls: [pricing], start: {instances: 1, where: spread},
     traffic: {rps: [[0, 50], [1, 50], [2, 600], [4, 600]]}}
  - {name: pricing, heap_mb: 200, service_ms: 10, quota: 16, start: {instances: 1, where: spread}}
deadline_ms: 250
events:
  - {at_s: 0.5, do: publish, function: pricing, warmed: true}
  - {at_s: 1.6, do: kill, target: planner, for_s: 1}
  - {at_s: 2, do: pause, target: any-node, for_s: 0.5}
`

// Under the race detector, this also shows that sites which run side by side leave each other alone.
func TestSitesSideBySideGiveTheSameReportEveryTime(t *testing.T) {
	play := func() string {
		s, err := scenario.Parse("small-shop.yaml", []byte(smallShop))
		if err != nil {
			t.Fatal(err)
		}
		o := options(t, "onsale-16", policy.Default)
		o.Scenario, o.Standby = s, policy.StandbyEvicted
		w := newWorld(o)
		w.sideBySide, w.quickSetUp = true, true
		if err := w.play(t.Context()); err != nil {
			t.Fatal(err)
		}
		r := w.report()
		if err := r.Err(); err != nil {
			t.Fatal(err)
		}
		text, err := json.Marshal(r)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	if first, second := play(), play(); first != second {
		t.Error("two runs of one seed differ")
	}
}
