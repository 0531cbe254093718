package follow

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// pass runs a follower whose probes are answered at once by those that are alive.
func pass(f *Follower, now *time.Duration, d time.Duration, alive ...string) (probes int) {
	for end := *now + d; *now < end; *now += ms {
		if *now < f.Due() {
			continue
		}
		for _, node := range slices.Concat(f.Advance(*now)) {
			if probes++; slices.Contains(alive, node) {
				f.Heard(*now, node, 100*ms)
			}
		}
	}
	return probes
}

func TestFollower(t *testing.T) {
	f, now := New(100*ms), time.Duration(0)
	f.SetCandidates([]string{"first", "second", "self"})
	expect := func(d time.Duration, want string, alive ...string) {
		t.Helper()
		if pass(f, &now, d, alive...); f.Leader() != want {
			t.Fatalf("at %v the leader is %s, want %s", now, f.Leader(), want)
		}
	}
	f.Heard(now, "first", 20*ms)
	expect(100*ms, "first", "second")
	now += time.Minute // the follower itself was frozen
	expect(50*ms, "first", "second")
	expect(100*ms, "second", "second")
	if f.Heard(now, "self", 20*ms) {
		t.Fatal("a lower candidate displaced the leader")
	}
	f.SetCandidates([]string{"first", "second", "third", "self"})
	expect(0, "second")
	expect(2*time.Second, "self")
	expect(retryEvery+ms, "first", "first", "second") // those passed over are tried again
}

func TestSearchCostsWhatTheDeathsDo(t *testing.T) {
	var candidates []string
	for i := range 800 {
		candidates = append(candidates, fmt.Sprint(i))
	}
	for _, dead := range []int{1, 5, 40, 300, 798, 799} {
		f, now := New(300*ms), time.Duration(0)
		f.SetCandidates(candidates)
		f.Heard(now, "0", 0)
		probes := pass(f, &now, 501*ms, candidates[dead:]...)
		if f.Leader() != candidates[dead] || probes > 20*dead {
			t.Errorf("with %d dead it follows %s, after %d probes", dead, f.Leader(), probes)
		}
	}
}

func TestLeaderThatKeepsComingLateIsWaitedForLonger(t *testing.T) {
	f, now := New(150*ms), time.Duration(0)
	f.SetCandidates([]string{"late", "self"})
	givenUp := 0
	for range 100 {
		f.Heard(now, "late", 25*ms)
		pass(f, &now, 500*ms)
		if f.Leader() != "late" {
			givenUp++
		}
	}
	if givenUp > 10 {
		t.Errorf("it was given up after %d of its 100 messages", givenUp)
	}
	for range 2 * time.Minute / (25 * ms) {
		pass(f, &now, 25*ms)
		f.Heard(now, "late", 25*ms)
	}
	pass(f, &now, 200*ms)
	if f.Leader() != "self" {
		t.Error("after a calm spell its death is noticed late")
	}
}

func TestANewCrowdWaitsLongerOnlyWhileThereIsNothingToLead(t *testing.T) {
	for _, heard := range []bool{false, true} {
		f, now := New(150*ms), time.Duration(0)
		f.SetCandidates([]string{"first", "second", "self"})
		f.SetCrowd(400, true)
		if probes := pass(f, &now, 5*time.Second); probes > 0 {
			t.Errorf("with nothing to lead, %d probes were sent", probes)
		}
		if heard {
			f.Heard(now, "first", 500*ms)
		}
		f.SetCrowd(400, false)
		if probes := pass(f, &now, 400*ms, "second"); (probes == 0) != heard {
			t.Errorf("a leader that was heard (%t) drew %d probes", heard, probes)
		}
		if pass(f, &now, 500*ms, "second"); f.Leader() != "second" {
			t.Errorf("the leader is still %s", f.Leader())
		}
	}
}
