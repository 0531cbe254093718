package sim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// With -keep a failed schedule can be run again by itself. It is off so that the suite leaves no files; use it to look
// into a failure. It has no measurement or journal page.
var (
	seeds     = flag.Uint64("seeds", 300, "how many random fault schedules to run")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
	keep      = flag.String("keep", "", "a folder for the scenarios of those that fail")
)

const (
	// Faults begin in the first faultsFor and last up to longestFault. The fleet
	// then has time to recover, and is scored over the last scoredFor.
	faultsFor, longestFault = 8.0, 6.0
	runFor, scoredFor       = 28.0, 3.0
	// maxLostAfterwards, in percent, is what chance alone can cost so small a fleet.
	maxLostAfterwards = 1
)

// randomSchedule writes a scenario: a small fleet, with a load that it has
// ample room and quota for, and faults that end, but perhaps for one death.
func randomSchedule(seed uint64) string {
	r := rand.New(rand.NewPCG(seed, 0))
	var sites []string
	nodes := 0
	for range 1 + r.IntN(4) {
		size := 1 + r.IntN(5)
		if nodes == 0 {
			size = max(size, 2)
		}
		sites, nodes = append(sites, fmt.Sprint(size)), nodes+size
	}
	room := pick(r, 4, 8)
	var text strings.Builder
	fmt.Fprintf(&text, `name: schedule-%d
seed: %[1]d
fleet:
  sites: [%s]
  site_link_mbit: %d
  node_link_mbit: 10000
  site_rtt_ms: [10, %d]
  node_rtt_ms: 0.2
  link_slots: %d
  instances_per_node: %d
  node_memory_mb: 4096
functions:
`, seed, strings.Join(sites, ", "), pick(r, 2000, 10000), pick(r, 20, 60), pick(r, 1, 2, 16), room)
	names := []string{"first", "second"}[:pick(r, 1, 1, 2)]
	for _, name := range names {
		text.WriteString(randomFunction(r, name, nodes*room/len(names)))
	}
	fmt.Fprintf(&text, "deadline_ms: 250\nscore: [%g, %g]\nevents:\n", runFor-scoredFor, runFor)
	for range 1 + r.IntN(8) {
		fmt.Fprintf(&text, "  - {at_s: %.2f, %s}\n", r.Float64()*faultsFor, randomEvent(r, names, nodes*room))
	}
	if nodes >= 6 && r.IntN(3) == 0 {
		fmt.Fprintf(&text, "  - {at_s: %.2f, do: kill, target: %s}\n", r.Float64()*faultsFor, pick(r, "planner", "leader", "busiest-parent", "any-node"))
	}
	return text.String()
}

func randomFunction(r *rand.Rand, name string, room int) string {
	quota, serviceMS := max(4, room/2+r.IntN(room/2+1)), pick(r, 10, 20, 40)
	peak := (0.1 + 0.3*r.Float64()) * float64(quota) * 1000 / float64(serviceMS)
	rampAt := 0.5 + 4*r.Float64()
	return fmt.Sprintf(`  - name: %s
    heap_mb: %d
    incompressible: %g
    cold_start_s: 4
    service_ms: %d
    service_p99_ms: %d
    lookups: 20
    quota: %d
    start: {instances: %d, where: %s}
    traffic:
      rps: [[0, %.0f], [%.2f, %.0f], [%.2f, %.0f], [%g, %.0f]]
      key_skew: 1.1
      site_skew: %g
      retry: {after_ms: 100, max: %d}
`, name, pick(r, 50, 300, 600), pick(r, 0.3, 0.9), serviceMS, serviceMS*pick(r, 1, 2), quota, r.IntN(3), pick(r, "spread", "publishers"),
		peak/20, rampAt, peak/20, rampAt+pick(r, 0.02, 1, 3), peak, runFor, peak, pick(r, 0, 0.8, 2), 1+r.IntN(2))
}

func randomEvent(r *rand.Rand, functions []string, room int) string {
	lasts := fmt.Sprintf("for_s: %.2f", pick(r, 0.3, 2, longestFault)*(0.1+0.9*r.Float64()))
	target := "target: " + pick(r, "busiest-parent", "publisher", "any-node", "any-site", "busiest-site", "leader", "planner", "planner")
	if r.IntN(4) == 0 {
		target = "target: " + pick(r, "any-node", "publisher", "busiest-parent") + ", count: 2"
	}
	switch r.IntN(12) {
	case 0, 1:
		return fmt.Sprintf("do: kill, %s, %s", target, lasts)
	case 2:
		return fmt.Sprintf("do: kill, %s, %s, disk: %s", target, lasts, pick(r, "empty", "old", "corrupt"))
	case 3, 4:
		return fmt.Sprintf("do: pause, %s, %s", target, lasts)
	case 5, 6, 7:
		return fmt.Sprintf("do: partition, %s, %s, one_way: %t", target, lasts, r.IntN(2) == 0)
	case 8:
		return fmt.Sprintf("do: slow_link, %s, %s, mbit: %d", target, lasts, pick(r, 5, 100, 1000))
	case 9:
		return fmt.Sprintf("do: %s, %s, %s", pick(r, "stale_heat", "fill_slots"), pick(r, target, "target: all"), lasts)
	case 10:
		return pick(r, "do: kill, target: any-instance, count: 3", "do: pause, target: any-instance, "+lasts)
	}
	function := "function: " + pick(r, functions...)
	return pick(r, "do: publish, "+function, fmt.Sprintf("do: scale, %s, instances: %d", function, 1+r.IntN(room)))
}

func pick[T any](r *rand.Rand, options ...T) T { return options[r.IntN(len(options))] }

// situations are those that the schedules exist to bring about.
var situations = map[string]func(*world) bool{
	"two planners in a site": func(w *world) bool {
		planners := map[*site]bool{}
		for n := range w.nodes {
			if n.agent.Planner() == n.name && planners[n.site] {
				return true
			}
			planners[n.site] = planners[n.site] || n.agent.Planner() == n.name
		}
		return false
	},
	"two leads": func(w *world) bool {
		leads := 0
		for n := range w.nodes {
			if n.agent.Leads() {
				leads++
			}
		}
		return leads > 1
	},
	"no quorum": func(w *world) bool { return !slices.ContainsFunc(w.ledger.voters, w.hasQuorum) },
	"a gift caught by an outage": func(w *world) bool {
		for n := range w.nodes {
			if d := n.deployments[0]; d.core.Purse.Usable() < d.core.Purse.Held() && !w.reachesLedger(n.machine) {
				return true
			}
		}
		return false
	},
	"an orphan":    func(w *world) bool { return justLogged(w, event.Orphaned) },
	"a lost image": func(w *world) bool { return justLogged(w, event.ImageLost) },
}

func justLogged(w *world, kind event.Kind) bool {
	for i := len(w.events) - 1; i >= 0 && w.events[i].at >= w.now-report.Step; i-- {
		if w.events[i].Kind == kind {
			return true
		}
	}
	return false
}

// flaws runs a schedule, and lists the promises that were broken and the ways in
// which the fleet had not recovered by the end. It adds the situations that
// arose to met.
func flaws(t *testing.T, s *scenario.Scenario, costs Costs, met map[string]bool) (found []string) {
	return flawsOf(t, Options{Scenario: s, Policy: policy.All()[0], Costs: costs}, situations, met)
}

func flawsOf(t *testing.T, o Options, situations map[string]func(*world) bool, met map[string]bool) (found []string) {
	defer func() {
		if p := recover(); p != nil {
			found = append(found, fmt.Sprintf("panic: %v\n%s", p, debug.Stack()))
		}
	}()
	w := newWorld(o)
	w.every(report.Step, nil, func() bool {
		for name, holds := range situations {
			met[name] = met[name] || w.now > w.zero && holds(w)
		}
		return true
	})
	if err := w.play(t.Context()); err != nil {
		return []string{err.Error()}
	}
	r := w.report()
	for n := range w.nodes {
		if first := slices.IndexFunc(n.site.machines, (*machine).running); n.agent.Planner() != n.site.machines[first].name {
			found = append(found, fmt.Sprintf("planners: %s still follows %s", n.name, n.agent.Planner()))
		}
	}
	lost := func(f *function) bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.running() && m.stores(f.published) })
	}
	for _, f := range w.functions {
		// No design survives the loss of every copy of a function, or of one that it calls.
		if !lost(f) && !slices.ContainsFunc(o.Scenario.CallTree(f.index), func(c scenario.Call) bool { return lost(w.functions[c.Function]) }) {
			found = slices.Concat(found, unrecovered(f, r.Functions[f.Name]), stuckRights(t, f))
		}
	}
	return append(found, w.seen.Violations...)
}

// stuckRights asks for as many instances as the living nodes have rights and room for.
func stuckRights(t *testing.T, f *function) (found []string) {
	w := f.world
	rights, room := 0, 0
	for n := range w.nodes {
		room += n.room.Free + len(n.deployments[f.index].instances)
		for _, parcel := range f.parcels[n.index] {
			rights += parcel.Count
		}
	}
	request := &scaleRequest{fn: f, instances: min(rights, room)}
	request.done = func(ready int, failure string) {
		if failure != "" {
			found = append(found, fmt.Sprintf("rights: %s gets only %d of %d instances: %s", f.Name, ready, request.instances, failure))
		}
	}
	w.scale(request, time.Minute)
	w.await(t.Context(), time.Minute, func() bool { return request.ended })
	w.advance(w.now + 2*time.Second) // so that the room is settled for the next function
	return found
}

func unrecovered(f *function, figures *report.Function) (found []string) {
	if lostButForAge(figures) > maxLostAfterwards && figures.Offered-figures.Good > 2 {
		found = append(found, fmt.Sprintf("losses: %s still loses %.1f%%", f.Name, lostButForAge(figures)))
	}
	for n := range f.world.nodes {
		d := n.deployments[f.index]
		if slices.ContainsFunc(d.instances, func(in *instance) bool { return in.snapshot != f.published }) {
			found = append(found, fmt.Sprintf("versions: %s still runs an old snapshot of %s", n.name, f.Name))
		}
		if img := n.image(f.published); img != nil && !img.whole && n.now > img.began+10*time.Second {
			found = append(found, fmt.Sprintf("images: %s is still fetching %s", n.name, f.Name))
		}
	}
	return found
}

func TestRandomFaultSchedules(t *testing.T) {
	trySchedules(t, situations, func(seed uint64, met map[string]bool) { trySeed(t, seed, FleetCosts(), met) })
}

// trySchedules tries each seed, and fails if some situation arose in none.
func trySchedules(t *testing.T, situations map[string]func(*world) bool, try func(seed uint64, met map[string]bool)) {
	met := make([]map[string]bool, *seeds)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range met {
		met[i] = map[string]bool{}
		workers.Go(func() error {
			try(*firstSeed+uint64(i), met[i])
			return nil
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(situations)) {
		count := len(slices.DeleteFunc(slices.Clone(met), func(in map[string]bool) bool { return !in[name] }))
		if t.Logf("%d of %d runs had %s", count, len(met), name); count == 0 && len(met) >= 300 {
			t.Errorf("no run had %s, so the schedules no longer test it", name)
		}
	}
}

// On shared cores copies are far slower than predicted, and hold up the requests.
func TestRandomFaultSchedulesOnOneMachine(t *testing.T) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range *seeds / 3 {
		workers.Go(func() error {
			trySeed(t, *firstSeed+i, OneMachineCosts(), map[string]bool{})
			return nil
		})
	}
	workers.Wait()
}

func trySeed(t *testing.T, seed uint64, costs Costs, met map[string]bool) {
	trySchedule(t, seed, randomSchedule(seed), func(s *scenario.Scenario) []string { return flaws(t, s, costs, met) })
}

func trySchedule(t *testing.T, seed uint64, schedule string, flaws func(*scenario.Scenario) []string) {
	name, text := fmt.Sprintf("schedule-%d.yaml", seed), []byte(schedule)
	s, err := scenario.Parse(name, text)
	if err != nil {
		t.Errorf("%v\n%s", err, text)
		return
	}
	found := flaws(s)
	if len(found) == 0 {
		return
	}
	t.Errorf("seed %d: %s", seed, strings.Join(found, "; "))
	if *keep != "" {
		if err := errors.Join(os.MkdirAll(*keep, 0o755), os.WriteFile(filepath.Join(*keep, name), text, 0o644)); err != nil {
			t.Error(err)
		}
	}
}

// Each file in testdata/failed is a schedule that once found a bug, which its
// first line names. They are kept whole, so that the generator may change.
func TestSchedulesThatOnceFailed(t *testing.T) {
	paths, _ := filepath.Glob("testdata/failed/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no schedule was found")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for _, costs := range []Costs{FleetCosts(), OneMachineCosts()} {
				for _, flaw := range flaws(t, load(t, path), costs, map[string]bool{}) {
					t.Errorf("with shared cores %v: %s", costs.SharedCores, flaw)
				}
			}
		})
	}
}

// lostButForAge is the percentage lost, without answers that are late only for their data's age.
// These schedules keep releases from nodes on purpose, and versionWatch holds those to takeover.Limit.
func lostButForAge(f *report.Function) float64 {
	return 100 * float64(f.Offered-f.Good-f.Stale) / float64(max(1, f.Offered))
}
