package wasm_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
)

// sellAmidGarbage has each buyer followed by 2 MB of garbage.
func sellAmidGarbage(t *testing.T, clone runtime.Instance, path string, buyers int) {
	t.Helper()
	for buyer := range buyers {
		get(t, clone, fmt.Sprint(path, "?buyer=", buyer))
		get(t, clone, "/garbage?kb=2048")
	}
}

func TestBatchThatFillsSlowlyOutlastsTheGarbage(t *testing.T) {
	for kind, path := range map[string]string{"full baskets": "/order", "first stage that is never full": "/order", "": "/basket-of-100"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			clone := u.subject(t, kind).clone(t)
			sellAmidGarbage(t, clone, path, 100)
			if cutOff, got := stop(t, clone), u.takeBuyers(); len(got) != 100 || cutOff != "" {
				t.Errorf("of 100 buyers the upstream heard of %d, and %q was cut off", len(got), cutOff)
			}
		})
	}
}

func TestAllThatRequestsKeepOutlastsTheGarbage(t *testing.T) {
	clone := unruly(t).clone(t)
	for round := 1; round <= 3; round++ {
		for _, kind := range []string{"a lock", "atomic", "function", "pointer", "value", "map", "channel", "nothing"} {
			if got := get(t, clone, "/count?with="+url.QueryEscape(kind)); got != fmt.Sprint(round) {
				t.Errorf("%s: sale %d is counted as %s", kind, round, got)
			}
		}
		sellAmidGarbage(t, clone, "/basket", 60)
		get(t, clone, "/paced-garbage?kb=200000")
		get(t, clone, "/garbage?kb=100000")
		if get(t, clone, "/in-basket") != fmt.Sprint(60*round) {
			t.Error("buyers are no longer waiting to be sent")
		}
	}
}

func TestInstanceCollectsTheGarbageOfItsLoops(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "wasteful reload").clone(t)
	u.take()
	rounds := 0
	eventually(t, "it has made three budgets of garbage", func() bool { rounds += len(u.take()); return rounds > 60 })
	if used := privateMB(t, clone.PID()); used > 60 && !raceDetector {
		t.Errorf("it has %.0f MB of its own", used)
	}
}

func TestBufferOutlastsGarbageOfTwoBudgetsAtOnce(t *testing.T) {
	clone := unruly(t).clone(t)
	get(t, clone, "/basket?buyer=ann")
	for range 3 {
		get(t, clone, "/report?kb=100000")
		if get(t, clone, "/in-basket") != "1" {
			t.Fatal("the buyer is no longer waiting to be sent")
		}
		eventually(t, "it has given the memory back", func() bool { return privateMB(t, clone.PID()) < 60 || raceDetector })
	}
}

func TestBufferOutlastsGarbageThatCameWithNoRequestOpen(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "").clone(t)
	get(t, clone, "/basket?buyer=ann")
	get(t, clone, "/report-later?ms=50&url="+u.URL)
	u.await(t)
	eventually(t, "it has given the memory back", func() bool { return privateMB(t, clone.PID()) < 60 || raceDetector })
	if get(t, clone, "/in-basket") != "1" || poll.Closed(clone.Retiring()) {
		t.Error("the instance did not go on")
	}
}

func TestCollectionLeavesTheHolesOfTheOldHeapAlone(t *testing.T) {
	fn, module := newUpstream(t).function(t, "slow ticker")
	fn.Env["START"], fn.MemoryLimitBytes, fn.DirtyBudgetBytes = "holes", 512<<20, 56<<20 // the holes lie in 64 MB
	clone := newSubject(t, fn, module).clone(t)
	for range 300 {
		get(t, clone, "/crumbs")
	}
	if used := privateMB(t, clone.PID()); used > 60 && !raceDetector {
		t.Errorf("it has %.0f MB of its own", used)
	}
}

func TestTimeOutInAnInstanceThatIsSlowToCollectCutsNoWorkOff(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "slow ticker")
	fn.Env["START"], fn.MemoryLimitBytes, fn.DirtyBudgetBytes = "chain", 1024<<20, 400<<20
	s := newSubject(t, fn, module)
	s.fn.Grace = 6 * time.Second
	clone := s.clone(t)
	get(t, clone, "/after?ms=29000&url="+u.URL+"/receipt") // three seconds after the second handler has been given up
	hangTwice(t, clone)
	awaitGone(t, clone)
	if !slices.Contains(u.take(), "/receipt") {
		t.Errorf("no receipt was sent, and %q was cut off", clone.CutOff())
	}
}
