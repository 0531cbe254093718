package plan

import (
	"testing"
	"time"
)

func TestDrainWaitsForASuccessorThatIsOverdue(t *testing.T) {
	var r Relief
	for _, now := range []time.Duration{0, time.Minute} {
		if r.Check(now, 1, Outlook{FleetWanted: 1, Overdue: 1}) {
			t.Errorf("the node is relieved after %v", now)
		}
	}
}
