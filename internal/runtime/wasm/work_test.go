package wasm_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/image/imagetest"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

// An upstream records the calls that it gets.
type upstream struct {
	*httptest.Server
	status atomic.Int32 // 0 is 200, and -1 no answer

	mu    sync.Mutex
	calls []string
}

func newUpstream(t *testing.T) *upstream {
	u := &upstream{}
	u.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		u.mu.Lock()
		u.calls = append(u.calls, r.URL.RequestURI())
		u.mu.Unlock()
		if status := int(u.status.Load()); status < 0 {
			<-r.Context().Done()
		} else if status > 0 {
			w.WriteHeader(status)
		}
	}))
	t.Cleanup(u.Close)
	return u
}

// take returns the calls since it was last called.
func (u *upstream) take() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	calls := u.calls
	u.calls = nil
	return calls
}

func (u *upstream) await(t *testing.T) {
	t.Helper()
	eventually(t, "there is a call", func() bool { return len(u.take()) > 0 })
}

// function returns the unruly guest with one kind of background work.
func (u *upstream) function(t *testing.T, background string) (manifest.Function, []byte) {
	fn, module := wasmtest.Unruly(t)
	fn.Env["BACKGROUND"], fn.Env["URL"] = background, u.URL
	fn.AllowHosts = []string{u.Listener.Addr().String()}
	fn.BackgroundHosts, fn.Timeout, fn.Grace = fn.AllowHosts, patience, manifest.MaxGrace
	fn.Clone.WarmupHosts = fn.AllowHosts
	return fn, module
}

func (u *upstream) subject(t *testing.T, background string) subject {
	fn, module := u.function(t, background)
	return newSubject(t, fn, module)
}

func stop(t *testing.T, instance runtime.Instance) (cutOff string) {
	t.Helper()
	instance.Stop()
	awaitGone(t, instance)
	return instance.CutOff()
}

// wear ends a life, also one that collects its garbage.
const wear = "/hoard?kb=100000"

func TestWorkThatARequestLeftIsFinishedBeforeTheEnd(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "")
	for _, path := range []string{"/after", "/after-sleep", "/after-select", "/after-deadline", "/after-polls", "/after-ticks"} {
		for ending, end := range map[string]func(runtime.Instance){
			"stopped": runtime.Instance.Stop,
			"worn":    func(clone runtime.Instance) { get(t, clone, wear) },
		} {
			clone := s.clone(t)
			get(t, clone, path+"?ms=400&url="+u.URL+"/receipt")
			end(clone)
			if ending == "worn" {
				// It was reborn if the machine was so slow that the work was done by then.
				<-clone.(runtime.Recoverer).Recovering()
				if !poll.Closed(clone.Retiring()) {
					clone.Stop()
				} else if _, err := wasmtest.Get(clone, "/"); !errors.Is(err, runtime.ErrNotStarted) {
					t.Errorf("%s: a request to an instance that is finishing got %v", path, err)
				}
			}
			awaitGone(t, clone)
			calls := slices.DeleteFunc(u.take(), func(call string) bool { return strings.HasSuffix(call, "?poll") })
			if !slices.Equal(calls, []string{"/receipt"}) || clone.CutOff() != "" {
				t.Errorf("%s, %s: the calls were %q, and %q was cut off", path, ending, calls, clone.CutOff())
			}
		}
	}
}

func TestWorkBeyondTheGraceIsCutOffAndNamed(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "")
	s.fn.Grace = time.Second
	u.status.Store(-1)
	for uri, says := range map[string]string{
		"/after?ms=3600000":        "1 x timer for main.",
		"/after-sleep?ms=3600000":  "1 x goroutine that waits for a timer from main.",
		"/after?ms=0&url=" + u.URL: "1 x open call",
		"/janitor":                 "1 x goroutine that waits for a ticker from main.",
	} {
		clone := s.clone(t)
		get(t, clone, uri)
		if cutOff := stop(t, clone); !strings.Contains(cutOff, says) {
			t.Errorf("%s: %q was cut off, want %q", uri, cutOff, says)
		}
	}
	// Closing the upstream waits for its calls, so this also shows that they end with their instance.
}

func TestWorkThatIsCutOffIsInTheFunctionsLog(t *testing.T) {
	s := unruly(t)
	s.fn.Grace = time.Second
	var logged atomic.Bool
	r, _ := wasm.New(wasm.Config{Services: wasm.Services{Output: func(_, _, line string) {
		logged.CompareAndSwap(false, strings.Contains(line, "cut off: 1 x timer"))
	}}})
	defer r.Close()
	clone, err := r.Clone(t.Context(), s.spec())
	if err != nil {
		t.Fatal(err)
	}
	get(t, clone, "/after?ms=3600000")
	stop(t, clone)
	eventually(t, "it is logged", logged.Load)
}

func TestBackgroundLoopsCatchUpAndGoOnAndAreNotWaitedFor(t *testing.T) {
	for _, kind := range []string{"ticker", "sleep", "select", "function", "function after a delay", "jitter", "after-clone"} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			s := u.subject(t, kind)
			time.Sleep(time.Second) // the snapshot is at least a period old
			u.take()
			clone := s.clone(t)
			if len(u.take()) == 0 {
				t.Error("the clone was ready before its overdue timer had run")
			}
			u.await(t) // with no request
			get(t, clone, "/park")
			if cutOff := stop(t, clone); cutOff != "" {
				t.Errorf("%q was cut off", cutOff)
			}
		})
	}
}

func TestOverdueTimerTellsThePresentTime(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "tick-time")
	time.Sleep(time.Second)
	u.take()
	before := time.Now()
	s.clone(t)
	at, _ := strconv.ParseInt(strings.TrimPrefix(u.take()[0], "/?at="), 10, 64)
	if age := before.Sub(time.Unix(0, at)); age > 500*time.Millisecond {
		t.Errorf("the first tick is from %v before the clone", age)
	}
}

func TestTimerBeyondTheGraceIsNotWaitedFor(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "ticker") // which shows for how long the instance goes on
	for _, uri := range []string{"/after?ms=3600000", "/after-sleep?ms=3600000", "/after-select?ms=3600000"} {
		clone := s.clone(t)
		get(t, clone, uri)
		u.take()
		if cutOff, ticks := stop(t, clone), len(u.take()); cutOff == "" || ticks > 100 {
			t.Errorf("%s: %q was cut off, after %d of the 400 ticks that fit in the grace", uri, cutOff, ticks)
		}
	}
}

func TestWhatAProgramWouldNotNoticeIsLogged(t *testing.T) {
	for uri, says := range map[string]string{
		"/dial-quietly?to=127.0.0.1:5432":   "has no sockets",
		"/dial-quietly?to=sentry.example:1": "has no sockets",
	} {
		var log bytes.Buffer
		r, _ := wasm.New(wasm.Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
		clone, err := r.Clone(t.Context(), unruly(t).spec())
		if err != nil {
			t.Fatal(err)
		}
		get(t, clone, uri)
		stop(t, clone)
		if r.Close(); !strings.Contains(log.String(), says) {
			t.Errorf("%s: the log is %q", uri, &log)
		}
	}
}

func TestCallThatNamesItsInstanceIsTheSameInEachRound(t *testing.T) {
	for _, kind := range []string{"heartbeat by name", "heartbeat by the host's name", "heartbeat by process id"} {
		fn, module := newUpstream(t).function(t, kind)
		var steps []string
		_, warm, err := wasmtest.Runtime().Warm(t.Context(), fn, module, func(step string) { steps = append(steps, step) })
		if err != nil {
			t.Fatal(err)
		}
		if warm.Close(); strings.Contains(strings.Join(steps, "\n"), "only on some of its rounds") {
			t.Errorf("%s: %q", kind, steps)
		}
	}
}

func TestCallOnALaterRoundIsFoundAtDeploy(t *testing.T) {
	fn, module := newUpstream(t).function(t, "tenth")
	var steps []string
	_, warm, err := wasmtest.Runtime().Warm(t.Context(), fn, module, func(step string) { steps = append(steps, step) })
	if err != nil {
		t.Fatal(err)
	}
	if warm.Close(); !strings.Contains(strings.Join(steps, "\n"), "only on some of its rounds") {
		t.Errorf("no warning in %q", steps)
	}
	fn.BackgroundHosts = nil
	wantWarmError(t, t.Context(), fn, module, "background_hosts")
}

func TestCloneThatCannotCatchUpDoesNotStart(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "ticker")
	time.Sleep(100 * time.Millisecond)
	for status, says := range map[int32]string{503: "status 503", 403: "status 403", -1: "come to rest"} {
		u.status.Store(status)
		if _, err := wasmtest.Runtime().Clone(t.Context(), s.spec()); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want an error with %q", err, says)
		}
	}
}

func TestBuffersAreFlushedOnceBeforeTheSnapshotAndEachEnd(t *testing.T) {
	for kind, atDeploy := range map[string][]string{"batch": nil, "cron": nil, "two-batches": nil, "flush": {"/?buffered=1"}} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			clone := u.subject(t, kind).clone(t)
			if calls := u.take(); !slices.Equal(calls, atDeploy) {
				t.Errorf("the deploy and a clone made the calls %q", calls)
			}
			get(t, clone, "/buffer")
			cutOff := stop(t, clone)
			if calls := u.take(); !slices.Equal(calls, []string{"/?buffered=1"}) || cutOff != "" {
				t.Errorf("the calls were %q, and %q was cut off", calls, cutOff)
			}
		})
	}
}

func TestLoopWhoseLastRoundFailsGoesOnOrIsCutOff(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "retry")
	u.status.Store(http.StatusServiceUnavailable)
	clone := s.clone(t)
	get(t, clone, "/buffer")
	clone.Stop()
	for range 6 { // more rounds than an ending life has if none fails
		u.await(t)
	}
	u.status.Store(0)
	if awaitGone(t, clone); clone.CutOff() != "" {
		t.Errorf("%q was cut off", clone.CutOff())
	}

	u.status.Store(http.StatusServiceUnavailable)
	s.fn.Grace = 2 * time.Second
	clone = s.clone(t)
	get(t, clone, "/buffer")
	if cutOff := stop(t, clone); !strings.Contains(cutOff, "last call failed") {
		t.Errorf("%q was cut off", cutOff)
	}
}

func TestPoolsAreEmptyInAClone(t *testing.T) {
	deployed := newUpstream(t).subject(t, "pool")
	contents, warm, err := wasmtest.Runtime().(runtime.Refresher).Refresh(t.Context(), deployed.fn, deployed.image, nil, func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	defer warm.Close()
	for _, s := range []subject{deployed, {deployed.fn, imagetest.New(t, contents)}} {
		if got := get(t, s.clone(t), "/pool"); got != "<nil>" {
			t.Errorf("the pool had something %s", got)
		}
	}
}

func TestEachLifeHasItsOwnHostName(t *testing.T) {
	s, hosts, ids := unruly(t), map[string]bool{}, map[int]bool{}
	first := s.clone(t)
	for _, clone := range []runtime.Instance{first, first, s.clone(t)} {
		var host string
		var id int
		scan(t, clone, "/process", &host, &id)
		hosts[host], ids[id] = true, true
		get(t, clone, wear)
		<-clone.(runtime.Recoverer).Recovering()
	}
	if len(hosts) != 3 || len(ids) == 1 {
		t.Errorf("three lives had the names %v and the ids %v", hosts, ids)
	}
}

func TestHostNameThatIsReadBeforeTheSnapshotIsWarnedOf(t *testing.T) {
	for kind, want := range map[string]bool{"hostname": true, "": false} {
		fn, module := newUpstream(t).function(t, kind)
		var steps string
		_, warm, err := wasmtest.Runtime().Warm(t.Context(), fn, module, func(step string) { steps += step + "\n" })
		if err != nil {
			t.Fatal(err)
		}
		if warm.Close(); strings.Contains(steps, "os.Hostname") != want {
			t.Errorf("%q: the steps were\n%s", kind, steps)
		}
	}
}

func TestWorkThatTheSampleLeftIsNotInTheSnapshot(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "")
	fn.Sample.Path, fn.BackgroundHosts = "/after?ms=300&url="+u.URL, nil
	s := newSubject(t, fn, module)
	u.take()
	if stop(t, s.clone(t)); len(u.take()) > 0 {
		t.Error("a clone did the sample's work again")
	}
}

func TestBackgroundCallsMustBeListed(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "daily")
	fn.BackgroundHosts = nil
	wantWarmError(t, t.Context(), fn, module, "background_hosts")
	if calls := u.take(); len(calls) > 0 {
		t.Errorf("the trial's calls were not held back: %q", calls)
	}
	fn.Env["BACKGROUND"] = "init" // the snapshot's own calls are made once
	if newSubject(t, fn, module); len(u.take()) != 1 {
		t.Error("an init function's call was not made once")
	}
}

func TestFunctionThatNeverRestsIsRefused(t *testing.T) {
	u := newUpstream(t)
	u.status.Store(-1)
	for kind, says := range map[string]string{"signal": "running goroutine", "ticker": "open call"} {
		fn, module := u.function(t, kind)
		fn.WarmupTimeout, fn.Grace = 20*time.Second, 0
		wantWarmError(t, t.Context(), fn, module, says)
	}
}

func TestTimeoutCostsNoOtherRequestsWork(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "")
	s.fn.Timeout = time.Second
	clone := s.clone(t)
	get(t, clone, "/after?ms=2000&url="+u.URL+"/receipt")
	if _, err := wasmtest.Get(clone, "/hang-up"); !errors.Is(err, runtime.ErrTimeout) {
		t.Fatalf("got %v", err)
	}
	awaitGone(t, clone)
	if calls := u.take(); !slices.Equal(calls, []string{"/receipt"}) {
		t.Errorf("the calls were %q", calls)
	}
}

func TestHangUpEndsOnlyItsOwnRequest(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "").clone(t)
	invoke := func(ctx context.Context, uri string) {
		if _, err := clone.Invoke(ctx, nil, abi.AppendRequest(nil, "GET", uri, "test", nil, nil)); err != nil {
			t.Errorf("%s: %v", uri, err)
		}
	}
	ctx, hangUp := context.WithCancel(t.Context())
	go func() { u.await(t); hangUp() }()
	invoke(ctx, "/hang-up?url="+u.URL)
	for range 200 { // these hang-ups come before, during and after their requests
		invoke(ctx, "/")
		if got := get(t, clone, "/cancelled"); got != "<nil>" {
			t.Fatalf("the next request's context says %s", got)
		}
	}
}

func TestGoroutinesThatComputeAreInterrupted(t *testing.T) {
	s := unruly(t)
	s.fn.DirtyBudgetBytes = 1 << 30
	get(t, s.clone(t), "/compute?ms=2000")
}

func TestInstanceThatWearsOutWhileIdleAsksToBeReplaced(t *testing.T) {
	clone := unruly(t).clone(t)
	get(t, clone, "/wear-later?ms=50")
	select {
	case <-clone.Retiring():
	case <-time.After(patience):
		t.Fatal("it did not")
	}
}
