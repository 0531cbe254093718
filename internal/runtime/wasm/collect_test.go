package wasm_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testenv"
)

func lifeOf(t *testing.T, clone runtime.Instance) string {
	t.Helper()
	return strings.Fields(get(t, clone, "/life"))[0]
}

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

func TestBufferThatNoLastRoundEmptiesOutlastsTheGarbage(t *testing.T) {
	for _, kind := range []string{"basket of a great age", "hourly reload, and basket if that worked",
		"hourly basket, given up if a first call fails", "hourly basket in a heartbeat"} {
		t.Run(kind, func(t *testing.T) {
			clone := newUpstream(t).subject(t, kind).clone(t)
			sellAmidGarbage(t, clone, "/basket", 60)
			if got := get(t, clone, "/in-basket"); got != "60" {
				t.Errorf("of 60 buyers %s are waiting to be sent", got)
			}
		})
	}
}

func TestLifeOutlastsTheGarbageOfItsLoops(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "wasteful reload").clone(t)
	first := lifeOf(t, clone)
	u.take()
	rounds := 0
	eventually(t, "it has made three budgets of garbage", func() bool { rounds += len(u.take()); return rounds > 60 })
	if last := lifeOf(t, clone); last != first {
		t.Errorf("life %s became %s", first, last)
	}
}

func TestLifeWithALoopOutlastsTheGarbageOfOneRequest(t *testing.T) {
	s := newUpstream(t).subject(t, "basket of a great age")
	s.fn.DirtyBudgetBytes = 96 << 20
	clone := s.clone(t)
	get(t, clone, "/basket?buyer=ann")
	if get(t, clone, "/paced-garbage?kb=200000"); get(t, clone, "/in-basket") != "1" {
		t.Error("the buyer is no longer waiting to be sent")
	}
}

// The collector loses this race now and then.
func TestLifeWithALoopOutlastsGarbageFromATightLoop(t *testing.T) {
	clone := newUpstream(t).subject(t, "basket of a great age").clone(t)
	get(t, clone, "/basket?buyer=ann")
	if get(t, clone, "/garbage?kb=100000"); get(t, clone, "/in-basket") != "1" {
		t.Error("the buyer is no longer waiting to be sent")
	}
}

func TestBufferOutlastsGarbageOfTwoBudgetsAtOnce(t *testing.T) {
	for _, kind := range []string{"", "basket of a great age"} { // only the second collects from its start
		t.Run(kind, func(t *testing.T) {
			clone := newUpstream(t).subject(t, kind).clone(t)
			get(t, clone, "/basket?buyer=ann")
			for range 3 {
				if get(t, clone, "/report?kb=100000"); get(t, clone, "/in-basket") != "1" {
					t.Fatal("the buyer is no longer waiting to be sent")
				}
				if used := privateMB(t, clone.PID()); used > 60 && !raceDetector {
					t.Errorf("it has %.0f MB of its own", used)
				}
			}
		})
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
		t.Error("the life did not go on")
	}
}

func TestReloadedCacheOutlastsTheGarbage(t *testing.T) {
	s, price, _ := cachedPrice(t, "cache")
	price.Store(200)
	clone := s.clone(t)
	get(t, clone, "/quote?reload=later")
	eventually(t, "it has reloaded", func() bool { response, _ := wasmtest.Get(clone, "/quote"); return string(response.Body) == "200" })
	if sellAmidGarbage(t, clone, "/", 60); get(t, clone, "/quote") != "200" {
		t.Error("the deploy's price came back")
	}
}

func TestCollectionLeavesTheHolesOfTheOldHeapAlone(t *testing.T) {
	fn, module := newUpstream(t).function(t, "slow ticker")
	fn.Env["START"], fn.MemoryLimitBytes, fn.DirtyBudgetBytes = "holes", 512<<20, 56<<20 // the holes lie in 64 MB
	clone := newSubject(t, fn, module).clone(t)
	first := lifeOf(t, clone)
	for range 300 {
		get(t, clone, "/crumbs")
	}
	if last := lifeOf(t, clone); last != first {
		t.Errorf("life %s became %s", first, last)
	}
}

func TestBufferOutlastsARequestThatTakesTheWholeBudget(t *testing.T) {
	bug := testenv.KnownBug(t, "J60")
	clone := unruly(t).clone(t)
	get(t, clone, "/basket?buyer=ann")
	if get(t, clone, wear); get(t, clone, "/in-basket") != "1" {
		bug.Errorf("the buyer is no longer waiting to be sent")
	}
}

func TestLifeThatMayHoldWorkSaysThatItRanOutOfMemory(t *testing.T) {
	var lines atomic.Int32
	r, _ := wasm.New(wasm.Config{Services: wasm.Services{Output: func(_, _, line string) {
		if strings.Contains(line, "raise dirty_budget_mb") {
			lines.Add(1)
		}
	}}})
	defer r.Close()
	clone, err := r.Clone(t.Context(), unruly(t).spec())
	if err != nil {
		t.Fatal(err)
	}
	for _, uri := range []string{wear, "/basket", wear, "/basket"} { // only the second life both holds something and is worn
		get(t, clone, uri)
	}
	stop(t, clone)
	if eventually(t, "it is logged", func() bool { return lines.Load() > 0 }); lines.Load() != 1 {
		t.Errorf("it was logged %d times", lines.Load())
	}
}

func TestWornLifeFinishesItsWorkThoughItsLogMakesCalls(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "slow ticker").clone(t)
	get(t, clone, "/ship-logs")
	get(t, clone, "/after?ms=1000&url="+u.URL+"/receipt")
	get(t, clone, wear)
	if cutOff, calls := stop(t, clone), u.take(); cutOff != "" || !slices.Contains(calls, "/receipt") {
		t.Errorf("the calls were %q, and %q was cut off", calls, cutOff)
	}
}

func TestLockThatALifeMadeOutlastsTheGarbage(t *testing.T) {
	clone := unruly(t).clone(t)
	if sellAmidGarbage(t, clone, "/count", 60); get(t, clone, "/count") != "61" {
		t.Error("sales were forgotten")
	}
}

func TestTotalWithNoLockOutlastsTheGarbage(t *testing.T) {
	s := unruly(t)
	for _, kind := range []string{"atomic", "function", "pointer", "value", "map"} {
		clone := s.clone(t)
		get(t, clone, "/count?with="+kind)
		if sellAmidGarbage(t, clone, "/", 60); get(t, clone, "/count?with="+kind) != "2" {
			t.Errorf("%s: a sale was forgotten", kind)
		}
	}
}

func TestTotalThatAChannelGuardsOutlastsTheGarbage(t *testing.T) {
	s := unruly(t)
	for _, kind := range []string{"turn", "channel"} {
		if !totalOutlastsTheGarbage(t, s, kind) {
			t.Errorf("%s: a sale was forgotten", kind)
		}
	}
}

func TestTotalThatNothingGuardsOutlastsTheGarbage(t *testing.T) {
	bug := testenv.KnownBug(t, "J60")
	if !totalOutlastsTheGarbage(t, unruly(t), "nothing") {
		bug.Errorf("a sale was forgotten")
	}
}

func totalOutlastsTheGarbage(t *testing.T, s subject, kind string) bool {
	clone := s.clone(t)
	get(t, clone, "/count?with="+kind)
	sellAmidGarbage(t, clone, "/", 60)
	return get(t, clone, "/count?with="+kind) == "2"
}

func TestLogThatKeepsItsLinesOutlastsTheGarbage(t *testing.T) {
	s := unruly(t)
	for _, kind := range []string{"log", "slog"} {
		if !totalOutlastsTheGarbage(t, s, kind) {
			t.Errorf("%s: a line was forgotten", kind)
		}
	}
	clone := s.clone(t)
	first := lifeOf(t, clone)
	get(t, clone, "/count?with=printed+logs")
	if sellAmidGarbage(t, clone, "/", 60); lifeOf(t, clone) == first {
		t.Error("a life whose logs keep nothing was not reborn")
	}
}

func TestRebirthsAreLoggedAndCounted(t *testing.T) {
	lines := make(chan string, 100)
	r, _ := wasm.New(wasm.Config{Services: wasm.Services{Output: func(_, _, line string) { lines <- line }}})
	defer r.Close()
	clone, err := r.Clone(t.Context(), unruly(t).spec())
	if err != nil {
		t.Fatal(err)
	}
	for range 11 {
		get(t, clone, wear)
	}
	stop(t, clone)
	for _, want := range []string{"rebirth 1 ", "rebirth 10 "} {
		select {
		case line := <-lines:
			if !strings.Contains(line, want) {
				t.Errorf("it logged %q, and not %q", line, want)
			}
		case <-time.After(patience):
			t.Fatalf("it did not log %q", want)
		}
	}
}

func TestRequestsOwnAtomicsTakeLittleMemoryToFollow(t *testing.T) {
	if mb, err := strconv.Atoi(get(t, unruly(t).clone(t), "/count?with=marks")); err != nil || mb > 8 {
		t.Errorf("4 MB of them took %d: %v", mb, err)
	}
}

func TestTimeOutInALifeThatIsSlowToCollectCutsNoWorkOff(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "slow ticker")
	fn.Env["START"], fn.MemoryLimitBytes, fn.DirtyBudgetBytes = "chain", 1024<<20, 400<<20
	s := newSubject(t, fn, module)
	s.fn.Timeout, s.fn.Grace = 4*time.Second, 6*time.Second
	clone := s.clone(t)
	get(t, clone, "/after?ms=13000&url="+u.URL+"/receipt") // three seconds after the handler has been given up
	if _, err := wasmtest.Get(clone, "/sleep?ms=12000"); !errors.Is(err, runtime.ErrTimeout) {
		t.Fatalf("a slow request gave %v", err)
	}
	if awaitGone(t, clone); !slices.Contains(u.take(), "/receipt") {
		t.Errorf("no receipt was sent, and %q was cut off", clone.CutOff())
	}
}
