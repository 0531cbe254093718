package wasm_test

import (
	"encoding/json"
	"fmt"
	oldrand "math/rand"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/image/imagetest"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/testenv"
)

// takeBuyers returns the buyers that the upstream has heard of, in order.
func (u *upstream) takeBuyers() (buyers []string) {
	for _, call := range u.take() {
		if _, list, found := strings.Cut(call, "?buyers="); found {
			buyers = append(buyers, strings.Split(list, ",")...)
		}
	}
	return buyers
}

func placeOrders(t *testing.T, clone runtime.Instance, count int) (buyers []string) {
	t.Helper()
	for buyer := range count {
		buyers = append(buyers, fmt.Sprint(buyer))
		get(t, clone, fmt.Sprint("/order?buyer=", buyer))
	}
	return buyers
}

// aged returns the function with a snapshot that was taken so long ago, by this machine's clock.
func (u *upstream) aged(t *testing.T, background string, age time.Duration) subject {
	fn, module := u.function(t, background)
	fn.Grace = 4 * time.Second // the deploy waits for no longer ticker
	contents := wasmtest.Warm(t, fn, module)
	var state wire.State
	if err := json.Unmarshal(contents.State, &state); err != nil {
		t.Fatal(err)
	}
	state.Wall -= age
	contents.State, _ = json.Marshal(state)
	fn.Grace = 20 * time.Second
	u.take()
	return subject{fn, imagetest.New(t, contents)}
}

func TestEndingLifeEmptiesEveryLoopsQueue(t *testing.T) {
	for _, kind := range []string{"paced with a ticker", "paced with a timer", "one each tick", "slow ticker", "slow sleep", "slow function",
		"one each tick beside a reload", "reload and post one each tick"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			clone := u.subject(t, kind).clone(t)
			want := placeOrders(t, clone, 15)
			if cutOff, got := stop(t, clone), u.takeBuyers(); !slices.Equal(got, want) || cutOff != "" {
				t.Errorf("of %d buyers the upstream heard of %q, and %q was cut off", len(want), got, cutOff)
			}
		})
	}
}

func TestLoopThatBeginsOnFirstUseIsBackground(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "").clone(t)
	get(t, clone, "/batch-later?url="+u.URL)
	want := placeOrders(t, clone, 3)
	if cutOff, got := stop(t, clone), u.takeBuyers(); !slices.Equal(got, want) || cutOff != "" {
		t.Errorf("of %d buyers the upstream heard of %q, and %q was cut off", len(want), got, cutOff)
	}
}

func TestLoopOfAKnownLibraryIsBackground(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "").clone(t)
	get(t, clone, "/audit?buyer=ann")
	if cutOff, got := stop(t, clone), u.takeBuyers(); len(got) != 1 || cutOff != "" {
		t.Errorf("the upstream heard of %q, and %q was cut off", got, cutOff)
	}
}

func TestIdleLoopThatARequestStartedHoldsNothingUp(t *testing.T) {
	bug := testenv.KnownBug(t, "J111")
	fn, module := newUpstream(t).function(t, "")
	fn.Grace = time.Second
	clone := newSubject(t, fn, module).clone(t)
	get(t, clone, "/janitor")
	if cutOff := stop(t, clone); cutOff != "" {
		bug.Errorf("%q was cut off", cutOff)
	}
}

func TestEndingLifeRunsNoJobBeforeItsTime(t *testing.T) {
	for _, kind := range []string{"daily", "daily sleep", "daily function", "daily from a hook", "hourly goroutine", "one tick"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			if cutOff, calls := stop(t, u.aged(t, kind, 0).clone(t)), u.take(); len(calls) > 0 || cutOff != "" {
				t.Errorf("the job ran %d times, and %q was cut off", len(calls), cutOff)
			}
		})
	}
}

func TestLoopThatSendsAsItReloadsIsEmptiedOrCounted(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "reload and get one each tick").clone(t)
	want := placeOrders(t, clone, 900)
	if cutOff, got := stop(t, clone), u.takeBuyers(); !slices.Equal(got, want) && cutOff == "" {
		t.Errorf("of %d buyers the upstream heard of %d, and nothing was cut off", len(want), len(got))
	}
}

func TestLifeWhoseLoopsHoldNothingIsRebornInPlace(t *testing.T) {
	clone := newUpstream(t).subject(t, "slow ticker").clone(t)
	for life := range 20 {
		if wearOut(t, clone); poll.Closed(clone.Retiring()) {
			t.Fatalf("it asked to be replaced after %d lives", life)
		}
	}
}

func TestBatcherWithNoTimerIsEmptiedOrCounted(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "full batches").clone(t)
	want := placeOrders(t, clone, 3)
	if cutOff, got := stop(t, clone), u.takeBuyers(); !slices.Equal(got, want) && cutOff == "" {
		t.Errorf("of %d buyers the upstream heard of %q, and nothing was cut off", len(want), got)
	}
}

func TestLoopsThatHoldNothingDoNotHoldAnEndingLife(t *testing.T) {
	for kind, uri := range map[string]string{"heartbeat": "/", "long jitter": "/", "ticker": "/query", "sale": "/"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			clone := u.aged(t, kind, 0).clone(t)
			get(t, clone, uri)
			if cutOff := stop(t, clone); cutOff != "" {
				t.Errorf("%q was cut off", cutOff)
			}
			if calls := u.take(); slices.Contains(calls, "/?closed") {
				t.Error("a timer that is no loop's fired early")
			}
		})
	}
}

func TestBuffersAreEmptiedBesideWhatIsStuck(t *testing.T) {
	stalled := newUpstream(t)
	stalled.status.Store(-1)
	for kind, uri := range map[string]string{"hook": "/after?ms=0&url=" + stalled.URL, "stuck hook": "/"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			fn, module := u.function(t, kind)
			fn.AllowHosts = append(fn.AllowHosts, stalled.Listener.Addr().String())
			clone := newSubject(t, fn, module).clone(t)
			get(t, clone, uri)
			want := placeOrders(t, clone, 3)
			clone.Stop()
			var got []string
			eventually(t, "the hook has run, or the life is over", func() bool {
				gone := poll.Closed(clone.Gone())
				got = u.takeBuyers()
				return got != nil || gone
			})
			if !slices.Equal(got, want) {
				t.Errorf("the upstream heard of %q", got)
			}
		})
	}
}

func TestRefreshSendsWhatItBuffersBeforeItsSnapshot(t *testing.T) {
	for _, kind := range []string{"hook", "refreshed batch"} {
		u := newUpstream(t)
		deployed := u.subject(t, kind)
		contents, warm, err := wasmtest.Runtime().(runtime.Refresher).Refresh(t.Context(), deployed.fn, deployed.image, nil, func(string) {})
		if err != nil {
			t.Fatal(err)
		}
		defer warm.Close()
		refreshed := subject{deployed.fn, imagetest.New(t, contents)}
		for range 2 {
			stop(t, refreshed.clone(t))
		}
		if got := u.takeBuyers(); len(got) != 1 {
			t.Errorf("%s: the upstream heard of %q", kind, got)
		}
	}
}

func TestLifeEndsBeforeItsMemoryDoes(t *testing.T) {
	for uri, limit := range map[string]int64{"/reserve": 256 << 20, "/garbage?kb=500": 32 << 20} {
		fn, module := wasmtest.Unruly(t)
		fn.Timeout, fn.MemoryLimitBytes = patience, limit
		clone := newSubject(t, fn, module).clone(t)
		for range 200 {
			get(t, clone, uri)
		}
	}
}

func TestReloadIsDoneBeforeALifeServesWhateverItsPauses(t *testing.T) {
	for _, kind := range []string{"short jitter", "long jitter", "two pauses", "detached jitter"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			if u.aged(t, kind, 10*time.Second).clone(t); len(u.take()) == 0 {
				t.Error("the clone was ready before it had reloaded")
			}
		})
	}
}

func TestReloadIsDoneBeforeALifeServesIfItPausesAfterASuccess(t *testing.T) {
	u := newUpstream(t)
	if u.aged(t, "pause after a success", time.Hour).clone(t); !slices.Contains(u.take(), "/?reload") {
		t.Error("the clone was ready before it had reloaded")
	}
}

func opensEarly(t *testing.T, background string) bool {
	u := newUpstream(t)
	u.aged(t, background, 2*time.Hour).clone(t)
	return slices.Contains(u.take(), "/?open")
}

func TestSleepUntilAWholeMinuteThatAHostGaveLasts(t *testing.T) {
	if opensEarly(t, "sleep until a minute") {
		t.Error("the sale opened as the life began")
	}
}

func TestSleepUntilAnyMomentThatAHostGaveLasts(t *testing.T) {
	if opensEarly(t, "sleep until a moment") {
		t.Error("the sale opened as the life began")
	}
}

func TestPauseAsLongAsATimeoutIsCutShort(t *testing.T) {
	u := newUpstream(t)
	if u.aged(t, "pause as long as a timeout", time.Hour).clone(t); !slices.Contains(u.take(), "/?reload") {
		t.Error("the clone was ready before it had reloaded")
	}
}

func TestSleepForTheSecondsUntilAMomentLasts(t *testing.T) {
	if opensEarly(t, "sleep for the seconds left") {
		t.Errorf("the sale opened as the life began")
	}
}

func TestReloadOnOnlySomeRoundsIsRefused(t *testing.T) {
	fn, module := newUpstream(t).function(t, "tenth reload")
	wantWarmError(t, t.Context(), fn, module, "reloads what start-up read")
}

func TestSnapshotFromAClockThatWasAheadIsTakenToBeOld(t *testing.T) {
	u := newUpstream(t)
	s := u.aged(t, "daily", -time.Hour)
	time.Sleep(1100 * time.Millisecond) // only the recorded time is wrong here, so this is all that the guest sees
	if s.clone(t); len(u.take()) == 0 {
		t.Error("the clone was ready before it had reloaded")
	}
}

func TestJobForATimeOfDayMustBeListed(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "midnight")
	fn.RepeatingJobs = nil
	wantWarmError(t, t.Context(), fn, module, "repeating_jobs: [main.atMidnight]")
	fn.RepeatingJobs = []string{"main.atMidnight"}
	newSubject(t, fn, module)
	u.subject(t, "jittered sleep")
}

func TestOwnGeneratorsDifferInEachLifeUnlessTheirSeedIsConstant(t *testing.T) {
	constant := fmt.Sprint(oldrand.New(oldrand.NewSource(20270105)).Uint64(), rand.NewPCG(1, 0xdecafbadc0ffee).Uint64(),
		rand.NewChaCha8([32]byte([]byte("the same seat map on each server"))).Uint64())
	s, seen := unruly(t), map[string]bool{}
	first := s.clone(t)
	for _, clone := range []runtime.Instance{first, first, s.clone(t)} {
		numbers := strings.Fields(get(t, clone, "/generators"))
		for i, number := range numbers[:4] {
			if seen[number] {
				t.Errorf("generator %d gave %s in two lives", i, number)
			}
			seen[number] = true
		}
		if got := strings.Join(numbers[4:], " "); got != constant {
			t.Errorf("the constant seeds gave %s, and here %s", got, constant)
		}
		wearOut(t, clone)
	}
}

func TestFunctionWithAnEarlierSDKIsRefused(t *testing.T) {
	fn, _ := wasmtest.Unruly(t)
	module := assemble(t, `(module (memory (export "memory") 1) (func (export "forktree_handle") (param i32))
		(data (i32.const 0) "\00github.com/forktree/forktree/sdk.Handle\00"))`)
	wantWarmError(t, t.Context(), fn, module, "forktree new --update-sdk")
}
