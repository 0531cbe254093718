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

func TestSuccessorsThatAreSlowToFailHoldADrainUntilOneIsReady(t *testing.T) {
	var s Succession
	starting := Outlook{FleetWanted: 1, FleetHeld: 4, Starting: 1}
	if s.Fails(0, 1, starting) {
		t.Error("a first start counts as a failure")
	}
	s.Follow(time.Second, Outlook{Refusal: "it exited"})
	for now := time.Second; now < time.Minute; now += time.Second {
		if !s.Fails(now, 1, starting) {
			t.Fatalf("the failure is forgotten after %v, during the next try", now)
		}
	}
	if s.Fails(time.Minute, 1, Outlook{FleetWanted: 1, FleetHeld: 4, Lasting: 1}) {
		t.Error("a ready successor does not count")
	}
}
