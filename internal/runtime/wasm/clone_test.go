package wasm_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

func TestRequestAndResponseCrossIntact(t *testing.T) {
	clone := unruly(t).clone(t)
	for _, size := range []int{0, 1, 16 << 10, 900 << 10} {
		body := bytes.Repeat([]byte{'b'}, size)
		answer, err := clone.Invoke(context.Background(), []byte("kept"), abi.AppendRequest(nil, "PUT", "/a?b=c", "host", http.Header{"Echo": {"1", "2"}}, body))
		if err != nil || !bytes.HasPrefix(answer, []byte("kept")) {
			t.Fatalf("answer %.20q, error %v", answer, err)
		}
		response, err := abi.ParseResponse(answer[4:])
		if err != nil || string(response.Body) != "PUT host /a?b=c\n"+string(body) || fmt.Sprint(response.Header) != "[{Echo 1} {Echo 2}]" {
			t.Fatalf("with %d bytes: header %v, body %.40q, error %v", size, response.Header, response.Body, err)
		}
	}
}

func TestRandomNumbersNeverRepeat(t *testing.T) {
	s := unruly(t)
	seen := map[string]bool{}
	for range 3 {
		clone := s.clone(t)
		for range 3 {
			for source, number := range strings.Fields(get(t, clone, "/random")) {
				if seen[number] {
					t.Errorf("%s gave %s twice", []string{"math/rand", "math/rand/v2", "crypto/rand", "maphash"}[source], number)
				}
				seen[number] = true
			}
		}
	}
}

func TestEachCloneStartsFromTheSnapshot(t *testing.T) {
	s := unruly(t)
	for range 2 {
		spec := s.spec()
		if got, want := get(t, startOn(t, wasmtest.Runtime(), spec), "/self"), spec.ID+"/1 1 1\n"; got != want {
			t.Errorf("identity, hooks run and requests seen: got %q, want %q", got, want)
		}
	}
}

func TestOwnGeneratorsDifferInEachCloneWhateverTheirSeed(t *testing.T) {
	s, seen := unruly(t), map[string]bool{}
	for range 3 {
		for i, number := range strings.Fields(get(t, s.clone(t), "/generators")) {
			if seen[number] {
				t.Errorf("generator %d gave %s in two clones", i, number)
			}
			seen[number] = true
		}
	}
}

func TestBytesLeftOverFromAReadAtStartUpReachNoClone(t *testing.T) {
	s := unruly(t)
	first, second := strings.Fields(get(t, s.clone(t), "/leftovers")), strings.Fields(get(t, s.clone(t), "/leftovers"))
	for i, reader := range []string{"rand.Read", "a Rand with the program's source", "a Rand that has drawn since"} {
		if first[i] == second[i] {
			t.Errorf("%s gave %s in two clones", reader, first[i])
		}
	}
}

func TestClocksNeverGoBack(t *testing.T) {
	fn, module := wasmtest.Unruly(t)
	began := time.Now()
	contents := wasmtest.Warm(t, fn, module)
	// Pretend that the snapshot came from a machine whose clock is an hour ahead.
	var state wire.State
	if err := json.Unmarshal(contents.State, &state); err != nil {
		t.Fatal(err)
	}
	state.Wall += time.Hour
	ahead := contents
	ahead.State, _ = json.Marshal(state)

	for _, contents := range []snapshot.Contents{contents, ahead} {
		clone := subject{fn, imagetest.New(t, contents)}.clone(t)
		var leastMonotonic, leastWall time.Duration
		for range 3 {
			var monotonic, wall time.Duration // both since the snapshot
			scan(t, clone, "/clock", &monotonic, &wall)
			if monotonic < leastMonotonic || wall < leastWall {
				t.Fatalf("the clocks read %v and %v, want at least %v and %v", monotonic, wall, leastMonotonic, leastWall)
			}
			if age := time.Since(began); wall > age {
				t.Fatalf("the wall clock is %v ahead of this machine's", wall-age)
			}
			get(t, clone, "/sleep?ms=20")
			leastMonotonic, leastWall = monotonic+20*time.Millisecond, wall+19*time.Millisecond
		}
	}
}

// A function may turn its collector back on. A cycle must then be able to end,
// though no goroutine runs between requests.
func TestCollectorDoesNotStall(t *testing.T) {
	fn, module := wasmtest.Unruly(t)
	fn.Env["START"] = "holes" // enough objects for a cycle to span many requests
	fn.DirtyBudgetBytes = fn.MemoryLimitBytes
	fn.Timeout = patience
	clone := newSubject(t, fn, module).clone(t)
	get(t, clone, "/collect")
	for range fn.MemoryLimitBytes / (64 << 10) { // it runs out of memory unless cycles end
		get(t, clone, "/garbage?kb=64")
	}
	t.Log("collections, and bytes of memory:", get(t, clone, "/memory"))
}

func TestSmallObjectsDoNotDirtyTheOldHeap(t *testing.T) {
	fn, module := wasmtest.Unruly(t)
	fn.Env["START"] = "holes"
	fn.DirtyBudgetBytes = fn.MemoryLimitBytes
	clone := newSubject(t, fn, module).clone(t)
	before := privateMB(t, clone.PID())
	get(t, clone, "/crumbs")
	grew := privateMB(t, clone.PID()) - before
	t.Logf("0.5 MB of small objects cost %.1f MB", grew)
	if grew > 8 {
		t.Error("they went into gaps all over the shared heap")
	}
}

func TestInstanceCanBeCountedFromOutside(t *testing.T) {
	s := unruly(t)
	pid := s.clone(t).PID()
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for _, name := range []string{"memfd:forktree:" + s.image.Manifest().ID().String(), "memfd:forktree-memory"} {
		if !bytes.Contains(maps, []byte(name)) {
			t.Errorf("its maps do not show %s", name)
		}
	}
	if group, _ := syscall.Getpgid(pid); group != syscall.Getpgrp() {
		t.Error("it left the node's process group")
	}
}

func TestEveryThreadIsConfined(t *testing.T) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", unruly(t).clone(t).PID()))
	filters := func(path string) (n int) {
		status, _ := os.ReadFile(path)
		_, rest, _ := strings.Cut(string(status), "Seccomp_filters:")
		fmt.Sscan(rest, &n)
		return n
	}
	for _, thread := range threads {
		if added := filters(thread) - filters("/proc/self/status"); added != 2 {
			t.Errorf("%s shows %d filters of its own, want both of the sandbox's", thread, added)
		}
	}
}

func TestCloseEndsEveryProcess(t *testing.T) {
	s := unruly(t)
	r, err := wasm.New(wasm.Config{Waiting: 2})
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "two processes wait", func() bool { return len(children()) == 2 })
	waiting := children()
	var clone runtime.Instance
	eventually(t, "a waiting process is used", func() bool {
		if clone, err = r.Clone(t.Context(), s.spec()); err != nil {
			t.Fatal(err)
		}
		return slices.Contains(waiting, strconv.Itoa(clone.PID()))
	})
	get(t, clone, "/")
	r.Close()
	if left := children(); len(left) > 0 {
		t.Errorf("processes %v outlived the runtime", left)
	}
	if _, err := r.Clone(t.Context(), s.spec()); err == nil {
		t.Error("a closed runtime made a clone")
	}
}

func TestCancelledCloneLeavesNoProcess(t *testing.T) {
	fn, module := wasmtest.Unruly(t)
	s := subject{fn, imagetest.Empty(t, wasmtest.Warm(t, fn, module)).Image}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := wasmtest.Runtime().Clone(ctx, s.spec()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v from an image that never arrives", err)
	}
	if left := children(); len(left) > 0 {
		t.Errorf("processes %v are left", left)
	}
}

// children lists the ids of the test's child processes.
func children() (pids []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		if status, _ := os.ReadFile(path); bytes.Contains(status, fmt.Appendf(nil, "\nPPid:\t%d\n", os.Getpid())) {
			pids = append(pids, filepath.Base(filepath.Dir(path)))
		}
	}
	return pids
}
