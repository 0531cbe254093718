package wasm_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/database"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/pgpool"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// A callerRig runs the guest in testdata/caller, beside a database and a host.
type callerRig struct {
	runtime runtime.Runtime
	module  []byte
	server  *database.Server
	host    *httptest.Server
	moved   atomic.Pointer[string] // the database's address, if it is no longer the server's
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
	r.server, err = database.Start(t.Context(), `CREATE TABLE sales (buyer text); CREATE TABLE jobs (id int);
		CREATE TABLE done (id int, worker text); CREATE TABLE prices (show text, price int, version bigserial)`)
	check()
	t.Cleanup(func() { r.server.Stop() })
	pools := pgpool.New("node", func(string) ([]byte, error) { return []byte(*cmp.Or(r.moved.Load(), &r.server.Address)), nil })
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
}

func (r *callerRig) function(key, value string) manifest.Function {
	fn := manifest.NewCloned("caller")
	fn.Env, fn.Timeout, fn.MaxBodyBytes = map[string]string{key: value}, patience, 16<<20
	fn.Databases, fn.AllowHosts = []string{"orders"}, []string{r.host.Listener.Addr().String()}
	fn.BackgroundHosts = append([]string{"orders"}, fn.AllowHosts...)
	fn.Clone.WarmupHosts = fn.BackgroundHosts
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

func (r *callerRig) exec(t *testing.T, statement string) {
	t.Helper()
	if _, err := r.server.Exec(t.Context(), statement); err != nil {
		t.Fatal(err)
	}
}

func (r *callerRig) ask(t *testing.T, query string) (answer string) {
	t.Helper()
	if err := r.server.QueryRow(t.Context(), query).Scan(&answer); err != nil {
		t.Fatal(err)
	}
	return answer
}

func (r *callerRig) checkRecipes(t *testing.T, adjust func(*manifest.Function)) {
	r.exec(t, "TRUNCATE sales, done, prices; INSERT INTO prices VALUES ('hamlet', 100)")
	r.exec(t, "INSERT INTO jobs SELECT generate_series(1, 20)")
	fn := r.function("RECIPES", "1")
	adjust(&fn)
	s := deployedOn(t, r.runtime, fn, r.module, time.Hour)
	r.exec(t, "UPDATE prices SET price = 200, version = DEFAULT; INSERT INTO jobs SELECT generate_series(21, 40)")
	var instances []runtime.Instance
	for buyer := range 3 {
		instances = append(instances, startOn(t, r.runtime, s.spec()))
		if got := get(t, instances[buyer], fmt.Sprint("/?show=hamlet&buyer=", buyer)); got != "200" {
			t.Errorf("a new instance quotes %s", got)
		}
	}
	eventually(t, "the jobs are done", func() bool { return r.ask(t, "SELECT count(*)::text FROM jobs") == "0" })
	for _, instance := range instances {
		if cutOff := stop(t, instance); cutOff != "" {
			t.Errorf("%q was cut off", cutOff)
		}
	}
	if got := r.ask(t, "SELECT count(*) || ' ' || count(DISTINCT id) FROM done WHERE worker <> ''"); got != "40 40" {
		t.Errorf("of 40 jobs, those done and those that differ are %s", got)
	}
	if got := r.ask(t, "SELECT string_agg(buyer, ',' ORDER BY buyer) FROM sales"); got != "0,1,2" {
		t.Errorf("the sales are %s", got)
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

	t.Run("recipes", func(t *testing.T) { inBothWays(t, r.checkRecipes) })

	t.Run("a database is held to warmup_hosts", func(t *testing.T) {
		fn := r.function("CACHE", "sql")
		fn.Clone.WarmupHosts = nil
		if _, err := r.deploy(t, fn); !strings.Contains(fmt.Sprint(err), "warmup_hosts: [orders]") {
			t.Errorf("got %v", err)
		}
	})

	t.Run("a cache is fresh in a replica, and in a clone whose hook reloads it", func(t *testing.T) {
		for _, through := range []string{"sql", "pool"} {
			for _, adjust := range []func(*manifest.Function){asReplicas, func(fn *manifest.Function) { fn.Env["RECIPE"] = "1" }} {
				r.exec(t, "TRUNCATE sales")
				fn := r.function("CACHE", through)
				adjust(&fn)
				s := deployedOn(t, r.runtime, fn, r.module, 0)
				r.exec(t, "INSERT INTO sales VALUES ('ann')")
				if got := get(t, startOn(t, r.runtime, s.spec()), "/"); got != "1" {
					t.Errorf("through %s, cloned %v: it counts %s", through, fn.Cloned(), got)
				}
			}
		}
	})

	t.Run("requests of one instance share no session, and do not deadlock", func(t *testing.T) {
		fn := r.function("TENANTS", "1")
		fn.Concurrency = 16
		instance := startOn(t, r.runtime, deployedOn(t, r.runtime, fn, r.module, 0).spec())
		var buyers sync.WaitGroup
		for lane := range fn.Concurrency {
			buyers.Go(func() {
				for round := range 5 {
					buyer := fmt.Sprint(lane, "-", round)
					if got, err := wasmtest.Get(instance, "/?buyer="+buyer); string(got.Body) != fmt.Sprintf(`%q "" <nil>`, buyer) {
						t.Errorf("%s got %s and %v", buyer, got.Body, err)
						return
					}
				}
			})
		}
		buyers.Wait()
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

// A rollback's trial blames a secret for any other failure.
func TestStartSaysIfAnotherReleaseHeldItsDatabaseConnections(t *testing.T) {
	t.Parallel()
	r := startCallerRig(t)
	deploy := func(statement string, timeout time.Duration) func() (runtime.Instance, error) {
		fn := r.function("HOOK", statement)
		fn.DatabaseConnections, fn.Timeout = 1, timeout
		clone, err := r.deploy(t, fn)
		if err != nil {
			t.Fatal(err)
		}
		return clone
	}
	hog, reader := deploy("SELECT pg_advisory_lock(1)", patience), deploy("SELECT count(*) FROM jobs", 20*time.Second)
	r.exec(t, "ALTER TABLE jobs RENAME TO gone")
	if _, err := reader(); err == nil || errors.Is(err, runtime.ErrNoPermit) {
		t.Errorf("with a connection and no table, the start ended in %v", err)
	}
	r.exec(t, "ALTER TABLE gone RENAME TO jobs")
	if _, err := hog(); err != nil {
		t.Fatal(err)
	}
	if _, err := reader(); !errors.Is(err, runtime.ErrNoPermit) {
		t.Errorf("with no connection, the start ended in %v", err)
	}
}

// startOnASilentDatabase returns why a clone failed. Its hook waits for half of the timeout, and the node's first connections for 10 s.
func startOnASilentDatabase(t *testing.T, timeout time.Duration) error {
	r := startCallerRig(t)
	fn := r.function("HOOK", "SELECT 1")
	fn.Timeout = timeout
	clone, err := r.deploy(t, fn)
	if err != nil {
		t.Fatal(err)
	}
	silent := httptest.NewUnstartedServer(nil)
	defer silent.Close()
	r.moved.Store(new("postgres://lab@" + silent.Listener.Addr().String() + "/postgres"))
	if _, err = clone(); err == nil {
		t.Fatal("the clone has started")
	}
	return err
}

func TestStartBlamesNoLimitForADatabaseThatNeverAnswers(t *testing.T) {
	t.Parallel()
	if err := startOnASilentDatabase(t, 36*time.Second); errors.Is(err, runtime.ErrNoPermit) {
		t.Errorf("the start ended in %v", err)
	}
}

func TestStartBlamesNoLimitWhileTheNodesFirstConnectionsHang(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "J2420")
	if err := startOnASilentDatabase(t, 14*time.Second); errors.Is(err, runtime.ErrNoPermit) {
		bug.Errorf("the start ended in %v", err)
	}
}
