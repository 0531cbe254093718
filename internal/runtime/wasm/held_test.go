package wasm_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/testenv"
)

// lifeOfBuyers sends so many buyers to a path, and ends the life.
func lifeOfBuyers(t *testing.T, background, path string, count int) (heardOf []string, cutOff string) {
	u := newUpstream(t)
	clone := u.subject(t, background).clone(t)
	for buyer := range count {
		get(t, clone, fmt.Sprint(path, "?buyer=", buyer))
	}
	cutOff = stop(t, clone)
	return u.takeBuyers(), cutOff
}

func TestQueueUnderALockIsEmptiedBesideCallsThatNeedNoRequest(t *testing.T) {
	for _, kind := range []string{"reload and one from the basket", "heartbeat and one from the basket", "one from the basket, or an empty call",
		"hook's reload and hourly basket", "functions for a reload and an hourly basket"} {
		t.Run(kind, func(t *testing.T) {
			if got, cutOff := lifeOfBuyers(t, kind, "/basket", 15); len(got) != 15 || cutOff != "" {
				t.Errorf("of 15 buyers the upstream heard of %q, and %q was cut off", got, cutOff)
			}
		})
	}
}

func TestWhatARequestSentAndNoRoundGetsOutIsNamed(t *testing.T) {
	for kind, says := range map[string]string{
		"":                               "3 x value that a request left in a channel",
		"hourly reload and orders":       "3 x value that a request left in a channel",
		"hourly reload and batch":        "1 x goroutine from main.",
		"batch that is never full":       "1 x goroutine from main.",
		"full batches in a first stage":  "1 x goroutine from main.",
		"full batches in a second stage": "1 x goroutine from main.",
	} {
		t.Run(kind, func(t *testing.T) {
			if _, cutOff := lifeOfBuyers(t, kind, "/order", 3); !strings.Contains(cutOff, says) {
				t.Errorf("%q was cut off, want %q", cutOff, says)
			}
		})
	}
}

func TestChannelsAndLocksThatHoldNoWorkAreNotCounted(t *testing.T) {
	for kind, path := range map[string]string{"": "/spare", "worker": "/order", "worker that prints": "/order", "worker with a lock": "/order",
		"worker that reports": "/order", "worker and a count with the time": "/order",
		"worker that adds up": "/order", "worker with an unread result": "/order", "hook's heartbeat after a success": "/basket",
		"daily": "/basket", "hourly reload into the basket": "/basket", "hourly reload and basket with a hook": "/basket"} {
		t.Run(kind, func(t *testing.T) {
			if _, cutOff := lifeOfBuyers(t, kind, path, 3); cutOff != "" {
				t.Errorf("%q was cut off", cutOff)
			}
		})
	}
}

func TestJobThatOnlySharesALockIsNeitherRunNorCounted(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "hourly token under the lock").clone(t)
	get(t, clone, "/basket?buyer=ann")
	if cutOff, calls := stop(t, clone), u.take(); cutOff != "" || len(calls) > 0 {
		t.Errorf("the calls were %q, and %q was cut off", calls, cutOff)
	}
}

func TestTotalThatLooksAtTheClockIsNotCounted(t *testing.T) {
	for _, kind := range []string{"worker that notes the time", "worker that adds up times"} {
		if _, cutOff := lifeOfBuyers(t, kind, "/order", 3); cutOff != "" {
			t.Errorf("%s: %q was cut off", kind, cutOff)
		}
	}
}

func TestTotalThatIsKeptThroughAHelperIsNotCounted(t *testing.T) {
	bug := testenv.KnownBug(t, "J320")
	if _, cutOff := lifeOfBuyers(t, "worker that adds up through a helper", "/order", 3); cutOff != "" {
		bug.Errorf("%q was cut off", cutOff)
	}
}

func TestBatchThatWaitsForAnAgeIsSent(t *testing.T) {
	for kind, path := range map[string]string{"batch of some age": "/order", "basket of some age": "/basket"} {
		if got, cutOff := lifeOfBuyers(t, kind, path, 3); len(got) != 3 || cutOff != "" {
			t.Errorf("%s: of 3 buyers the upstream heard of %q, and %q was cut off", kind, got, cutOff)
		}
	}
}

func TestLoopThatOnlyTicksDoesNotHoldALifeForItsGrace(t *testing.T) {
	s := newUpstream(t).subject(t, "")
	clone := s.clone(t)
	get(t, clone, "/janitor")
	began := time.Now()
	if stop(t, clone); time.Since(began) > s.fn.Grace*3/4 {
		t.Errorf("it ended after %v", time.Since(began))
	}
}

func TestEndingLifeMakesNoCallBeforeItsTime(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "")
	for _, path := range []string{"/after", "/after-ticks"} {
		clone, began := s.clone(t), time.Now()
		get(t, clone, path+"?ms=1000&url="+u.URL)
		clone.Stop()
		if u.await(t); time.Since(began) < time.Second {
			t.Errorf("%s: the call came after %v", path, time.Since(began))
		}
	}
}

func TestJobsBufferUnderALockIsNamed(t *testing.T) {
	if _, cutOff := lifeOfBuyers(t, "hourly reload and basket", "/basket", 3); !strings.Contains(cutOff, "1 x slow loop from main.") {
		t.Errorf("%q was cut off", cutOff)
	}
}

func TestLoopThatCountsItsTicksCallsNoSoonerThanItsTime(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "basket after four ticks")
	fn.Grace = 8 * time.Second // the call waits for 70% of it
	clone := newSubject(t, fn, module).clone(t)
	get(t, clone, "/basket?buyer=ann")
	if cutOff := stop(t, clone); len(u.takeBuyers()) > 0 {
		t.Errorf("a call that was four minutes away was made as the life ended")
	} else if !strings.Contains(cutOff, "some ticks after the grace") {
		t.Errorf("%q was cut off", cutOff)
	}
}

func TestLaterRoundsSendWhatIsDueWithinTheGrace(t *testing.T) {
	for _, kind := range []string{"basket after four quick ticks", "basket of some age, seldom looked at", "basket of some age, by the ticks' own times"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			fn, module := u.function(t, kind)
			fn.Grace = 5 * time.Second
			clone := newSubject(t, fn, module).clone(t)
			get(t, clone, "/basket?buyer=ann")
			if cutOff, got := stop(t, clone), u.takeBuyers(); len(got) != 1 || cutOff != "" {
				t.Errorf("the upstream heard of %q, and %q was cut off", got, cutOff)
			}
		})
	}
}

func TestLifeWhoseCountingLoopsHoldNothingIsRebornInPlace(t *testing.T) {
	clone := newUpstream(t).subject(t, "loops of three paces").clone(t)
	if wearOut(t, clone); poll.Closed(clone.Retiring()) {
		t.Errorf("it asked to be replaced, and says that %q is cut off", stop(t, clone))
	}
}

func TestLastRoundOfALoopThatCountsItsTicksCallsNoSoonerThanItsTime(t *testing.T) {
	bug := testenv.KnownBug(t, "J381")
	if got, _ := lifeOfBuyers(t, "basket after a tick", "/basket", 1); len(got) > 0 {
		bug.Errorf("a call that was a minute away was made as the life ended")
	}
}

func TestDeployFinishesWhatItsRoundsOfALoopTookOn(t *testing.T) {
	u := newUpstream(t)
	u.subject(t, "claims that a hook completes")
	calls := strings.Join(u.take(), " ")
	if claims := strings.Count(calls, "/claim"); claims == 0 || claims != strings.Count(calls, "/done") {
		t.Errorf("the deploy's calls were %s", calls)
	}
}

func TestSleepUntilAMarginBeforeAMomentLasts(t *testing.T) {
	if opensEarly(t, "sleep with a margin") {
		t.Error("the sale opened as the life began")
	}
}

func TestPauseAfterOtherLooksAtTheClockIsCutShort(t *testing.T) {
	u := newUpstream(t)
	if u.aged(t, "pause after a look at a token", 2*time.Hour).clone(t); !slices.Contains(u.take(), "/?reload") {
		t.Error("the clone was ready before it had reloaded")
	}
}

func TestSleepForTheSecondsThatAHostGaveLasts(t *testing.T) {
	bug := testenv.KnownBug(t, "J191")
	if opensEarly(t, "sleep for the seconds that a host gave") {
		bug.Errorf("the sale opened as the life began")
	}
}

func TestHandlerMayCollectGarbage(t *testing.T) {
	clone := unruly(t).clone(t)
	get(t, clone, "/garbage?kb=20000")
	get(t, clone, "/collect-now")
}

func TestDeadlineIsCountedOnlyIfSomethingWaitsForIt(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "")
	for uri, counts := range map[string]bool{"/forgotten-deadline?": false, "/after-deadline?": true,
		"/forgotten-deadline?then=function&": true, "/forgotten-deadline?then=child&": true} {
		clone := s.clone(t)
		get(t, clone, uri+"ms=3600000&url="+u.URL)
		if cutOff := stop(t, clone); (cutOff != "") != counts {
			t.Errorf("%s: %q was cut off", uri, cutOff)
		}
	}
}

func TestTimerThatOnlyForgetsAnEntryIsNotCounted(t *testing.T) {
	bug := testenv.KnownBug(t, "J603")
	clone := unruly(t).clone(t)
	get(t, clone, "/forget-later?ms=600000")
	if cutOff := stop(t, clone); cutOff != "" {
		bug.Errorf("%q was cut off", cutOff)
	}
}
