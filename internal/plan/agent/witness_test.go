package agent

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan"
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
