package agent

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Each site has one node, so one of the two is the lead's own.
func TestAutomaticScaleOutEndsThoughItsWholeSiteDies(t *testing.T) {
	for _, name := range []string{"a0", "b0"} {
		for _, dies := range []bool{true, false} {
			w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
				{Key: "sites", Vals: []string{"1", "1"}}, {Key: "holders", Vals: []string{name}}, {Key: "quota", Vals: []string{"8"}},
			}})
			w.run(3 * time.Second)
			n := w.node(name)
			w.ramps[n.site] = toyRamp{from: 500, to: 500}
			var open *plan.ScaleOut
			for began := w.now; open == nil; open = n.member.decisions.LastOrders()[0].ScaleOut {
				if w.run(time.Millisecond); w.now > began+5*time.Second {
					t.Fatal("no scale-out began")
				}
			}
			n.dead = dies
			history := w.run(29 * time.Second)
			if reported := strings.Contains(history, "its planner, "+name+", stopped"); reported != dies {
				t.Errorf("with %s dead: %v, the other site did this:\n%s", name, dies, history)
			}
		}
	}
}

// openScaleOut loads a node's site until that node, as its planner, has begun a scale-out.
func openScaleOut(t *testing.T, planner string, sites ...string) (w *toyFleet, id string) {
	w = newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
		{Key: "sites", Vals: sites}, {Key: "holders", Vals: []string{planner[:1] + "0"}}, {Key: "quota", Vals: []string{"32"}},
	}})
	w.run(3 * time.Second)
	n := w.node(planner)
	for _, other := range w.nodes {
		other.transfer = time.Minute // so that it stays open
	}
	w.ramps[n.site] = toyRamp{from: 5000, to: 5000}
	for began := w.now; w.now < began+5*time.Second; w.run(time.Millisecond) {
		if at := slices.IndexFunc(w.events, func(e event.Event) bool { return e.Kind == event.ScaleOutBegan }); at >= 0 {
			return w, w.events[at].ScaleOut
		}
	}
	t.Fatal("no scale-out began")
	return nil, ""
}

func (w *toyFleet) results(id string) (reasons []string) {
	for _, e := range w.events {
		if e.ScaleOut == id && e.Kind != event.ScaleOutBegan {
			reasons = append(reasons, fmt.Sprint(e.Kind, ": ", e.Reason))
		}
	}
	return reasons
}

func TestAutomaticScaleOutHasOneResultThoughItsPlannerDies(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]string{{"3", "3"}, {"2", "1"}, {"2", "2", "2"}, {"2", "2", "2", "2", "2"}} {
		for _, planner := range []string{"a0", "b0"} {
			for _, after := range []time.Duration{0, 5 * time.Millisecond, 100 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second, 19 * time.Second} {
				w, id := openScaleOut(t, planner, sites...)
				w.run(after)
				w.node(planner).dead = true
				w.run(30 * time.Second)
				if results := w.results(id); len(results) != 1 {
					t.Errorf("sites %v, %s dead after %v: %q", sites, planner, after, results)
				}
			}
		}
	}
}

func TestAutomaticScaleOutHasAResultThoughItsWitnessDiesToo(t *testing.T) {
	for _, planner := range []string{"a0", "b0"} {
		for _, sites := range [][]string{{"1", "1", "1"}, {"1", "1", "1", "1", "1"}} {
			for dead := range min(tuning.Witnesses, len(sites)-1) {
				w, id := openScaleOut(t, planner, sites...)
				w.run(time.Millisecond)
				for _, node := range append(w.node(planner).planner.chooseWitnesses()[:dead], planner) {
					w.node(node).dead = true
				}
				if w.run(30 * time.Second); len(w.results(id)) != 1 {
					t.Errorf("sites %v, %s and %d witnesses dead: %q", sites, planner, dead, w.results(id))
				}
			}
		}
	}
}

// A result needs a survivor that knew of the scale-out; docs/promises.md says so.
func TestSurvivorLeadsAndInventsNoResultIfAllWhoKnewOfAScaleOutDie(t *testing.T) {
	w, id := openScaleOut(t, "b0", "1", "1", "1", "1", "1")
	w.run(time.Millisecond)
	for _, node := range append(w.node("b0").planner.chooseWitnesses(), "b0") {
		w.node(node).dead = true
	}
	if w.run(30 * time.Second); len(w.results(id)) > 0 {
		t.Errorf("a node that never knew of it reports %q", w.results(id))
	} else {
		testenv.KnownBug(t, "J160").Errorf("the scale-out has no result after 30 s")
	}
	if !slices.ContainsFunc(w.nodes, func(n *toyNode) bool { return !n.dead && n.Leads() }) {
		t.Error("the node that is left does not lead")
	}
}
