package wasm_test

import (
	"bytes"
	"fmt"
	"log/slog"
	oldrand "math/rand"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func (u *upstream) replicas(t *testing.T, background string) (manifest.Function, []byte) {
	fn, module := u.function(t, background)
	asReplicas(&fn)
	return fn, module
}

func TestReplicaStartsItselfWithItsOwnNamesAndSecrets(t *testing.T) {
	secret := func(string) ([]byte, error) { return []byte("sesame"), nil }
	r := value(wasm.New(wasm.Config{Log: slog.New(slog.DiscardHandler), Services: wasm.Services{Secret: secret}}))
	defer r.Close()
	u := newUpstream(t)
	fn, module := u.replicas(t, "lease")
	fn.Secrets = []string{"key"}
	s, seen := deployedOn(t, r, fn, module, 0), map[string]bool{}
	constant := fmt.Sprint(oldrand.New(oldrand.NewSource(20270105)).Uint64(), rand.NewPCG(1, 0xdecafbadc0ffee).Uint64(),
		rand.NewChaCha8([32]byte([]byte("the same seat map on each server"))).Uint64())
	for range 3 {
		u.take()
		spec := s.spec()
		replica := startOn(t, r, spec)
		if got, want := get(t, replica, "/self"), spec.ID+"/1 1 1\n"; got != want {
			t.Errorf("identity, AfterClone hooks run, and requests since BeforeSnapshot: got %q, want %q", got, want)
		}
		process := strings.TrimSpace(get(t, replica, "/process"))
		if got, want := get(t, replica, "/poster"), fmt.Sprintln(process, spec.ID+"/1", "sesame"); got != want {
			t.Errorf("its init function saw %q, want %q", got, want)
		}
		numbers := strings.Fields(get(t, replica, "/generators"))
		if got := strings.Join(numbers[4:], " "); got != constant {
			t.Errorf("the constant seeds gave %s, and here %s", got, constant)
		}
		for _, own := range []string{strings.Fields(process)[0], numbers[2], get(t, replica, "/random")} {
			if seen[own] {
				t.Errorf("two replicas had %s", own)
			}
			seen[own] = true
		}
		if calls := u.take(); len(calls) != 1 {
			t.Errorf("its start made the calls %q", calls)
		}
		if maps := value(os.ReadFile(fmt.Sprintf("/proc/%d/maps", replica.PID()))); bytes.Contains(maps, []byte("forktree-memory")) {
			t.Error("it maps the image's memory")
		}
	}
}

func TestEveryDeployedSnapshotGivesReplicasAndItsModule(t *testing.T) {
	inBothWays(t, func(t *testing.T, adjust func(*manifest.Function)) {
		u, r := newUpstream(t), wasmtest.Runtime()
		fn, module := u.function(t, "cache")
		adjust(&fn)
		s := deployed(t, fn, module, 0)
		if s.image.ID() == deployed(t, fn, module, 0).image.ID() {
			t.Error("two deploys gave the same snapshot")
		}
		fit := <-r.Fit(s.image.Manifest())
		if fit.Err != nil || fit.ColdOnly == fn.Cloned() || fit.Replica.Time <= 0 || fit.Replica.Bytes <= 0 {
			t.Errorf("its fit is %+v", fit)
		}
		if artifact, err := r.Artifact(t.Context(), s.image); err != nil || !bytes.Equal(artifact, module) {
			t.Errorf("the artifact has %d of %d bytes, and the error is %v", len(artifact), len(module), err)
		}
		u.later.Store(true)
		asReplicas(&s.fn)
		if got := get(t, s.start(t), "/quote"); got != "200" {
			t.Errorf("a replica quotes %s", got)
		}
		if clone, err := r.Clone(t.Context(), s.spec()); err == nil {
			end(clone)
		} else if fn.Cloned() || !strings.Contains(err.Error(), "only replicas") {
			t.Errorf("a clone gave %v", err)
		}
	})
}

func TestRefreshedSnapshotGivesNoReplicaThatLacksItsInput(t *testing.T) {
	s := refreshed(t, newUpstream(t).subject(t, "pool"))
	if _, err := wasmtest.Runtime().Start(t.Context(), s.spec()); !strings.Contains(fmt.Sprint(err), "holds no module") {
		t.Errorf("got %v", err)
	}
}

func TestReplicaWaitsForWhatItsStartLeavesGoing(t *testing.T) {
	fn, module := newUpstream(t).replicas(t, "load in a goroutine")
	if got := get(t, deployed(t, fn, module, 0).start(t), "/poster"); got != "100" {
		t.Errorf("it served %q", got)
	}
}

func TestProgramThatNeverRestsRunsAsReplicas(t *testing.T) {
	for _, kind := range []string{"long poll", "long poll from a hook", "signal"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			fn, module := newUpstream(t).replicas(t, kind)
			fn.WarmupTimeout, fn.Grace = 20*time.Second, 0
			var steps string
			contents, closer, err := wasmtest.Runtime().Package(t.Context(), fn, module, func(note runtime.Note) { steps += note.String() + "\n" })
			if err != nil {
				t.Fatal(err)
			}
			defer closer.Close()
			if !strings.Contains(steps, "will serve without waiting") {
				t.Errorf("the steps were\n%s", steps)
			}
			fn.WarmupTimeout = 24 * time.Hour // a replica that waited its share of this would outlast the test
			get(t, subject{fn, imagetest.New(t, contents)}.start(t), "/")
		})
	}
}

func TestReplicaThatCannotStartFailsItsDeploy(t *testing.T) {
	for says, spoil := range map[string]func(*manifest.Function){
		`"panic: on purpose"`:   func(fn *manifest.Function) { fn.Env["START"] = "panic" },
		"on purpose":            func(fn *manifest.Function) { fn.Env["START"] = "bad-clone" },
		"raise memory_limit_mb": func(fn *manifest.Function) { fn.Env["START"] = "hog" },
		"raise warmup_timeout":  func(fn *manifest.Function) { fn.Env["START"], fn.WarmupTimeout = "spin", 300*time.Millisecond },
		"status 502":            func(fn *manifest.Function) { fn.Sample.Path = "/fetch?url=http://127.0.0.1:1/" },
		"deadline above":        func(fn *manifest.Function) { fn.Sample.Path, fn.Deadline = "/sleep?ms=50", 10*time.Millisecond },
	} {
		fn, module := wasmtest.Unruly(t)
		asReplicas(&fn)
		spoil(&fn)
		if _, _, err := wasmtest.Runtime().Package(t.Context(), fn, module, nil); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("got %v, want an error with %q", err, says)
		}
		if left := children(); len(left) > 0 {
			t.Errorf("processes %v are left", left)
		}
	}
}

func TestDeployFinishesWhatItsTrialsTookOn(t *testing.T) {
	inBothWays(t, func(t *testing.T, adjust func(*manifest.Function)) {
		u := newUpstream(t)
		fn, module := u.function(t, "claims that a hook completes")
		adjust(&fn)
		deployed(t, fn, module, 0)
		calls := strings.Join(u.take(), " ")
		if claims := strings.Count(calls, "/claim"); claims == 0 || claims != strings.Count(calls, "/done") {
			t.Errorf("the deploy's calls were %s", calls)
		}
	})
}
