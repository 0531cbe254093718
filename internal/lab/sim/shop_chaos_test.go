package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// randomShop is randomSchedule's fleet and faults, with three times the room, and four functions that call each
// other and have priorities. Their load is ample for their quotas even if every call goes to the farthest site.
func randomShop(t *testing.T, seed uint64) string {
	schedule := randomSchedule(seed)
	plain, err := scenario.Parse("plain.yaml", []byte(schedule))
	if err != nil {
		t.Error(err)
		return schedule
	}
	r, fleet := rand.New(rand.NewPCG(seed, 56)), plain.Fleet
	head, _, _ := strings.Cut(schedule, "  instances_per_node:")
	_, tail, _ := strings.Cut(schedule, "deadline_ms:")

	const serviceMS, mostCalls = 5, 3
	quota := 3 * fleet.NodeCount() * fleet.InstancesPerNode / 4
	longestMS := (1+mostCalls)*serviceMS + mostCalls*float64(fleet.MaxSiteRTT.Milliseconds())
	traffic := func() string {
		peak, rampAt := (0.2+0.3*r.Float64())*float64(quota)*1000/longestMS, 0.5+4*r.Float64()
		return fmt.Sprintf("traffic: {rps: [[0, %.1f], [%.2f, %.1[1]f], [%.2[3]f, %.0f], [%g, %.0[4]f]], site_skew: %[6]g}",
			peak/20, rampAt, rampAt+pick(r, 0.02, 1, 3), peak, runFor, pick(r, 0, 0.8, 2))
	}
	function := func(name, calls, traffic string) string {
		return fmt.Sprintf("  - {name: %s, priority: %d, calls: [%s], heap_mb: %d, service_ms: %d, quota: %d, start: {instances: %d},\n     %s}\n",
			name, pick(r, 0, 5, 10), calls, pick(r, 50, 300, 600), serviceMS, quota, r.IntN(3), cmp.Or(traffic, pick(r, "concurrency: 4", "")))
	}
	return fmt.Sprintf("%s  instances_per_node: %d\n  node_memory_mb: 8192\nfunctions:\n", head, 3*fleet.InstancesPerNode) +
		function("first", pick(r, "inner", "inner, second", "leaf, inner"), traffic()) +
		function("second", "", traffic()) +
		function("inner", "leaf", "") +
		function("leaf", "", "") +
		"deadline_ms:" + tail
}

func TestRandomFaultSchedulesWithCallsAndPriorities(t *testing.T) {
	trySchedules(t, nil, func(seed uint64, met map[string]bool) {
		if seed%3 == 0 {
			trySchedule(t, seed, randomShop(t, seed), func(s *scenario.Scenario) []string { return flaws(t, s, FleetCosts(), met) })
		}
	})
}
