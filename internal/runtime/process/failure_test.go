package process_test

import (
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

func TestWarmFailsWithCauseAndCure(t *testing.T) {
	before := func(code string) func(*manifest.Function) {
		return func(fn *manifest.Function) { fn.Env["BEFORE"] = code }
	}
	processtest.Need(t, "unruly")
	r := newRuntime(t)
	for name, c := range map[string]struct {
		change func(*manifest.Function)
		want   []string
	}{
		"no program":   {func(fn *manifest.Function) { fn.Command = []string{"rubyy"} }, []string{"rubyy", "install it"}},
		"crash":        {before(`raise ValueError("no database")`), []string{"exited with status 1", "no database"}},
		"wrong port":   {func(fn *manifest.Function) { fn.Port, fn.WarmupTimeout = 9090, time.Second }, []string{"127.0.0.1:9090", "warmup_timeout"}},
		"too big":      {before(`hog = b"x" * (250 << 20); time.sleep(60)`), []string{"raise memory_limit_mb"}},
		"odd resource": {before(`fd = call("syscall", 447, 0)`), []string{"cannot be checkpointed", "must close"}}, // memfd_secret
		"broken hook": {func(fn *manifest.Function) {
			fn.AfterClone, fn.Env["BEFORE"] = "/hook", `Handler.do_POST = lambda self: self.send_error(500)`
		}, []string{"after-clone hook failed", "500"}},
	} {
		t.Run(name, func(t *testing.T) {
			fn, artifact := processtest.Unruly(t)
			c.change(&fn)
			_, _, err := r.Warm(t.Context(), fn, artifact, nil)
			t.Log(err)
			for _, want := range c.want {
				if err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("the error should mention %q", want)
				}
			}
		})
	}
}

func TestWarmWithoutRootSaysSo(t *testing.T) {
	fn := manifest.NewCloned("server")
	fn.Runtime, fn.Server = manifest.RuntimeProcess, manifest.Server{Command: []string{"true"}, Port: 8080, Ready: "/"}
	if os.Geteuid() == 0 { // no other test runs meanwhile
		if err := syscall.Seteuid(int(warden.AccountOf(fn.Name).UID)); err != nil {
			t.Fatal(err)
		}
		defer syscall.Seteuid(0)
	}
	if _, _, err := newRuntime(t).Warm(t.Context(), fn, nil, nil); err == nil || !strings.Contains(err.Error(), "start it as root") {
		t.Error(err)
	}
}

func TestFitSaysWhatDiffers(t *testing.T) {
	s := warmUnruly(t, "pass")
	fit := func(key string, value any) runtime.Fit {
		var state map[string]any
		json.Unmarshal(s.contents.State, &state)
		state[key] = value
		return <-s.Fit(snapshot.Manifest{State: must(json.Marshal(state))})
	}
	if got := fit("CopyBytes", 123); got != (runtime.Fit{CopyBytes: 123, Lanes: s.fn.Lanes(), Concurrency: got.Concurrency, Replica: got.Replica, CostlyForks: true}) {
		t.Errorf("on its own machine: %+v", got)
	}
	if got := fit("Concurrency", 1.5); got.Concurrency != 1.5 {
		t.Errorf("with a measured concurrency: %+v", got)
	}
	if !strings.Contains(string(s.contents.State), "/usr/bin/python3") {
		t.Errorf("the state does not name the language runtime: %s", s.contents.State)
	}
	for want, got := range map[string]runtime.Fit{
		"taken on s390x":             fit("Architecture", "s390x"),
		"CPU lacks avx1024":          fit("CPU", []string{"avx1024"}),
		"taken on Linux 2.6":         fit("Kernel", "2.6"),
		"/usr/bin/python3 is not":    fit("Files", map[string]string{"/usr/bin/python3": "00"}),
		"/usr/bin/python0: no such ": fit("Files", map[string]string{"/usr/bin/python0": "00"}),
	} {
		if got.Err == nil || !strings.Contains(got.Err.Error(), want) {
			t.Errorf("got %v, want %q", got.Err, want)
		}
	}
}
