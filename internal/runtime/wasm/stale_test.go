package wasm_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testenv"
)

// cachedPrice returns a function that has loaded the price, and says when a payment has been made.
// While the price is 0, its host fails.
func cachedPrice(t *testing.T, kind string) (s subject, price *atomic.Int32, paid *atomic.Bool) {
	price, paid = new(atomic.Int32), new(atomic.Bool)
	u := &upstream{Server: httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		paid.CompareAndSwap(false, r.URL.Path == "/pay")
		if quoted := r.FormValue("price"); quoted != "" && quoted != fmt.Sprint(price.Load()) {
			t.Errorf("%s was paid", quoted)
		}
		if r.URL.Path == "/token" {
			fmt.Fprintf(w, `{"access_token":"%d"}`, time.Now().UnixNano())
			return
		}
		if format, found := map[string]string{
			"/settings": `{"map":{"access_token":"public"},"price":%d}`,
			"/key":      `{"access_token":"%d"}`,
			"/grant":    `{"access_token":"public","expires_in":60,"price":%d}`,
		}[r.URL.Path]; found {
			fmt.Fprintf(w, format, price.Load())
			return
		}
		if price.Load() == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, price.Load())
	}))}
	t.Cleanup(u.Close)
	price.Store(100)
	return u.subject(t, kind), price, paid
}

func TestRequestThatOvertakesTheFirstReloadGetsNoOldData(t *testing.T) {
	for _, kind := range []string{"cache", "cache by POST", "cache behind a token", "cache of settings", "cache on first use"} {
		t.Run(kind, func(t *testing.T) {
			s, price, paid := cachedPrice(t, kind)
			if got := get(t, s.clone(t), "/quote?reload=1"); got != "100" {
				t.Errorf("before the change the price was %q", got)
			}
			price.Store(200)
			for _, uri := range []string{"/quote?reload=1", "/quote?reload=1&pay=1", "/quote?reload=1&pay=aside", "/quote?reload=1&pay=nested", "/quote?reserve=report&reload=1&pay=1"} {
				clone := s.clone(t)
				if response, err := wasmtest.Get(clone, uri); !errors.Is(err, runtime.ErrBadResponse) || paid.Load() {
					t.Errorf("%s: got %q and %v; paid: %v", uri, response.Body, err, paid.Load())
				}
				if got := get(t, clone, "/quote?reload=1"); got != "200" {
					t.Errorf("%s: the next request got %q", uri, got)
				}
			}
		})
	}
}

func TestIdempotentRequestThatOvertakesTheFirstReloadGetsTheNewData(t *testing.T) {
	s, price, _ := cachedPrice(t, "cache")
	s.fn.Idempotent = true
	price.Store(200)
	for _, uri := range []string{"/quote?reload=1", "/quote?reserve=1&reload=1&pay=1", "/quote?reload=1&pay=aside"} {
		if got := get(t, s.clone(t), uri); got != "200" {
			t.Errorf("%s: got %q", uri, got)
		}
	}
}

func TestRequestThatCallsBeforeItReadsACacheGetsNoOldData(t *testing.T) {
	s, price, _ := cachedPrice(t, "cache")
	price.Store(200)
	if response, _ := wasmtest.Get(s.clone(t), "/quote?reserve=1&reload=1"); string(response.Body) == "100" {
		t.Errorf("a new life quoted the deploy's price")
	}
}

func TestRequestThatWaitsForWhatStartUpReadTooIsAnswered(t *testing.T) {
	for _, kind := range []string{"cache", "cache by POST"} {
		s, price, paid := cachedPrice(t, kind)
		price.Store(200)
		for _, uri := range []string{"/quote?live=1", "/quote?reserve=1&live=1"} {
			if got := get(t, s.clone(t), uri); got != "200" {
				t.Errorf("%s, %s: got %q", kind, uri, got)
			}
		}
		price.Store(100)
		if get(t, s.clone(t), "/quote?pay=aside"); !paid.Load() {
			t.Errorf("%s: a request that reloads nothing did not pay", kind)
		}
	}
}

func TestRequestThatComputesIsGivenWhatTheReloadBringsMeanwhile(t *testing.T) {
	s, price, _ := cachedPrice(t, "cache")
	price.Store(200)
	// On crowded cores the host may take longer than the request computes, which is J61.
	eventually(t, "a new life has quoted the new price", func() bool {
		response, _ := wasmtest.Get(s.clone(t), "/quote?reload=1&think=first&pay=rested")
		return string(response.Body) == "200"
	})
	if got := get(t, s.clone(t), "/quote?live=1&think=1"); got != "200" {
		t.Errorf("a request that then waits for its own fetch got %q", got)
	}
}

func TestRequestThatComputesPastTheFirstReloadGetsNoOldData(t *testing.T) {
	bug := testenv.KnownBug(t, "J61")
	s, price, _ := cachedPrice(t, "cache")
	till := newUpstream(t)
	s.fn.AllowHosts = []string{s.fn.AllowHosts[0], till.Listener.Addr().String()}
	price.Store(200)
	for _, pay := range []string{"", "1", "nested"} {
		if response, _ := wasmtest.Get(s.clone(t), "/quote?reload=1&think=1&pay="+pay+"&to="+till.URL); string(response.Body) == "100" {
			bug.Errorf("pay=%s: a new life quoted the deploy's price", pay)
		}
	}
}

func TestRequestThatComputesPastTheFirstQueryGetsNoOldData(t *testing.T) {
	r := startCallerRig(t)
	bug := testenv.KnownBug(t, "J61")
	for _, through := range []string{"sql", "pool"} {
		clone, err := r.deploy(t, r.function("CACHE", through))
		if err == nil {
			_, err = r.server.Exec(t.Context(), "INSERT INTO sales VALUES ('ann')")
		}
		if err != nil {
			t.Fatal(err)
		}
		instance, err := clone()
		if err != nil {
			t.Fatal(err)
		}
		if response, _ := wasmtest.Get(instance, "/?reload=1&think=1&buyer=bob"); string(response.Body) == "0" {
			bug.Errorf("%s: a new life gave the deploy's count", through)
		}
		if _, err := r.server.Exec(t.Context(), "DELETE FROM sales"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLifeWhoseFirstReloadFailsEnds(t *testing.T) {
	s, price, _ := cachedPrice(t, "cache")
	clone := s.clone(t)
	price.Store(0)
	if response, err := wasmtest.Get(clone, "/quote?reload=1"); !errors.Is(err, runtime.ErrBadResponse) {
		t.Errorf("got %q and %v", response.Body, err)
	}
	if clone.(runtime.Recoverer).Recovering() == nil {
		t.Error("the life goes on, with a cache that believes that it has just tried")
	}
}

func TestCacheFromADatabaseGivesNoOldData(t *testing.T) {
	r := startCallerRig(t)
	for _, through := range []string{"sql", "pool"} {
		t.Run(through, func(t *testing.T) {
			clone, err := r.deploy(t, r.function("CACHE", through))
			must := func(_ any, err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			must(nil, err)
			life := func() runtime.Instance {
				instance, err := clone()
				must(nil, err)
				return instance
			}
			if got := get(t, life(), "/?reload=1&buyer=ann"); got != "0" {
				t.Errorf("before the change it said %q", got)
			}
			for _, uri := range []string{"/?reload=1", "/?reload=1&buyer=bob", "/?first=1&reload=1&buyer=bob"} {
				instance := life()
				if response, err := wasmtest.Get(instance, uri); !errors.Is(err, runtime.ErrBadResponse) {
					t.Errorf("%s: got %q and %v", uri, response.Body, err)
				}
				if got := get(t, instance, "/"); got != "1" {
					t.Errorf("%s: the next request got %q", uri, got)
				}
			}
			for _, uri := range []string{"/?reload=1&await=1", "/?reload=1&think=1&await=1"} {
				if got := get(t, life(), uri); got != "1" {
					t.Errorf("%s: a request that waits for its own query got %q", uri, got)
				}
			}
			must(r.server.Exec(t.Context(), "DELETE FROM sales"))
		})
	}
}

func TestTickersReloadFromADatabaseFailsNoRequest(t *testing.T) {
	r := startCallerRig(t)
	fn := r.function("CACHE", "a ticker")
	fn.Grace = time.Second // so that the life begins before the first tick
	clone, err := r.deploy(t, fn)
	if err == nil {
		_, err = r.server.Exec(t.Context(), "INSERT INTO sales VALUES ('ann')")
	}
	var instance runtime.Instance
	if err == nil {
		instance, err = clone()
	}
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "the ticker has reloaded", func() bool { return get(t, instance, "/") == "1" })
}

func TestReloadThatWaitsFirstOrFollowsAWriteGivesNoOldData(t *testing.T) {
	bug := testenv.KnownBug(t, "J61")
	s, price, _ := cachedPrice(t, "cache")
	price.Store(200)
	for _, uri := range []string{"/quote?reload=later", "/quote?reserve=write&reload=1", "/quote?reload=1&pay=rested"} {
		if response, _ := wasmtest.Get(s.clone(t), uri); string(response.Body) == "100" {
			bug.Errorf("%s: a new life quoted the deploy's price", uri)
		}
	}
}

func TestWorkThatAFailedRequestLeftHasNoOldData(t *testing.T) {
	bug := testenv.KnownBug(t, "J61")
	s, price, _ := cachedPrice(t, "cache")
	till := newUpstream(t)
	s.fn.Idempotent, s.fn.AllowHosts = true, []string{s.fn.AllowHosts[0], till.Listener.Addr().String()}
	price.Store(200)
	clone := s.clone(t)
	quoted := get(t, clone, "/quote?reload=1&pay=later&to="+till.URL)
	stop(t, clone)
	if paid := till.takeBuyers(); slices.Contains(paid, "100") {
		bug.Errorf("the buyer was told %s, and %s were paid", quoted, paid)
	}
}

func TestCacheThatLooksLikeATokenGivesNoOldData(t *testing.T) {
	for _, kind := range []string{"cache of a token", "cache beside a token"} {
		t.Run(kind, func(t *testing.T) {
			bug := testenv.KnownBug(t, "J61")
			s, price, _ := cachedPrice(t, kind)
			price.Store(200)
			clone := s.clone(t)
			if response, _ := wasmtest.Get(clone, "/quote?reload=1"); string(response.Body) == "100" {
				bug.Errorf("a new life answered with the deploy's data")
			}
			eventually(t, "it has reloaded", func() bool {
				response, _ := wasmtest.Get(clone, "/quote?reload=1")
				return string(response.Body) == "200"
			})
		})
	}
}

func TestRequestThatIsHungUpOnBeforeTheFirstReloadEndsPaysNoOldPrice(t *testing.T) {
	var isDeployed, paid atomic.Bool
	ctx, hangUp := context.WithCancel(t.Context())
	u := &upstream{Server: httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/pay" {
			paid.Store(true)
		} else if isDeployed.Load() {
			hangUp()
			time.Sleep(time.Second)
		}
		fmt.Fprint(w, isDeployed.Load())
	}))}
	t.Cleanup(u.Close)
	clone := u.subject(t, "cache").clone(t)
	isDeployed.Store(true)
	_, _ = clone.Invoke(ctx, nil, abi.AppendRequest(nil, "GET", "/quote?reload=1&pay=1", "test", nil, nil)) // it may fail
	if paid.Load() {
		t.Error("the deploy's price was paid")
	}
}
