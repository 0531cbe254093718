package agent

import (
	"testing"
	"time"
)

// The planner c0 has one link left, to a member that is itself cut from the lead.
func TestPlannerFindsTheLeadThroughAMemberThatDoesNotReachIt(t *testing.T) {
	for _, member := range []string{"b1", "b2"} {
		w := toyFleetOf(t, "2 3 2", member, 4)
		w.run(3 * time.Second)
		lead := w.node("c0").Lead()
		parted := func(a, b string) bool { return a == "c0" && b != member || a == member && b == lead }
		w.cut = func(from, to string) bool { return parted(from, to) || parted(to, from) }
		w.run(20 * time.Second)
		for range 50 {
			if w.run(100 * time.Millisecond); w.node("c0").Lead() != lead {
				t.Fatalf("with a link to %s, c0 follows %s and not %s", member, w.node("c0").Lead(), lead)
			}
		}
	}
}
