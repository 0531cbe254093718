package wasm_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

// A till is a host that answers each call with its path, once it is opened.
type till struct {
	url     string
	entered chan struct{}
	open    func()
}

func newTill(t *testing.T, fn *manifest.Function) *till {
	opened := make(chan struct{})
	p := &till{entered: make(chan struct{}, 1024), open: sync.OnceFunc(func() { close(opened) })}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.entered <- struct{}{}
		<-opened
		fmt.Fprint(w, r.URL.Path)
	}))
	t.Cleanup(server.Close)
	t.Cleanup(p.open)
	p.url, fn.AllowHosts = server.URL, []string{server.Listener.Addr().String()}
	return p
}

// queue returns once that many buyers wait at the till. check opens it, and sees that each gets their own answer.
func (p *till) queue(t *testing.T, instance runtime.Instance, buyers int) (check func()) {
	var all sync.WaitGroup
	for buyer := range buyers {
		all.Go(func() {
			path := fmt.Sprint("/buyer-", buyer)
			if got, err := wasmtest.Get(instance, "/fetch?url="+p.url+path); string(got.Body) != path {
				t.Errorf("%s got %q and %v", path, got.Body, err)
			}
		})
	}
	eventually(t, "every buyer is at the till", func() bool { return len(p.entered) == buyers })
	return func() {
		p.open()
		all.Wait()
	}
}

func TestEachLaneWaitsForItsOwnCall(t *testing.T) {
	inBothWays(t, func(t *testing.T, adjust func(*manifest.Function)) {
		fn, module := wasmtest.Unruly(t)
		adjust(&fn)
		fn.Concurrency, fn.Timeout, fn.Deadline = 200, patience, patience
		till := newTill(t, &fn)
		instance := deployed(t, fn, module, 0).start(t)
		check := till.queue(t, instance, fn.Concurrency)
		if _, err := inLine(instance, "/count", nil, time.Millisecond); !errors.Is(err, runtime.ErrOccupied) {
			t.Errorf("a request beyond the lanes got %v", err)
		}
		check()
		if got := get(t, instance, "/count"); got != "1" {
			t.Errorf("%s were counted", got)
		}
	})
}

func TestRequestThatFailsCostsItsNeighboursNothing(t *testing.T) {
	s := unruly(t)
	s.fn.Concurrency = 4
	till := newTill(t, &s.fn)
	clone := s.clone(t)
	check := till.queue(t, clone, 2)
	watchful := startInLine(clone, "/hang-up")
	for _, uri := range []string{"/panic", "/goexit", "/bytes?n=2000000"} {
		if _, err := wasmtest.Get(clone, uri); !errors.Is(err, runtime.ErrBadResponse) {
			t.Errorf("%s gave %v", uri, err)
		}
	}
	for _, after := range []time.Duration{0, 20 * time.Millisecond} {
		ctx, cancel := context.WithTimeout(t.Context(), after)
		if _, err := clone.Invoke(ctx, nil, abi.AppendRequest(nil, "GET", "/hang-up", "test", nil, nil)); err != nil {
			t.Errorf("a request whose client left gave %v", err)
		}
		cancel()
	}
	get(t, clone, "/garbage?kb=100000")
	check()
	if len(watchful) > 0 {
		t.Errorf("a request ended with another's hang-up: %v", <-watchful)
	}
}

func TestStopWaitsForTheNeighboursOfARequestThatNeverReturns(t *testing.T) {
	s := unruly(t)
	s.fn.Concurrency, s.fn.Grace = 4, 2*patience
	till := newTill(t, &s.fn)
	clone := s.clone(t)
	err := wasm.Overrun(clone, abi.AppendRequest(nil, "GET", "/sleep?ms=3600000", "test", nil, nil), time.Millisecond)
	overdue, ok := errors.AsType[*runtime.Overdue](err)
	if !ok {
		t.Fatalf("the request gave %v", err)
	}
	check := till.queue(t, clone, 2)
	clone.Stop()
	<-overdue.Over
	if _, err := wasmtest.Get(clone, "/"); !errors.Is(err, runtime.ErrNotStarted) {
		t.Errorf("a later request got %v", err)
	}
	time.Sleep(50 * time.Millisecond) // in which a stop that did not wait would end it
	check()
	awaitGone(t, clone)
}

func TestOnlyTheRequestsThatAGuestHadCountAsStarted(t *testing.T) {
	s := unruly(t)
	s.fn.Concurrency = 4
	w := newWitness(t, &s)
	clone := s.clone(t)
	taken := startInLine(clone, w.uri("/wait"))
	<-w.entered
	must(syscall.Kill(clone.PID(), syscall.SIGSTOP))
	eventually(t, "it has stopped", func() bool { return processState(clone.PID()) == "T" })
	untaken := startInLine(clone, "/")
	time.Sleep(20 * time.Millisecond) // either order must give the same outcome
	clone.Kill()
	if a, b := <-taken, <-untaken; !errors.Is(a, runtime.ErrCrashed) || !errors.Is(b, runtime.ErrNotStarted) {
		t.Fatalf("the one that it had got %v, and the other %v", a, b)
	}
}

func TestGuestWithOneLaneIsRefusedMore(t *testing.T) {
	r, _ := loggedRuntime(t)
	fn := manifest.NewCloned("single")
	fn.Concurrency = 2
	module := assemble(t, `(module (memory (export "memory") 1) (func (export "forktree_handle") (param i32)))`)
	if _, _, err := r.Warm(t.Context(), fn, module, nil); !strings.Contains(fmt.Sprint(err), "leave concurrency out") {
		t.Errorf("got %v", err)
	}
}

// BenchmarkLanesBesideComputing is a round of 100 requests at once, in an instance where another computes all the while.
func BenchmarkLanesBesideComputing(b *testing.B) {
	s := unruly(b)
	s.fn.Concurrency = 101
	clone := s.clone(b)
	startInLine(clone, "/compute?ms=3600000")
	for b.Loop() {
		var round sync.WaitGroup
		for range 100 {
			round.Go(func() {
				if _, err := wasmtest.Get(clone, "/"); err != nil {
					b.Error(err)
				}
			})
		}
		round.Wait()
	}
}
