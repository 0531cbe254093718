package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/testenv"
)

// releaseSchedule writes a scenario with releases among its faults. In one of three they
// go on for longer than takeover.Limit, and come faster than a slow node can copy them.
// Half have memory for one image and its instances, but not for two.
func releaseSchedule(seed uint64) string {
	r := rand.New(rand.NewPCG(seed, 1))
	sites := pick(r, []int{2}, []int{5}, []int{3, 1}, []int{2, 2}, []int{4, 2, 1})
	nodes, outpaced, end := 0, r.IntN(3) == 0, 30.0
	for _, size := range sites {
		nodes += size
	}
	var events strings.Builder
	for range r.IntN(4) {
		fmt.Fprintf(&events, "  - {at_s: %.2f, %s}\n", r.Float64()*faultsFor, randomEvent(r, []string{"first"}, nodes*4))
	}
	for range 1 + r.IntN(2) {
		fmt.Fprintf(&events, "  - {at_s: %.2f, do: publish, function: first}\n", r.Float64()*faultsFor)
	}
	if outpaced {
		fmt.Fprintf(&events, "  - {at_s: 1, do: slow_link, target: any-node, for_s: 58, mbit: %d}\n", pick(r, 20, 100))
		for at := 2.0; at < 56; at += 3 + 3*r.Float64() {
			fmt.Fprintf(&events, "  - {at_s: %.2f, do: publish, function: first}\n", at)
		}
		end = 80
	}
	return fmt.Sprintf(`name: releases-%d
seed: %[1]d
fleet:
  sites: %s
  site_link_mbit: 10000
  node_link_mbit: 10000
  site_rtt_ms: [10, 20]
  node_rtt_ms: 0.2
  link_slots: 16
  instances_per_node: 4
  node_memory_mb: %d
functions:
  - name: first
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 100
    service_p99_ms: 100
    lookups: 20
    quota: %d
    start: {instances: %d, where: spread}
    traffic:
      rps: [[0, %d], [%g, %[6]d]]
      key_skew: 1.1
      site_skew: 0
      retry: {after_ms: 100, max: 2}
deadline_ms: 1000
score: [%[8]g, %[7]g]
events:
%[9]s`, seed, strings.ReplaceAll(fmt.Sprint(sites), " ", ", "), pick(r, 1100, 4096), nodes*4, nodes, nodes*10, end, end-scoredFor, &events)
}

// In the end every node serves the current release, which flawsOf checks. On the way none
// serves a replaced one for longer than the limit. In a third of the runs a planner alone
// loses the ledger throughout the releases.
func TestRandomReleaseSchedules(t *testing.T) {
	type spell struct {
		d *deployment
		s *snapshot
	}
	retiredFor := func(reason string) func(*world) bool {
		return func(w *world) bool {
			recent := w.events[max(0, len(w.events)-100):]
			return slices.ContainsFunc(recent, func(e loggedEvent) bool { return strings.Contains(e.Reason, reason) })
		}
	}
	wanted := map[string]func(*world) bool{
		"a planner without the ledger": func(w *world) bool {
			return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.lacksLedger && m.running() && m.node.agent.Planner() == m.name })
		},
		"a revision that made way":     retiredFor("no memory for its image"),
		"a revision that went overdue": retiredFor("replaced too long ago"),
	}
	try := func(seed uint64, met map[string]bool) {
		since, overdue := map[spell]time.Duration{}, ""
		var cutOff *machine
		watch := func(w *world) bool {
			if seed%3 == 0 && cutOff == nil {
				cutOff = w.sites[int(seed/3)%len(w.sites)].machines[0]
				w.loseLedger(cutOff, w.Scenario.Duration()-2*scoredFor*time.Second)
			}
			for n := range w.nodes {
				d := n.deployments[0]
				for _, in := range d.instances {
					if !in.inService() || in.snapshot == d.newest {
						continue
					}
					if first, known := since[spell{d, in.snapshot}]; !known {
						since[spell{d, in.snapshot}] = w.now
					} else if w.now > first+takeover.Limit+time.Second {
						overdue = fmt.Sprintf("versions: %s served %s for %v after hearing of the next", n.name, in.snapshot.id, w.now-first)
					}
				}
			}
			return false
		}
		watched := map[string]func(*world) bool{"": watch}
		maps.Copy(watched, wanted)
		trySchedule(t, seed, releaseSchedule(seed), func(s *scenario.Scenario) []string {
			found := flawsOf(t, Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()}, watched, met)
			if overdue != "" {
				found = append(found, overdue)
			}
			return found
		})
	}
	trySchedules(t, wanted, try)
	try(4208772, map[string]bool{}) // two publishes wait for the ledger while ten later ones end
}

// A planner, or the lead, hears of a release neither from the ledger nor from a peer. Its
// small messages still pass. All other nodes must come to run that release.
func TestFleetTakesAReleaseThatItsPlannerCannotHearOf(t *testing.T) {
	for _, sites := range []string{"[4]", "[3, 3]", "[3, 2, 2]"} {
		for stale := range 4 {
			w := sale{sites: sites, quota: 32, start: "instances: 16, where: spread", calm: 300, peak: 300}.world(t)
			if err := w.play(t.Context()); err != nil {
				t.Fatal(err)
			}
			f, deaf := w.functions[0], w.machines[stale]
			w.scale(&scaleRequest{fn: f, instances: 16}, forGood)
			w.advance(w.now + 5*time.Second)
			deaf.lacksLedger = true
			next := f.newSnapshot()
			homes := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == deaf })[:2]
			for _, m := range homes {
				m.stored = append(m.stored, next)
			}
			f.setRecord(next, homes...)
			w.advance(w.now + takeover.Limit/2)
			for n := range w.nodes {
				old := func(in *instance) bool { return in.snapshot != next }
				if n.machine != deaf && slices.ContainsFunc(n.deployments[0].instances, old) {
					t.Errorf("in %s with %s behind, %s still runs the old release", sites, deaf.name, n.name)
				}
			}
		}
	}
}

// A copy takes longer than the gap between two releases.
func TestFleetKeepsSellingThoughReleasesOutpaceItsCopies(t *testing.T) {
	bug := testenv.KnownBug(t, "J161")
	text := `name: outpaced
fleet: {sites: [4, 4, 4], site_link_mbit: 10000, node_link_mbit: 10000, site_rtt_ms: [10, 20], node_rtt_ms: 0.2, link_slots: 16, instances_per_node: 4, node_memory_mb: 4096}
functions:
  - name: first
    heap_mb: 600
    incompressible: 0.3
    cold_start_s: 4
    service_ms: 100
    service_p99_ms: 100
    lookups: 20
    quota: 48
    start: {instances: 36, where: spread}
    traffic: {rps: [[0, 300], [80, 300]], key_skew: 1.1, site_skew: 0, retry: {after_ms: 100, max: 2}}
deadline_ms: 1000
score: [50, 80]
events:
  - {at_s: 1, do: slow_link, target: all, mbit: 100}
`
	for at := 2; at < 75; at += 10 {
		text += fmt.Sprintf("  - {at_s: %d, do: publish, function: first}\n", at)
	}
	s, err := scenario.Parse("outpaced.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()})
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	if lost := w.report().Functions["first"].LostPct; lost > maxLostAfterwards {
		bug.Errorf("%.0f%% of the buyers are lost", lost)
	}
}
