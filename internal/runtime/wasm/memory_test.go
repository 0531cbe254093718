package wasm_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/sys/poll"
)

func awaitRetiring(t *testing.T, instance runtime.Instance) {
	t.Helper()
	eventually(t, "it asks to be replaced", func() bool { return poll.Closed(instance.Retiring()) })
}

func TestInstanceGrowsByAskingItsNodeAndEndsInGoodOrderNearItsLimit(t *testing.T) {
	inBothWays(t, func(t *testing.T, adjust func(*manifest.Function)) {
		u := newUpstream(t)
		fn, module := u.function(t, "hook")
		adjust(&fn)
		var granted atomic.Int64
		spec := deployed(t, fn, module, 0).spec()
		spec.Grow = func(bytes int64) bool { granted.Add(bytes); return true }
		r, log := loggedRuntime(t)
		instance := startOn(t, r, spec)
		mostMB := 16.0
		if fn.Cloned() {
			mostMB = 10
		}
		if private := privateMB(t, instance.PID()); private > mostMB && !raceDetector {
			t.Errorf("a fresh instance holds %.1f MB of its own", private)
		}
		want := placeOrders(t, instance, 3)
		get(t, instance, "/hoard?kb=150000")
		eventually(t, "the node has set it aside", func() bool { return granted.Load() >= 150000<<10-fn.DirtyBudgetBytes-16<<20 })
		if poll.Closed(instance.Retiring()) {
			t.Fatal("it asked to be replaced though it had room")
		}
		for !poll.Closed(instance.Retiring()) {
			get(t, instance, "/hoard?kb=1024")
		}
		if granted.Load() > fn.MemoryLimitBytes {
			t.Errorf("it asked for %d MB", granted.Load()>>20)
		}
		stop(t, instance)
		if !slices.Equal(u.takeBuyers(), want) {
			t.Error("its buffer was not flushed")
		}
		eventually(t, "it is logged", log.has("nearly at memory_limit_mb"))
	})
}

func TestInstanceThatItsNodeHasNoMemoryForAsksToBeReplaced(t *testing.T) {
	s := unruly(t)
	for _, uri := range []string{"/hoard?kb=100000", "/hoard-later?ms=50"} {
		spec := s.spec()
		spec.Grow = func(int64) bool { return false }
		clone := startOn(t, wasmtest.Runtime(), spec)
		get(t, clone, uri)
		awaitRetiring(t, clone)
	}
}

func TestGarbageAloneNeedsNoMoreThanTheFirstReservation(t *testing.T) {
	s := unruly(t)
	spec := s.spec()
	spec.Grow = nil
	clone := startOn(t, wasmtest.Runtime(), spec)
	for range 2 * s.fn.MemoryLimitBytes >> 20 {
		get(t, clone, "/garbage?kb=1024")
	}
	if poll.Closed(clone.Retiring()) && !raceDetector {
		t.Errorf("it asked to be replaced, with %.0f MB of its own", privateMB(t, clone.PID()))
	}
}

// This guest has the imports and the export of release 0.2's Go SDK, and like that it takes memory for each request.
const legacyGuest = `(module
	(import "forktree" "respond" (func $respond (param i32 i32)))
	(import "forktree" "idempotent" (func (result i32)))
	(import "forktree" "may_be_stale" (func (param i32 i32) (result i32)))
	(import "forktree" "may_repeat" (func (param i32 i32) (result i32)))
	(import "forktree" "go_constant" (func (param i32 i32) (result i32)))
	(import "forktree" "go_seed" (func (param i32) (result i32)))
	(import "forktree" "go_common" (func (param i32) (result i32)))
	(import "forktree" "go_rehearsal" (func (result i32)))
	(import "forktree" "retire" (func))
	(memory (export "memory") 1)
	(data (i32.const 100) "\c8\00\00\00" "\00\00\00\00" "\00\00\00\00")
	(func (export "forktree_loops") (param i32))
	(func (export "forktree_handle") (param i32)
		(drop (memory.grow (i32.const 16)))
		(call $respond (i32.const 100) (i32.const 12))))`

func TestLegacyGuestIsReplacedAfterFourBudgets(t *testing.T) {
	r := value(wasm.New(wasm.Config{}))
	defer r.Close()
	fn := manifest.NewCloned("legacy")
	fn.DirtyBudgetBytes = 10 << 20
	clone := startOn(t, r, deployedOn(t, r, fn, assemble(t, legacyGuest), 0).spec())
	for range 40 {
		get(t, clone, "/")
	}
	time.Sleep(50 * time.Millisecond)
	if poll.Closed(clone.Retiring()) {
		t.Error("it asked to be replaced too soon")
	}
	get(t, clone, "/")
	awaitRetiring(t, clone)
}
