package wasm_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/image/imagetest"
	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/pgpool"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testenv"
)

// A callerRig runs the guest in testdata/caller, beside a database and a host.
type callerRig struct {
	runtime runtime.Runtime
	module  []byte
	server  *database.Server
	host    *httptest.Server

	mu       sync.Mutex
	statuses []int // for the host's next calls; after them it answers 200
}

func startCallerRig(t *testing.T) *callerRig {
	testenv.Need(t, database.Installed(), database.Needs)
	r := &callerRig{}
	var err error
	check := func() {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	r.server, err = database.Start(t.Context(), `CREATE SEQUENCE tries; CREATE TABLE sales (buyer text);
		CREATE FUNCTION price(show int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			IF nextval('tries') = 1 THEN RAISE lock_not_available; END IF; RETURN show; END $$`)
	check()
	t.Cleanup(func() { r.server.Stop() })
	pools := pgpool.New("node", func(string) ([]byte, error) { return []byte(r.server.Address), nil })
	t.Cleanup(pools.Close)
	r.runtime, err = wasm.New(wasm.Config{Log: slog.New(slog.DiscardHandler), Services: wasm.Services{Databases: pools}})
	check()
	t.Cleanup(func() { r.runtime.Close() })
	r.module, err = wasm.Build(context.Background(), "testdata/caller", manifest.NewCloned("caller"))
	check()
	r.host = httptest.NewServer(http.HandlerFunc(r.answer))
	t.Cleanup(r.host.Close)
	return r
}

func (r *callerRig) answer(w http.ResponseWriter, request *http.Request) {
	io.Copy(io.Discard, request.Body)
	if request.URL.Path == "/download" {
		w.Write(make([]byte, 15<<20))
	}
	if request.URL.Path != "/" {
		<-request.Context().Done()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.statuses) > 0 {
		w.WriteHeader(r.statuses[0])
		r.statuses = r.statuses[1:]
	}
}

func (r *callerRig) function(key, value string) manifest.Function {
	fn := manifest.NewCloned("caller")
	fn.Env, fn.Timeout, fn.MaxBodyBytes = map[string]string{key: value}, patience, 16<<20
	fn.Databases, fn.AllowHosts = []string{"orders"}, []string{r.host.Listener.Addr().String()}
	fn.BackgroundHosts = append([]string{"orders"}, fn.AllowHosts...)
	fn.RepeatingJobs = fn.BackgroundHosts
	return fn
}

// deploy returns the means to make clones, or why it was refused.
func (r *callerRig) deploy(t *testing.T, fn manifest.Function) (clone func() (runtime.Instance, error), refusal error) {
	contents, closer, err := r.runtime.Warm(t.Context(), fn, r.module, nil)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { closer.Close() })
	s := subject{fn, imagetest.New(t, contents)}
	return func() (runtime.Instance, error) {
		instance, err := r.runtime.Clone(t.Context(), s.spec())
		if err == nil {
			t.Cleanup(func() { end(instance) })
		}
		return instance, err
	}, nil
}

func (r *callerRig) instance(t *testing.T) runtime.Instance {
	clone, err := r.deploy(t, r.function("START", ""))
	var instance runtime.Instance
	if err == nil {
		instance, err = clone()
	}
	if err != nil {
		t.Fatal(err)
	}
	return instance
}

// salesOfALife sends a shop 15 buyers, and ends it.
func (r *callerRig) salesOfALife(t *testing.T, path string) (sales, cutOff string) {
	return r.salesOf(t, r.function("SHOP", r.host.URL), path)
}

func (r *callerRig) salesOf(t *testing.T, fn manifest.Function, path string) (sales, cutOff string) {
	fn.Grace = manifest.MaxGrace
	clone, err := r.deploy(t, fn)
	if err != nil {
		t.Fatal(err)
	}
	instance, err := clone()
	if err != nil {
		t.Fatal(err)
	}
	for buyer := range 15 {
		get(t, instance, fmt.Sprint(path, "?buyer=", buyer))
	}
	cutOff = stop(t, instance)
	tag, err := r.server.Exec(t.Context(), "DELETE FROM sales")
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimPrefix(fmt.Sprint(tag), "DELETE "), cutOff
}

func TestReloadsStatementsDoNotHideThoseOfALoopThatBeganLater(t *testing.T) {
	r := startCallerRig(t)
	for _, path := range []string{"/first-use", "/hook"} {
		if sales, cutOff := r.salesOfALife(t, path); sales != "15" || cutOff != "" {
			t.Errorf("%s: %s rows were stored for 15 buyers, and %q was cut off", path, sales, cutOff)
		}
	}
}

func TestReloadsStatementsDoNotHideThoseOfALoopsGoroutines(t *testing.T) {
	if sales, cutOff := startCallerRig(t).salesOfALife(t, "/delegated"); sales != "15" || cutOff != "" {
		t.Errorf("%s of 15 sales were stored, and %q was cut off", sales, cutOff)
	}
}

func TestSlowBatcherThatSharesAHelperWithAReloadIsEmptiedOrCounted(t *testing.T) {
	r := startCallerRig(t)
	if sales, cutOff := r.salesOf(t, r.function("BATCHES", "1"), "/queue"); sales != "15" || cutOff != "" {
		t.Errorf("%s of 15 sales were stored, and %q was cut off", sales, cutOff)
	}
}

func TestQueueUnderALockIsStoredBesideAReload(t *testing.T) {
	r := startCallerRig(t)
	for _, path := range []string{"/beside", "/hourly", "/delegated"} {
		if sales, cutOff := r.salesOf(t, r.function("LOCKED", "1"), path); sales != "15" || cutOff != "" {
			t.Errorf("%s: %s rows were stored for 15 buyers, and %q was cut off", path, sales, cutOff)
		}
	}
}

func TestCallsToHostsAndDatabases(t *testing.T) {
	r := startCallerRig(t)

	t.Run("a lock from start-up is not inherited", func(t *testing.T) {
		if _, err := r.deploy(t, r.function("START", "SELECT pg_try_advisory_lock(1)")); err == nil || !strings.Contains(err.Error(), "an advisory lock in the database orders") {
			t.Errorf("a leader's deploy gives %v", err)
		}
		if _, err := r.deploy(t, r.function("START", "BEGIN; SELECT pg_try_advisory_xact_lock(1); COMMIT")); err != nil {
			t.Errorf("a lock for one round of work is refused: %v", err)
		}
	})

	t.Run("only the same call makes a failed reload good", func(t *testing.T) {
		for _, c := range []struct {
			steps  string
			status int
			fails  string
		}{
			{"URL/?show=a|URL/?show=b", 503, "status 503"},
			{"URL/ Show a|URL/ Show b", 503, "status 503"},
			{"URL/?show=a Traceparent 1|URL/?show=a Traceparent 2", 503, ""},
			{"URL/ Authorization old|URL/ Authorization new", 401, ""},
			{"SELECT price(1)|SELECT price(2)", 0, "SQLSTATE 55P03"},
			{"SELECT price(1)|SELECT price(1)", 0, ""},
		} {
			r.server.Exec(t.Context(), "SELECT setval('tries', 2)")
			clone, err := r.deploy(t, r.function("EACH_LIFE", strings.ReplaceAll(c.steps, "URL", r.host.URL)))
			if err == nil {
				_, err = r.server.Exec(t.Context(), "SELECT setval('tries', 1, false)")
			}
			if err != nil {
				t.Fatal(err)
			}
			if r.mu.Lock(); c.status != 0 {
				r.statuses = []int{c.status}
			}
			r.mu.Unlock()
			if _, err := clone(); (err == nil) != (c.fails == "") || !strings.Contains(fmt.Sprint(err), c.fails) {
				t.Errorf("when the first of %q fails, the start gives %v", c.steps, err)
			}
		}
	})

	shop := func(t *testing.T) runtime.Instance {
		prices := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, rand.Text()) }))
		t.Cleanup(prices.Close)
		fn := r.function("SHOP", prices.URL)
		fn.AllowHosts, fn.Grace = append(fn.AllowHosts, prices.Listener.Addr().String()), manifest.MaxGrace
		clone, err := r.deploy(t, fn)
		var instance runtime.Instance
		if err == nil {
			instance, err = clone()
		}
		if err != nil {
			t.Fatal(err)
		}
		return instance
	}
	wantSales := func(t *testing.T, count int) {
		if got, err := r.server.Exec(t.Context(), "DELETE FROM sales"); err != nil || fmt.Sprint(got) != fmt.Sprint("DELETE ", count) {
			t.Errorf("got %v and %v, want %d sales", got, err, count)
		}
	}

	t.Run("a reload's statements do not hide another loop's", func(t *testing.T) {
		instance := shop(t)
		for buyer := range 15 {
			get(t, instance, fmt.Sprint("/queue?buyer=", buyer))
		}
		if cutOff := stop(t, instance); cutOff != "" {
			t.Errorf("%q was cut off", cutOff)
		}
		wantSales(t, 15)
	})

	t.Run("a request that overtakes the first reload stores nothing", func(t *testing.T) {
		if _, err := wasmtest.Get(shop(t), "/buy?buyer=ann"); !errors.Is(err, runtime.ErrBadResponse) {
			t.Errorf("got %v", err)
		}
		wantSales(t, 0)
	})

	t.Run("calls that wait hold up only their like", func(t *testing.T) {
		instance := r.instance(t)
		for _, query := range []string{"n=200", "n=300&leave=1&url=" + r.host.URL + "/stall", "n=3"} {
			if got := get(t, instance, "/?"+query); got != "<nil>" {
				t.Errorf("%s: %s", query, got)
			}
		}
	})

	t.Run("the bodies of open calls are bounded", func(t *testing.T) {
		for _, query := range []string{"n=12&kb=15000&url=" + r.host.URL + "/stall", "n=12&url=" + r.host.URL + "/download"} {
			fn := r.function("START", "")
			fn.DirtyBudgetBytes = 1 << 30
			clone, err := r.deploy(t, fn)
			if err != nil {
				t.Fatal(err)
			}
			instance, err := clone()
			if err != nil {
				t.Fatal(err)
			}
			if got := get(t, instance, "/?"+query); !strings.Contains(got, "fewer large calls") {
				t.Errorf("%s: %s", query, got)
			}
			end(instance)
		}
	})
}
