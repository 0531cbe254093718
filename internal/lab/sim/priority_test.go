package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/allot"
)

func TestCheckoutLosesNothingToBrowsingThatHasFilledTheFleet(t *testing.T) {
	for name, change := range map[string]func(*Options){
		"as it is":           func(*Options) {},
		"as equals":          func(o *Options) { o.Scenario.Functions[o.Scenario.FunctionIndex("checkout")].Priority = 0 },
		"with little memory": func(o *Options) { o.Scenario.Fleet.NodeMemoryMB = 1000 },
		"with slow ends":     func(o *Options) { o.Costs.Exit = 200 * time.Millisecond },
	} {
		o := options(t, "two-tenants-16", policy.Default)
		change(&o)
		var events strings.Builder
		o.Events = &events
		r := run(t, o)
		if ended, room := strings.Count(events.String(), allot.GaveWay), 16*o.Scenario.Fleet.InstancesPerNode; ended > room+room/4 {
			t.Errorf("%s, %d instances made way in a fleet with room for %d", name, ended, room)
		}
		if checkout, browse := r.Functions["checkout"], r.Functions["browse"]; checkout.LostPct > 0.1 || browse.LostPct > 65 {
			t.Errorf("%s, the checkout loses %.2f%%, and browsing %.0f%%", name, checkout.LostPct, browse.LostPct)
		}
	}
}

// crowdedSchedule writes a scenario in which two equals each want more than the whole fleet, and a
// higher priority then wants a quarter of it. Even seeds have faults.
func crowdedSchedule(seed uint64) string {
	r := rand.New(rand.NewPCG(seed, 1))
	sites, nodes, each := 1+r.IntN(3), 2+r.IntN(2), pick(r, 4, 6)
	room := sites * nodes * each
	var text strings.Builder
	fmt.Fprintf(&text, `name: crowded-%d
seed: %[1]d
fleet: {sites: {count: %d, nodes: %d}, site_link_mbit: 10000, node_link_mbit: 10000, site_rtt_ms: [10, 40], node_rtt_ms: 0.2,
  link_slots: 16, instances_per_node: %d, node_memory_mb: 4096}
functions:
`, seed, sites, nodes, each)
	function := func(name string, priority int, from, share float64) {
		serviceMS := pick(r, 20, 40)
		fmt.Fprintf(&text, `  - {name: %s, priority: %d, heap_mb: %d, incompressible: 0.3, cold_start_s: 1, service_ms: %d, quota: %d,
     start: {instances: %d, where: publishers},
     traffic: {rps: [[0, 0], [%.2f, 0], [%.2f, %.0f], [%g, %.0[9]f]], key_skew: 1.1, site_skew: %[11]g}}
`, name, priority, pick(r, 50, 300), serviceMS, room, r.IntN(2),
			from, from+pick(r, 0.02, 2), share*float64(room*1000/serviceMS), runFor, pick(r, 0, 0.8, 3))
	}
	function("first", 0, 0.1, 1.1)
	function("second", 0, 3, 1.1)
	function("urgent", 1, 1+5*r.Float64(), 0.25)
	fmt.Fprintf(&text, "deadline_ms: 250\nscore: [%g, %g]\nevents:\n", runFor-scoredFor, runFor)
	for range 4 * (1 - seed%2) {
		if e := randomEvent(r, []string{"first", "urgent"}, room); !strings.Contains(e, "scale") {
			fmt.Fprintf(&text, "  - {at_s: %.2f, %s}\n", r.Float64()*faultsFor, e)
		}
	}
	return text.String()
}

func TestCrowdedFleetsComeToAFairRest(t *testing.T) {
	for i := range *seeds / 10 {
		seed := *firstSeed + i
		trySchedule(t, seed, crowdedSchedule(seed), func(s *scenario.Scenario) []string { return unfairness(t, s) })
	}
}

func readyInFleet(f *function) (ready int) {
	for n := range f.world.nodes {
		ready += n.deployments[f.index].core.Ready()
	}
	return ready
}

// unfairness runs a crowded schedule, in which the first function may have a minimum, and instances may be replicas.
func unfairness(t *testing.T, s *scenario.Scenario) (found []string) {
	random := s.Rand("crowded")
	p, err := policy.Named(pick(random, policy.Default, policy.Default, "cold"))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(Options{Scenario: s, Policy: p, Costs: FleetCosts()})
	first, second := s.Functions[0], s.Functions[1]
	least := pick(random, 0, 1, first.Quota/2)
	w.minimums = map[string]int{first.Name: least}
	flaw := func(format string, args ...any) {
		found = append(found, fmt.Sprintf("%s, min %d: ", p.Name, least)+fmt.Sprintf(format, args...))
	}
	wasMet := false
	w.every(report.Step/4, nil, func() bool {
		met := len(w.functions) > 0 && readyInFleet(w.functions[0]) >= least
		if wasMet && !met && len(s.Events) == 0 {
			flaw("the minimum was broken at %v", w.now-w.zero)
		}
		wasMet = met
		return true
	})
	if err := w.play(t.Context()); err != nil {
		return []string{err.Error()}
	}
	for _, f := range w.functions {
		if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.stores(f.published) }) {
			return w.seen.Violations // no design survives the loss of every copy
		}
	}
	figures, last := w.report().Functions, int(runFor)-1
	if urgent := figures["urgent"]; lostButForAge(urgent) > maxLostAfterwards && urgent.Offered-urgent.Good > 2 {
		flaw("the higher priority still loses %.1f%%", lostButForAge(urgent))
	}
	a, b := figures[first.Name].Seconds[last].Instances, figures[second.Name].Seconds[last].Instances
	if odd := len(w.sites); a < least || a > max(least, b)+odd || b > a+odd || a+b < first.Quota/2 {
		flaw("the equals end with %v and %v of %d, beside %v", a, b, first.Quota, figures["urgent"].Seconds[last].Instances)
	}
	flaps := slices.DeleteFunc(slices.Clone(w.events), func(e loggedEvent) bool {
		since := e.at - w.zero
		return e.Reason != allot.GaveWay || since < (runFor-scoredFor)*time.Second || since > runFor*time.Second
	})
	if len(flaps) > 2*len(w.sites) {
		flaw("%d instances made way in the last seconds of a steady load", len(flaps))
	}
	return append(found, w.seen.Violations...)
}
