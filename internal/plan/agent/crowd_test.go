package agent

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

func largeToySite(t *testing.T, nodes string) *toyFleet {
	return newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
		{Key: "sites", Vals: []string{nodes}}, {Key: "holders", Vals: []string{"a0"}}, {Key: "quota", Vals: []string{"16"}},
	}})
}

// dialled has the first message between two nodes take a while, as a handshake does on busy cores, and returns those pairs.
func dialled(w *toyFleet, handshake time.Duration) map[[2]string]time.Duration {
	pairs := map[[2]string]time.Duration{}
	w.cut = func(from, to string) bool {
		pair := [2]string{min(from, to), max(from, to)}
		if _, begun := pairs[pair]; !begun {
			pairs[pair] = w.now + handshake
		}
		return w.now < pairs[pair]
	}
	return pairs
}

func TestALargeSiteStartsWithAConnectionForEachNode(t *testing.T) {
	w := largeToySite(t, "120")
	pairs := dialled(w, 400*time.Millisecond)
	w.run(3 * time.Second)
	if len(pairs) > 2*len(w.nodes) {
		t.Errorf("%d nodes made %d connections", len(w.nodes), len(pairs))
	}
	for _, n := range w.nodes {
		if n.Planner() != "a0" {
			t.Fatalf("%s follows %s", n.self, n.Planner())
		}
	}
}

func TestALargeSiteSoonReplacesItsFirstNodes(t *testing.T) {
	w := largeToySite(t, "120")
	w.ramps["a"] = toyRamp{from: 120, to: 120}
	w.run(2 * time.Second)
	order := w.nodes[0].fleet.Nodes("a")
	for _, name := range order[:8] {
		w.node(name).dead = true
	}
	w.run(500 * time.Millisecond)
	for _, name := range order[8:] {
		if got := w.node(name).Planner(); got != order[8] {
			t.Fatalf("%s follows %s, and not %s", name, got, order[8])
		}
	}
}
