package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/testkit/testenv"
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

// A versionWatch finds a node that serves a revision for too long after hearing of a later one, or goes back to an older one.
type versionWatch struct {
	nodes map[*deployment]*versionsOfNode
	flaw  string
}

type versionsOfNode struct {
	replacedAt []time.Duration // by version
	started    map[*instance]bool
	highest    int
}

func (v *versionWatch) look(w *world) {
	if v.nodes == nil {
		v.nodes = map[*deployment]*versionsOfNode{}
	}
	for n := range w.nodes {
		d := n.deployments[0]
		if v.nodes[d] == nil {
			v.nodes[d] = &versionsOfNode{started: map[*instance]bool{}}
		}
		seen := v.nodes[d]
		for len(seen.replacedAt) < d.newest.version {
			seen.replacedAt = append(seen.replacedAt, w.now)
		}
		for _, in := range d.instances { // in the order of their starts
			version := in.snapshot.version
			if !seen.started[in] && version < seen.highest {
				v.flaw = fmt.Sprintf("versions: %s started %s after version %d", n.name, in.snapshot.id, seen.highest)
			}
			seen.started[in], seen.highest = true, max(seen.highest, version)
			if in.Ready && in.snapshot != d.newest && w.now > seen.replacedAt[version]+takeover.Limit+time.Second {
				took := w.now - seen.replacedAt[version]
				v.flaw = fmt.Sprintf("versions: %s served %s for %v after hearing of the next", n.name, in.snapshot.id, took)
			}
		}
	}
}

// interims lists the nodes that run a revision whose copy they finished after it was replaced.
func interims(w *world) (nodes []*node) {
	for n := range w.nodes {
		if s, ok := n.deployments[0].rules.Interim(); ok && n.deployments[0].core.Runs(s) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// In the end every node serves the current release, which flawsOf checks. On the way none
// serves a replaced one for longer than the limit. In a third of the runs a planner alone
// loses the ledger throughout the releases.
func TestRandomReleaseSchedules(t *testing.T) {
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
		"an interim revision":          func(w *world) bool { return len(interims(w)) > 0 },
		"a revision that made way":     retiredFor("no memory for its image"),
		"a revision that went overdue": retiredFor("its revision was replaced"),
	}
	try := func(seed uint64, met map[string]bool) {
		var versions versionWatch
		var cutOff *machine
		watch := func(w *world) bool {
			if seed%3 == 0 && cutOff == nil {
				cutOff = w.sites[int(seed/3)%len(w.sites)].machines[0]
				w.loseLedger(cutOff, w.Scenario.Duration()-2*scoredFor*time.Second)
			}
			versions.look(w)
			return false
		}
		watched := map[string]func(*world) bool{"": watch}
		maps.Copy(watched, wanted)
		trySchedule(t, seed, releaseSchedule(seed), func(s *scenario.Scenario) []string {
			found := flawsOf(t, Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()}, watched, met)
			if versions.flaw != "" {
				found = append(found, versions.flaw)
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

// outpaced is a fleet that gets a release every gap seconds until lastRelease. A copy takes 3,600/mbit seconds.
func outpaced(t *testing.T, mbit, gap, lastRelease, end int) *world {
	text := fmt.Sprintf(`name: outpaced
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
    traffic: {rps: [[0, 300], [%[1]d, 300]], key_skew: 1.1, site_skew: 0, retry: {after_ms: 100, max: 2}}
deadline_ms: 1000
score: [50, %[1]d]
events:
  - {at_s: 1, do: slow_link, target: all, mbit: %d}
`, end, mbit)
	for at := 2; at <= lastRelease; at += gap {
		text += fmt.Sprintf("  - {at_s: %d, do: publish, function: first}\n", at)
	}
	s, err := scenario.Parse("outpaced.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return newWorld(Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts()})
}

func lostPercent(t *testing.T, w *world) float64 {
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	return lostButForAge(w.report().Functions["first"])
}

// In each case a copy takes at most half of takeover.Limit, so two fit in it whenever the releases come.
func TestFleetFinishesTheCopiesThatReleasesOvertake(t *testing.T) {
	for _, c := range []struct{ mbit, gap int }{{200, 10}, {300, 10}, {200, 30}, {300, 3}, {1000, 3}} {
		t.Run(fmt.Sprintf("%d Mbit every %d s", c.mbit, c.gap), func(t *testing.T) {
			t.Parallel()
			w := outpaced(t, c.mbit, c.gap, 94, 100)
			w.releasesAtOnce = true
			var versions versionWatch
			var lookAt time.Duration
			w.overhear = func(*node, agent.Envelope) {
				if w.now >= lookAt {
					lookAt = w.now + 100*time.Millisecond
					versions.look(w)
				}
			}
			if lost := lostPercent(t, w); lost > 0.1 || versions.flaw != "" {
				t.Errorf("%.2f%% of the buyers are lost; %s", lost, versions.flaw)
			}
		})
	}
}

func TestNoNodeStartsTheCopyInHandAfterARollback(t *testing.T) {
	w := outpaced(t, 300, 10, 12, 80)
	w.releasesAtOnce = true
	var first *snapshot
	inHand := map[*deployment]*snapshot{}
	w.overhear = func(n *node, _ agent.Envelope) {
		d, f := n.deployments[0], w.functions[0]
		first = cmp.Or(first, f.published)
		if id, ok := d.rules.InHand(); ok {
			s := w.snapshotOf[id]
			inHand[d] = s
			if f.redirections == 0 {
				f.redirections++
				f.setRecord(first, w.named[first.storedOn[0]], w.named[first.storedOn[1]])
			}
		}
		if s := inHand[d]; s != nil && slices.Contains(d.core.Serves(), s.id) {
			t.Fatalf("%s started %s after the rollback", n.name, s.id)
		}
	}
	if lost := lostPercent(t, w); len(inHand) == 0 || lost > 0.1 {
		t.Errorf("%d nodes had a copy in hand, and %.2f%% of the buyers are lost", len(inHand), lost)
	}
}

// A copy takes 30 s, so a node keeps selling only if each release waits for the one before.
func TestFleetKeepsSellingThoughReleasesOutpaceItsCopies(t *testing.T) {
	t.Parallel()
	if lost := lostPercent(t, outpaced(t, 120, 10, 114, 120)); lost > 0.1 {
		t.Errorf("%.2f%% of the buyers are lost", lost)
	}
}

// A copy takes 36 s, which leaves too little of takeover.Limit.
func TestFleetKeepsSellingThoughReleasesOutpaceCopiesThatNearTheLimit(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J161")
	if lost := lostPercent(t, outpaced(t, 100, 10, 114, 120)); lost > 0.1 {
		bug.Errorf("%.1f%% of the buyers are lost", lost)
	}
}

// A copy takes a minute, and the old revision must stop after takeover.Limit.
func TestFleetKeepsSellingThoughACopyOutlastsTheLimit(t *testing.T) {
	bug := testenv.KnownBug(t, "J161")
	if lost := lostPercent(t, outpaced(t, 60, 10, 2, 80)); lost > maxLostAfterwards {
		bug.Errorf("%.0f%% of the buyers are lost", lost)
	}
}
