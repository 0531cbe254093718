package plan

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// A node that froze just before the quota fell is still believed for a moment.
// The others must not destroy rights on the strength of its keeping some.
func TestLoweredQuotaIsLeftToTheNodesThatAnswer(t *testing.T) {
	const lowered = 4
	for _, victim := range []string{"a1", "b0", "b1"} { // the lead, a planner, a plain member
		w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
			{Key: "sites", Vals: []string{"2", "2"}}, {Key: "holders", Vals: []string{"a0", victim}}, {Key: "quota", Vals: []string{"12"}},
		}})
		w.ramps["a"] = toyRamp{from: 40, to: 40}
		w.node("a0").Hold(w.now, Hold{Function: "f", Order: 1, Instances: 12, Nodes: []string{"a0", victim}, Remaining: time.Minute})
		w.run(5 * time.Second)
		w.node(victim).dead = true
		w.node("a0").functions[0].Quota = lowered
		w.run(10 * time.Second)

		left := 0
		for _, n := range w.nodes {
			left += n.local.Rights * btoi(!n.dead)
		}
		if left != lowered {
			t.Errorf("with %s frozen, the others were left %d rights: %s", victim, left, w.show())
		}
	}
}
