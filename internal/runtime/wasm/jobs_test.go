package wasm_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/image/imagetest"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
	"github.com/forktree/forktree/internal/snapshot"
	"github.com/forktree/forktree/internal/testenv"
)

func aDayLater(t *testing.T, fn manifest.Function, contents snapshot.Contents) subject {
	var state wire.State
	if err := json.Unmarshal(contents.State, &state); err != nil {
		t.Fatal(err)
	}
	state.Wall -= 25 * time.Hour
	contents.State, _ = json.Marshal(state)
	return subject{fn, imagetest.New(t, contents)}
}

// withAJobDue returns a snapshot of a day ago, when nothing was due, and a count of the loops' posts since.
func withAJobDue(t *testing.T, kind string, excused bool) (subject, *atomic.Int32) {
	var isDue atomic.Bool
	var posts atomic.Int32
	u := &upstream{Server: httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isDue.Load() && r.URL.Path == "/due" {
			fmt.Fprint(w, "a refund")
		} else if r.URL.Path == "/prices" {
			fmt.Fprint(w, "it is ", isDue.Load())
		} else if isDue.Load() && r.Method == http.MethodPost && r.URL.Path != "/first" {
			posts.Add(1)
		}
	}))}
	t.Cleanup(u.Close)
	fn, module := u.function(t, kind)
	if fn.Grace = 4 * time.Second; !excused {
		fn.RepeatingJobs = nil
	}
	s := aDayLater(t, fn, wasmtest.Warm(t, fn, module))
	isDue.Store(true)
	return s, &posts
}

func postsOfALife(t *testing.T, kind string, excused bool) int32 {
	s, posts := withAJobDue(t, kind, excused)
	clone := s.clone(t)
	if get(t, clone, "/"); strings.HasSuffix(kind, "until it succeeds") {
		get(t, clone, "/sleep?ms=500")
		stop(t, clone) // which waits for its call
	}
	return posts.Load()
}

func TestDailyJobThatNoTrialShowedIsNotRunByANewLife(t *testing.T) {
	for _, kind := range []string{"daily post if any are due", "daily sleep and post if any are due", "daily post if any are due, until it succeeds",
		"daily post if any are due, after a login"} {
		if posts := postsOfALife(t, kind, false); posts != 0 {
			t.Errorf("%s: it ran %d times, and a new replica would wait for a day", kind, posts)
		}
	}
}

func TestNewLifeWritesForReloadsAndFrequentLoopsAndExcusedJobs(t *testing.T) {
	for kind, excused := range map[string]bool{"daily post if any are due": true, "hourly post if any are due": false, "outbox in a daily loop": false,
		"daily reload if it has changed": false, "hook's daily reload if it has changed": false,
		"reload by ids after a login": false, "reload of all, and then of changes": false, "token from another path": false} {
		if postsOfALife(t, kind, excused) == 0 {
			t.Errorf("%s: its call was not made", kind)
		}
	}
}

func TestDailyJobThatWritesAsStartUpDidIsNotRunByANewLife(t *testing.T) {
	bug := testenv.KnownBug(t, "J62")
	if posts := postsOfALife(t, "job after a search", false); posts != 0 {
		bug.Errorf("it ran %d times, and a new replica would wait for a day", posts)
	}
}

func TestDailyJobInASelectThatTriesAgainIsNotRunByANewLife(t *testing.T) {
	for _, kind := range []string{"daily select and post if any are due, until it succeeds", "select that waits for a timer, until it succeeds",
		"goroutine that posts until it succeeds"} {
		if posts := postsOfALife(t, kind, false); posts != 0 {
			t.Errorf("%s: it ran %d times, and a new replica would wait for a day", kind, posts)
		}
	}
}

func TestRefusedLoopStillDoesItsOtherWork(t *testing.T) {
	for kind, path := range map[string]string{"select that is woken after its tries": "/wake", "select that waits for a timer, until it succeeds": "/wake",
		"select that another loop wakes": "/want", "select that tries under a lock": "/ledger", "select whose timer requests reset": "/want"} {
		t.Run(kind, func(t *testing.T) {
			s, posts := withAJobDue(t, kind, false)
			clone := s.clone(t)
			get(t, clone, path)
			get(t, clone, "/sleep?ms=500")
			if stop(t, clone); posts.Load() == 0 {
				t.Error("it sent nothing")
			}
		})
	}
}

// Its tries are then sent, since that work would wait behind them.
func TestDailyJobThatTriesAgainBesideOtherWorkIsNotRunByANewLife(t *testing.T) {
	bug := testenv.KnownBug(t, "J62")
	s, posts := withAJobDue(t, "select that waits for a timer, until it succeeds", false)
	clone := s.clone(t)
	get(t, clone, "/wake")
	get(t, clone, "/sleep?ms=500")
	if stop(t, clone); posts.Load() > 1 {
		bug.Errorf("it posted %d times for one request", posts.Load())
	}
}

func TestDailyJobThatExitsOnAnErrorLetsALifeStart(t *testing.T) {
	bug := testenv.KnownBug(t, "J660")
	s, posts := withAJobDue(t, "daily post if any are due, or exit", false)
	if clone, err := wasmtest.Runtime().Clone(t.Context(), s.spec()); err == nil {
		end(clone)
	} else if strings.Contains(err.Error(), "repeating_jobs") {
		bug.Errorf("%v", err)
	} else {
		t.Errorf("the failure does not say what to change: %v", err)
	}
	if posts.Load() != 0 {
		t.Error("the job ran, and a new replica would wait for a day")
	}
	s.fn.RepeatingJobs = s.fn.AllowHosts
	if get(t, s.clone(t), "/"); posts.Load() != 1 {
		t.Errorf("with repeating_jobs it ran %d times", posts.Load())
	}
}

func TestDailyReloadThatExitsBeforeItStoresServesNoOldData(t *testing.T) {
	s, _ := withAJobDue(t, "reload that reports or exits before it stores", false)
	if clone, err := wasmtest.Runtime().Clone(t.Context(), s.spec()); err == nil {
		defer end(clone)
		if got := get(t, clone, "/poster"); got != "it is true" {
			t.Errorf("it serves %q, from the time of the deploy", got)
		}
	} else if !strings.Contains(err.Error(), "repeating_jobs") {
		t.Errorf("the failure does not say what to change: %v", err)
	}
}

func TestDailyReloadThatReportsBeforeItStoresHasNewData(t *testing.T) {
	bug := testenv.KnownBug(t, "J710")
	s, _ := withAJobDue(t, "reload that reports before it stores", false)
	if got := get(t, s.clone(t), "/poster"); got != "it is true" {
		bug.Errorf("it serves %q, from the time of the deploy", got)
	}
}

func TestDailyStatementAfterAQueryIsNotRunByANewLife(t *testing.T) {
	for _, way := range []string{"alone", "batch", "copy"} {
		t.Run(way, func(t *testing.T) { checkDailyStatement(t, way) })
	}
}

func checkDailyStatement(t *testing.T, way string) {
	r := startCallerRig(t)
	must := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	fn := r.function("DAILY_IF_SOLD", "INSERT INTO sales VALUES ('a refund')")
	fn.RepeatingJobs, fn.Env["DAILY_WAY"] = nil, way
	contents, closer, err := r.runtime.Warm(t.Context(), fn, r.module, nil)
	must(nil, err)
	defer closer.Close()
	s := aDayLater(t, fn, contents)
	must(r.server.Exec(t.Context(), "INSERT INTO sales VALUES ('ann')"))
	for want, excused := range [][]string{nil, {"orders"}} {
		s.fn.RepeatingJobs = excused
		clone, err := r.runtime.Clone(t.Context(), s.spec())
		must(nil, err)
		defer end(clone)
		if got := get(t, clone, "/many?n=1"); got != "<nil>" {
			t.Errorf("a query then gave %s", got)
		}
		var refunds int
		if must(nil, r.server.QueryRow(t.Context(), "SELECT count(*) - 1 FROM sales").Scan(&refunds)); refunds != want {
			t.Errorf("with repeating_jobs: %v there were %d refunds", excused, refunds)
		}
	}
}

// A replica that is running at that time runs it once too.
func TestOverdueJobRunsOnceInAnInstanceAmidGarbage(t *testing.T) {
	u := newUpstream(t)
	sellAmidGarbage(t, u.aged(t, "hourly post", 2*time.Hour).clone(t), "/", 60)
	if calls := u.take(); len(calls) != 1 {
		t.Errorf("it ran %d times", len(calls))
	}
}
