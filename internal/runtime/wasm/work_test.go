package wasm_test

import (
	"bytes"
	"context"
	"fmt"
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
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

// An upstream records the calls that it gets.
type upstream struct {
	*httptest.Server
	status atomic.Int32 // 0 is 200, and -1 no answer
	later  atomic.Bool  // the price is 200 and not 100, and a job is due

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
		u.answer(w, r)
	}))
	t.Cleanup(u.Close)
	return u
}

func (u *upstream) answer(w http.ResponseWriter, r *http.Request) {
	price, due := "100", ""
	if u.later.Load() {
		price, due = "200", "a refund"
	}
	switch r.URL.Path {
	case "/due":
		fmt.Fprint(w, due)
	case "/key":
		fmt.Fprintf(w, `{"access_token":%q}`, price)
	case "/grant":
		fmt.Fprintf(w, `{"access_token":"public","expires_in":60,"price":%s}`, price)
	case "/poll":
		<-r.Context().Done()
	case "/slow":
		time.Sleep(300 * time.Millisecond)
		fallthrough
	default:
		fmt.Fprint(w, price)
	}
}

// takeBuyers returns the buyers that the upstream has heard of, in order.
func (u *upstream) takeBuyers() []string { return buyersIn(u.take()) }

func buyersIn(calls []string) (buyers []string) {
	for _, call := range calls {
		if _, list, found := strings.Cut(call, "?buyers="); found {
			buyers = append(buyers, strings.Split(list, ",")...)
		}
	}
	return buyers
}

func placeOrders(t *testing.T, instance runtime.Instance, count int) (buyers []string) {
	t.Helper()
	for buyer := range count {
		buyers = append(buyers, fmt.Sprint(buyer))
		get(t, instance, fmt.Sprint("/order?buyer=", buyer))
	}
	return buyers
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

// aged returns the function with a snapshot that was taken so long ago.
func (u *upstream) aged(t *testing.T, background string, age time.Duration) subject {
	fn, module := u.function(t, background)
	fn.Grace = 4 * time.Second // the deploy waits for no longer ticker
	s := deployed(t, fn, module, age)
	u.take()
	return s
}

func stop(t *testing.T, instance runtime.Instance) (cutOff string) {
	t.Helper()
	instance.Stop()
	awaitGone(t, instance)
	return instance.CutOff()
}

func TestWorkThatARequestLeftIsFinishedBeforeTheEnd(t *testing.T) {
	inBothWays(t, func(t *testing.T, adjust func(*manifest.Function)) {
		u := newUpstream(t)
		fn, module := u.function(t, "")
		adjust(&fn)
		s := deployed(t, fn, module, 0)
		for _, path := range []string{"/after", "/after-sleep", "/after-select", "/after-deadline", "/after-polls", "/after-ticks"} {
			instance, began := s.start(t), time.Now()
			get(t, instance, path+"?ms=400&url="+u.URL+"/receipt")
			cutOff := stop(t, instance)
			calls := slices.DeleteFunc(u.take(), func(call string) bool { return strings.HasSuffix(call, "?poll") })
			if !slices.Equal(calls, []string{"/receipt"}) || cutOff != "" {
				t.Errorf("%s: the calls were %q, and %q was cut off", path, calls, cutOff)
			}
			if time.Since(began) < 400*time.Millisecond {
				t.Errorf("%s: a timer fired early", path)
			}
		}
	})
}

func TestWorkBeyondTheGraceIsInTheFunctionsLog(t *testing.T) {
	u := newUpstream(t)
	s := u.subject(t, "")
	s.fn.Grace = time.Second
	for _, c := range []struct{ uri, cutOff, log string }{
		{"/after?ms=3600000", "", "1 x pending timer, such as that of main."},
		{"/after-sleep?ms=3600000", "", "1 x pending timer, such as that of main."},
		{"/after?ms=0&url=" + u.URL + "/poll", "1 x open call", "cut off: 1 x open call"},
		{"/compute-later", "a running goroutine", "cut off: a running goroutine"},
	} {
		r, log := loggedRuntime(t)
		clone := startOn(t, r, s.spec())
		get(t, clone, c.uri)
		if cutOff := stop(t, clone); cutOff != c.cutOff {
			t.Errorf("%s: %q was cut off, want %q", c.uri, cutOff, c.cutOff)
		}
		eventually(t, "it is logged", log.has(c.log))
	}
	// Closing the upstream waits for its calls, so this also shows that they end with their instance.
}

func TestBackgroundLoopsCatchUpAndGoOnAndAreNotWaitedFor(t *testing.T) {
	for _, kind := range []string{"ticker", "sleep", "select", "function", "function after a delay", "after-clone"} {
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
	for _, uri := range []string{"/after?ms=3600000", "/after-sleep?ms=3600000", "/after-select?ms=3600000", "/query"} {
		clone := s.clone(t)
		get(t, clone, uri)
		u.take()
		if cutOff, ticks := stop(t, clone), len(u.take()); cutOff != "" || ticks > 100 {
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
		r.Close()
		if !strings.Contains(log.String(), says) {
			t.Errorf("%s: the log is %q", uri, &log)
		}
	}
}

func TestCloneDoesNotStartUnlessItsHookPassesAndItComesToRest(t *testing.T) {
	for kind, says := range map[string]string{"ticker": "to rest after 5s: it still has 1 x open call", "hook that exits": "exited"} {
		u := newUpstream(t)
		s := u.aged(t, kind, time.Minute)
		u.status.Store(-1)
		if kind == "hook that exits" {
			u.Close()
		}
		if _, err := wasmtest.Runtime().Clone(t.Context(), s.spec()); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("got %v, want an error with %q", err, says)
		}
	}
}

func TestBuffersAreFlushedOnceBeforeTheSnapshotAndEachEnd(t *testing.T) {
	for kind, atDeploy := range map[string][]string{"batch": nil, "cron": nil, "flush": {"/?buffered=1"}} {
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

func TestQueueThatALoopWorksThroughIsEmptiedBeforeTheEnd(t *testing.T) {
	for _, kind := range []string{"paced with a ticker", "paced with a timer"} {
		u := newUpstream(t)
		clone := u.subject(t, kind).clone(t)
		want := placeOrders(t, clone, 15)
		if cutOff, got := stop(t, clone), u.takeBuyers(); !slices.Equal(got, want) || cutOff != "" {
			t.Errorf("%s: of %d buyers the upstream heard of %q, and %q was cut off", kind, len(want), got, cutOff)
		}
	}
}

func TestLoopThatIsInTheMiddleOfARoundGetsAnother(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "basket beside a slow call").clone(t)
	get(t, clone, "/basket?buyer=ann")
	u.await(t)
	get(t, clone, "/basket?buyer=bob")
	if cutOff, got := stop(t, clone), u.takeBuyers(); !slices.Equal(got, []string{"bob"}) || cutOff != "" {
		t.Errorf("the upstream then heard of %q, and %q was cut off", got, cutOff)
	}
}

func TestNoTimerFiresEarlyAsACloneStartsOrStops(t *testing.T) {
	for kind, age := range map[string]time.Duration{"daily": 0, "daily sleep": 0, "daily function": 0, "daily from a hook": 0,
		"hourly goroutine": 0, "one tick": 0, "long jitter": time.Hour, "detached jitter": time.Hour} {
		t.Run(kind, func(t *testing.T) {
			u := newUpstream(t)
			if cutOff, calls := stop(t, u.aged(t, kind, age).clone(t)), u.take(); len(calls) > 0 || cutOff != "" {
				t.Errorf("the calls were %q, and %q was cut off", calls, cutOff)
			}
		})
	}
}

// To the guest, an aged snapshot is one whose monotonic clock has gone on while its time of day has not.
func TestTimerThatFiresOnceKeepsItsTimeOfDayWhereTheClockIsBehind(t *testing.T) {
	for kind, want := range map[string]int{"daily sleep": 0, "daily function": 0, "daily": 1} {
		u := newUpstream(t)
		u.aged(t, kind, 25*time.Hour).clone(t)
		if calls := u.take(); len(calls) != want {
			t.Errorf("%s: the calls were %q", kind, calls)
		}
	}
}

func TestBuffersAreFlushedBesideWhatIsStuck(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"hook", "stuck hook"} {
		u := newUpstream(t)
		s := u.subject(t, kind)
		s.fn.Grace = 10 * time.Second
		clone := s.clone(t)
		get(t, clone, "/after?ms=0&url="+u.URL+"/poll")
		want := placeOrders(t, clone, 3)
		stop(t, clone)
		if !slices.Equal(u.takeBuyers(), want) {
			t.Errorf("%s: the upstream did not hear of every buyer", kind)
		}
	}
}

func refreshed(t *testing.T, s subject) subject {
	t.Helper()
	contents, warm, err := wasmtest.Runtime().(runtime.Refresher).Refresh(t.Context(), s.fn, s.image, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer warm.Close()
	return subject{s.fn, imagetest.New(t, contents)}
}

func TestRefreshSendsWhatItBuffersBeforeItsSnapshot(t *testing.T) {
	for _, kind := range []string{"hook", "refreshed batch"} {
		u := newUpstream(t)
		s := refreshed(t, u.subject(t, kind))
		for range 2 {
			stop(t, s.clone(t))
		}
		if got := u.takeBuyers(); len(got) != 1 {
			t.Errorf("%s: the upstream heard of %q", kind, got)
		}
	}
}

func TestRefreshIsHeldToWarmupHosts(t *testing.T) {
	s := newUpstream(t).subject(t, "hook")
	s.fn.Clone.WarmupHosts = nil
	_, _, err := wasmtest.Runtime().(runtime.Refresher).Refresh(t.Context(), s.fn, s.image, nil, nil)
	if !strings.Contains(fmt.Sprint(err), "warmup_hosts") {
		t.Errorf("got %v", err)
	}
}

func TestCloneSettlesWhatItsSampleStarts(t *testing.T) {
	u := newUpstream(t)
	clone := u.subject(t, "cache").clone(t)
	u.later.Store(true)
	get(t, clone, "/quote?reload=1")
	must(clone.(runtime.Settler).Settle(t.Context()))
	if got := get(t, clone, "/quote"); got != "200" {
		t.Errorf("the price is %s", got)
	}
}

func TestPoolsAreEmptyInAClone(t *testing.T) {
	first := newUpstream(t).subject(t, "pool")
	for _, s := range []subject{first, refreshed(t, first)} {
		if got := get(t, s.clone(t), "/pool"); got != "<nil>" {
			t.Errorf("the pool had something %s", got)
		}
	}
}

func TestEachCloneHasItsOwnHostName(t *testing.T) {
	s, hosts, ids := unruly(t), map[string]bool{}, map[int]bool{}
	for range 3 {
		var host string
		var id int
		scan(t, s.clone(t), "/process", &host, &id)
		hosts[host], ids[id] = true, true
	}
	if len(hosts) != 3 || len(ids) == 1 {
		t.Errorf("three clones had the names %v and the ids %v", hosts, ids)
	}
}

func TestHostNameThatIsReadBeforeTheSnapshotIsWarnedOf(t *testing.T) {
	for kind, want := range map[string]bool{"hostname": true, "": false} {
		fn, module := newUpstream(t).function(t, kind)
		var steps string
		_, warm, err := wasmtest.Runtime().Warm(t.Context(), fn, module, func(note runtime.Note) { steps += note.String() + "\n" })
		if err != nil {
			t.Fatal(err)
		}
		warm.Close()
		if strings.Contains(steps, "os.Hostname") != want {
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
	stop(t, s.clone(t))
	if len(u.take()) > 0 {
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
	newSubject(t, fn, module)
	if len(u.take()) != 1 {
		t.Error("an init function's call was not made once")
	}
}

func TestCallOnALaterRoundIsFoundAtDeploy(t *testing.T) {
	u := newUpstream(t)
	fn, module := u.function(t, "tenth")
	fn.BackgroundHosts = nil
	wantWarmError(t, t.Context(), fn, module, "background_hosts")
	if calls := u.take(); len(calls) > 0 {
		t.Errorf("the trial's calls were not held back: %q", calls)
	}
}

func TestHookThatDiesOfAHeldCallHidesNoLoopsCall(t *testing.T) {
	u, other := newUpstream(t), newUpstream(t)
	fn, module := u.function(t, "hook that exits beside another loop")
	fn.Env["OTHER"], fn.BackgroundHosts = other.URL, nil
	fn.AllowHosts = append(fn.AllowHosts, other.Listener.Addr().String())
	wantWarmError(t, t.Context(), fn, module, fmt.Sprintf("background_hosts: [%q, %q]", fn.AllowHosts[0], fn.AllowHosts[1]))
	if calls := append(u.take(), other.take()...); len(calls) > 0 {
		t.Errorf("a deploy that was refused made the calls %q", calls)
	}
}

func TestWarmUpMayCallOnlyWarmupHosts(t *testing.T) {
	u := newUpstream(t)
	for kind, sample := range map[string]string{"init": "/", "flush": "/", "": "/fetch?url=" + u.URL} {
		fn, module := u.function(t, kind)
		fn.Clone.WarmupHosts, fn.Sample.Path = nil, sample
		wantWarmError(t, t.Context(), fn, module, fmt.Sprintf("warmup_hosts: [%q]", fn.AllowHosts[0]))
	}
	u.take()
	fn, module := u.function(t, "job from start-up")
	fn.Clone.WarmupHosts = nil
	wantWarmError(t, t.Context(), fn, module, "warmup_hosts")
	if !slices.Equal(u.take(), []string{"/claim"}) {
		t.Error("a trial clone did the job that its parent had taken")
	}
	fn, module = u.function(t, "init") // a call that fails in a replica too brings nothing in
	fn.Clone.WarmupHosts, fn.AllowHosts, fn.BackgroundHosts = nil, nil, nil
	newSubject(t, fn, module)
}

func TestFunctionThatNeverRestsIsRefused(t *testing.T) {
	u := newUpstream(t)
	u.status.Store(-1)
	for kind, says := range map[string]string{"signal": "running goroutine", "ticker": "open call", "long poll from a hook": "open call"} {
		fn, module := u.function(t, kind)
		fn.WarmupTimeout, fn.Grace = 20*time.Second, 0
		wantWarmError(t, t.Context(), fn, module, says)
	}
}

func TestTimeoutCostsNoOtherRequestsWork(t *testing.T) {
	t.Parallel()
	u := newUpstream(t)
	s := u.subject(t, "")
	s.fn.Timeout, s.fn.Grace = 4*time.Second, 8*time.Second
	clone := s.clone(t)
	get(t, clone, "/after?ms=21000&url="+u.URL+"/receipt") // a second after the handler has been given up
	<-timeOut(t, clone, "/sleep?ms=3600000").Over
	stop(t, clone)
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
