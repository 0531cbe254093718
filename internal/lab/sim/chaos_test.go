package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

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
// ample room and quota for, and faults that all end.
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

// flaws runs a schedule, and lists the promises that were broken and the ways in
// which the fleet had not recovered by the end.
func flaws(t *testing.T, s *scenario.Scenario) (found []string) {
	defer func() {
		if p := recover(); p != nil {
			found = append(found, fmt.Sprintf("panic: %v\n%s", p, debug.Stack()))
		}
	}()
	w := newWorld(Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()})
	if err := w.play(t.Context()); err != nil {
		return []string{err.Error()}
	}
	r := w.report()
	found = slices.Clone(r.Violations)
	for n := range w.nodes {
		if first := slices.MinFunc(n.site.machines, func(a, b *machine) int { return strings.Compare(a.name, b.name) }); n.agent.Planner() != first.name {
			found = append(found, fmt.Sprintf("planners: %s still follows %s", n.name, n.agent.Planner()))
		}
	}
	for _, f := range w.functions {
		if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.stores(f.published) }) {
			continue // the faults destroyed every copy, which no design survives
		}
		found = append(found, unrecovered(f, r.Functions[f.Name])...)
		// Filling the quota takes every right, so none may be stuck.
		request := &scaleRequest{fn: f, instances: f.Quota, done: func(ready int, failure string) {
			if failure != "" {
				found = append(found, fmt.Sprintf("quota: %s gets only %d of %d instances: %s", f.Name, ready, f.Quota, failure))
			}
		}}
		w.scale(request, time.Minute)
		w.await(t.Context(), time.Minute, func() bool { return request.ended })
	}
	return append(found, w.seen.Violations[len(r.Violations):]...)
}

func unrecovered(f *function, figures *report.Function) (found []string) {
	if figures.LostPct > maxLostAfterwards && figures.Offered-figures.Good > 2 {
		found = append(found, fmt.Sprintf("losses: %s still loses %.1f%%", f.Name, figures.LostPct))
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
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seeds; i = next.Add(1) - 1 {
				trySeed(t, *firstSeed+i)
			}
		})
	}
	workers.Wait()
}

func trySeed(t *testing.T, seed uint64) {
	name, text := fmt.Sprintf("schedule-%d.yaml", seed), []byte(randomSchedule(seed))
	s, err := scenario.Parse(name, text)
	if err != nil {
		t.Errorf("%v\n%s", err, text)
		return
	}
	found := flaws(t, s)
	if len(found) == 0 {
		return
	}
	t.Errorf("seed %d: %s", seed, strings.Join(found, "; "))
	if *keep != "" {
		if err := os.WriteFile(filepath.Join(*keep, name), text, 0o644); err != nil {
			t.Error(err)
		}
	}
}

// Each file in testdata/failed is a schedule that once found a bug, which its
// first line names. They are kept whole, so that the generator may change.
func TestSchedulesThatOnceFailed(t *testing.T) {
	paths, _ := filepath.Glob("testdata/failed/*.yaml")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for _, flaw := range flaws(t, load(t, path)) {
				t.Error(flaw)
			}
		})
	}
}
