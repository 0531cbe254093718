package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	rules "github.com/forktree/forktree/internal/plan/node"
)

// withFencingAndDrains adds to a random schedule a fencing command with little
// patience, drains, and failures while all of the quota is asked for.
func withFencingAndDrains(seed uint64) string {
	r := rand.New(rand.NewPCG(seed, 1))
	var text strings.Builder
	text.WriteString(strings.Replace(randomSchedule(seed), "fleet:\n", fmt.Sprintf("fleet:\n  fence_after_s: %g\n", pick(r, 0.2, 1, 3)), 1))
	add := func(at float64, format string, args ...any) {
		fmt.Fprintf(&text, "  - {at_s: %.2f, %s}\n", at, fmt.Sprintf(format, args...))
	}
	lasts := func() float64 { return longestFault * (0.05 + 0.95*r.Float64()) }
	for range r.IntN(3) {
		add(r.Float64()*faultsFor, "do: stop, target: %s, for_s: %.2f", pick(r, "any-node", "planner", "leader", "publisher", "most-rights", "any-site"), lasts())
	}
	for range r.IntN(3) {
		add(r.Float64()*faultsFor, "do: %s, target: %s, for_s: %.2f", pick(r, "kill", "pause", "partition"), pick(r, "most-rights", "voter"), lasts())
	}
	if r.IntN(4) > 0 {
		add(r.Float64()*faultsFor/2, "do: scale, function: first, instances: 1000")
	}
	return text.String()
}

var fencingSituations = map[string]func(*world) bool{
	"a fenced node":                  anyMachine(func(m *machine) bool { return m.fenced }),
	"a drained node":                 anyMachine(func(m *machine) bool { return m.node != nil && m.node.phase >= rules.Empty }),
	"a node that only forwards":      anyMachine(func(m *machine) bool { return m.node != nil && m.node.unconfirmed }),
	"a node that is back after that": anyMachine(func(m *machine) bool { return m.incarnation > int64(m.lives) && m.running() }),
}

func anyMachine(holds func(*machine) bool) func(*world) bool {
	return func(w *world) bool { return slices.ContainsFunc(w.machines, holds) }
}

func TestRandomFaultSchedulesWithFencingAndDrains(t *testing.T) {
	trySchedules(t, fencingSituations, func(seed uint64, met map[string]bool) {
		var wrongs []string
		watched := maps.Clone(fencingSituations)
		watched["an overseer"] = func(w *world) bool {
			w.overseeFence = func(victim *machine) { wrongs = append(wrongs, wronglyFenced(w, victim)...) }
			return true
		}
		trySchedule(t, seed, withFencingAndDrains(seed), func(s *scenario.Scenario) []string {
			return append(flawsOf(t, Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()}, watched, met), wrongs...)
		})
	})
}

// wronglyFenced judges by the truth, at the moment when the command is started.
func wronglyFenced(w *world, victim *machine) (found []string) {
	if victim.running() {
		found = append(found, "fencing: "+victim.name+" still answers buyers")
	}
	others := slices.DeleteFunc(slices.Clone(w.ledger.voters), func(m *machine) bool { return m == victim || !m.running() })
	if slices.Contains(w.ledger.voters, victim) && (len(others) < 2 || !w.joined(others[0], others[1])) {
		found = append(found, "fencing: etcd needs "+victim.name)
	}
	return found
}

func TestFencingEndsTheLossesOfALostThird(t *testing.T) {
	lost := func(fencing bool) (pct float64, commands int) {
		s := load(t, scenarios+"lost-third-9.yaml")
		if !fencing {
			s.Fleet.FenceAfter = 0
		}
		r, err := Run(t.Context(), Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()})
		if err != nil || r.Err() != nil {
			t.Fatal(err, r.Err())
		}
		return r.Functions["checkout"].LostPct, len(slices.DeleteFunc(r.Events, func(e report.Event) bool { return e.Do != report.Fence }))
	}
	if pct, commands := lost(false); pct < 5 || commands > 0 {
		t.Errorf("without fencing %.2f%% were lost, and %d nodes powered off", pct, commands)
	}
	if pct, commands := lost(true); pct >= 0.5 {
		t.Errorf("with fencing %.2f%% were lost, and %d nodes powered off", pct, commands)
	}
}

// Without etcd nobody hears that a planner drains, so it plans until it exits.
func TestStoppingPlannerEndsItsScaleOuts(t *testing.T) {
	s := load(t, scenarios+"no-quorum-9.yaml")
	for i := range s.Events[1:] {
		s.Events[1+i].Target = scenario.Planner
	}
	w, sightings := newWorld(Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()}), 0
	w.every(report.Step, nil, func() bool {
		for n := range w.nodes {
			if n.phase < rules.Unlisted || n.agent.Planner() != n.name {
				continue
			}
			if sightings++; slices.ContainsFunc(w.automatics, func(a *automatic) bool { return a.node == n }) {
				t.Errorf("at %v %s is about to exit with a scale-out open", w.now-w.zero, n.name)
			}
		}
		return true
	})
	if err := w.play(t.Context()); err != nil || sightings == 0 {
		t.Fatalf("no planner drained: %v", err)
	}
}
