package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// withTroubles adds to a random schedule a payment provider that turns slow, instances that fail every request, and starved machines.
func withTroubles(seed uint64) string {
	r := rand.New(rand.NewPCG(seed, 2))
	var text strings.Builder
	text.WriteString(strings.Replace(randomSchedule(seed), "    lookups:", "    payment_ms: 2\n    lookups:", 1))
	for range 1 + r.IntN(4) {
		what := pick(r,
			fmt.Sprintf("slow_host, function: first, ms: %d", pick(r, 50, 250, 2000)),
			fmt.Sprintf("fail_instances, function: first, count: %d", pick(r, 1, 3, 100)),
			fmt.Sprintf("starve, target: %s, cores: %g", pick(r, "any-node", "planner", "busiest-site"), pick(r, 0.05, 0.25)))
		fmt.Fprintf(&text, "  - {at_s: %.2f, for_s: %.2f, do: %s}\n", r.Float64()*faultsFor, longestFault*(0.05+0.95*r.Float64()), what)
	}
	return text.String()
}

func anyInstance(holds func(*instance) bool) func(*world) bool {
	return anyMachine(func(m *machine) bool {
		return m.node != nil && slices.ContainsFunc(m.node.deployments[0].instances, holds)
	})
}

var troubleSituations = map[string]func(*world) bool{
	"a failing instance": anyInstance(func(in *instance) bool { return in.pool.now < in.failsUntil }),
	"a request that its host holds beyond the deadline": anyInstance(func(in *instance) bool {
		return !in.frozen && slices.ContainsFunc(in.lanes, func(l *lane) bool {
			return l.job != nil && l.finishing && in.pool.now > l.began+in.pool.Scenario.Deadline
		})
	}),
	"a starved machine": anyMachine(func(m *machine) bool { return len(m.starvedTo) > 0 }),
}

func TestRandomFaultSchedulesWithSlowHostsAndFailingInstances(t *testing.T) {
	trySchedules(t, troubleSituations, func(seed uint64, met map[string]bool) {
		trySchedule(t, seed, withTroubles(seed), func(s *scenario.Scenario) []string {
			return flawsOf(t, Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()}, troubleSituations, met)
		})
	})
}
