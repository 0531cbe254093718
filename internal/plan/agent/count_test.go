package agent

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

// Nodes cut streams short, and planners take an equal's last instance, on the word that a function has no ready one.
func TestNodesAreToldThatNoneIsReadyOnlyIfThatIsSo(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{800 * time.Millisecond, 2500 * time.Millisecond, 6 * time.Second} {
		for _, runner := range []string{"a2", "b2"} { // in the lead's site, and in another
			w := toyFleetOf(t, "3 3", runner, 4)
			n := w.node(runner)
			n.Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: 2, Nodes: []string{runner}, Remaining: time.Hour})
			w.run(3 * time.Second)
			planner := w.node(n.Planner())
			if n.local.Ready != 2 || planner == n {
				t.Fatalf("before any fault:\n%s", w.show())
			}
			for began := w.now; w.now < began+pause+3*time.Second; w.run(time.Millisecond) {
				planner.dead = w.now < began+pause
				if n.outlook.NoneReady {
					t.Errorf("%s was told so %v after its planner began a pause of %v", runner, w.now-began, pause)
					break
				}
			}
			for _, other := range w.nodes {
				other.room, other.dead = 0, other == n
			}
			if w.run(5 * time.Second); !planner.outlook.NoneReady {
				t.Errorf("nobody is told that the last instances died with %s", runner)
			}
		}
	}
}
