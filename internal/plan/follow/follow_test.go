package follow

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestFollower(t *testing.T) {
	f, now := New(100*ms), time.Duration(0)
	f.SetCandidates([]string{"first", "second", "self"})
	pass := func(d time.Duration, want string) (probed string) {
		t.Helper()
		for end := now + d; now < end; now += 10 * ms {
			probed = max(probed, f.Advance(now, 10*ms))
		}
		if f.Leader() != want {
			t.Fatalf("at %v the leader is %s, want %s", now, f.Leader(), want)
		}
		return probed
	}
	f.Heard(now, "first", 20*ms)
	pass(100*ms, "first")
	now += time.Minute // the follower itself was frozen
	pass(50*ms, "first")
	pass(100*ms, "second")
	if f.Heard(now, "self", 20*ms) {
		t.Fatal("a lower candidate displaced the leader")
	}
	if probed := pass(2*time.Second, "self"); probed == "" {
		t.Fatal("the candidates passed over were never tried again")
	}
	f.Heard(now, "first", 20*ms)
	pass(50*ms, "first")
}
