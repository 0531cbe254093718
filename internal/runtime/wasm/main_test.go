package wasm_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

func TestMain(m *testing.M) {
	wasm.RunWorkerIfAsked()
	if path := os.Getenv(doomedNodeVariable); path != "" {
		runDoomedNode(path)
	}
	os.Exit(m.Run())
}

// raceDetector says whether workers carry the race detector's own memory.
var raceDetector = func() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}()

// patience bounds waits that only a bug makes long.
const patience = time.Minute

// A subject is a function with an image to clone it from.
type subject struct {
	fn    manifest.Function
	image *image.Image
}

func newSubject(t testing.TB, fn manifest.Function, module []byte) subject {
	t.Helper()
	return subject{fn, imagetest.New(t, wasmtest.Warm(t, fn, module))}
}

func unruly(t testing.TB) subject {
	t.Helper()
	fn, module := wasmtest.Unruly(t)
	fn.Timeout = patience
	return newSubject(t, fn, module)
}

var clones atomic.Int64

func (s subject) spec() runtime.CloneSpec {
	return runtime.CloneSpec{ID: fmt.Sprint("clone-", clones.Add(1)), Function: s.fn, Image: s.image, Grow: func(int64) bool { return true }}
}

// clone fails the test unless the function is cloned.
func (s subject) clone(t testing.TB) runtime.Instance {
	t.Helper()
	if !s.fn.Cloned() {
		t.Fatal("the test is of clones, and its function has replicas")
	}
	return s.start(t)
}

// start makes a clone or a replica, as the manifest says.
func (s subject) start(t testing.TB) runtime.Instance {
	t.Helper()
	return startOn(t, wasmtest.Runtime(), s.spec())
}

func startOn(t testing.TB, r runtime.Runtime, spec runtime.CloneSpec) runtime.Instance {
	t.Helper()
	start := r.Start
	if spec.Function.Cloned() {
		start = r.Clone
	}
	instance, err := start(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { end(instance) })
	return instance
}

// asReplicas takes out of a manifest all that is about cloning.
func asReplicas(fn *manifest.Function) { fn.Clone, fn.BackgroundHosts = manifest.Cloning{}, nil }

// inBothWays runs a test with clones and with replicas.
func inBothWays(t *testing.T, test func(t *testing.T, adjust func(*manifest.Function))) {
	t.Run("clones", func(t *testing.T) { test(t, func(*manifest.Function) {}) })
	t.Run("replicas", func(t *testing.T) { test(t, asReplicas) })
}

// deployed returns the function with a snapshot that was taken so long ago, by this machine's clock.
func deployed(t testing.TB, fn manifest.Function, module []byte, age time.Duration) subject {
	t.Helper()
	return deployedOn(t, wasmtest.Runtime(), fn, module, age)
}

func deployedOn(t testing.TB, r runtime.Runtime, fn manifest.Function, module []byte, age time.Duration) subject {
	t.Helper()
	deploy := r.Package
	if fn.Cloned() {
		deploy = r.Warm
	}
	contents, closer, err := deploy(t.Context(), fn, module, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer closer.Close()
	var state wire.State
	must(json.Unmarshal(contents.State, &state))
	state.Wall -= age
	contents.State = value(json.Marshal(state))
	return subject{fn, imagetest.New(t, contents)}
}

// A logbook holds what the functions of a runtime have printed.
type logbook struct {
	mu   sync.Mutex
	text string
}

func (l *logbook) has(words string) func() bool {
	return func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return strings.Contains(l.text, words)
	}
}

func loggedRuntime(t testing.TB) (runtime.Runtime, *logbook) {
	l := &logbook{}
	r := value(wasm.New(wasm.Config{Log: slog.New(slog.DiscardHandler), Services: wasm.Services{Output: func(_, _, line string) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.text += line + "\n"
	}}}))
	t.Cleanup(func() { r.Close() })
	return r, l
}

func end(instance runtime.Instance) {
	instance.Kill()
	<-instance.Gone()
}

// get returns the body of a 200 answer.
func get(t testing.TB, instance runtime.Instance, uri string) string {
	t.Helper()
	response, err := wasmtest.Get(instance, uri)
	if err != nil || response.Status != 200 {
		t.Fatalf("GET %s: status %d, body %q, error %v", uri, response.Status, response.Body, err)
	}
	return string(response.Body)
}

// scan reads the words of an answer into values.
func scan(t testing.TB, instance runtime.Instance, uri string, values ...any) {
	t.Helper()
	if _, err := fmt.Sscan(get(t, instance, uri), values...); err != nil {
		t.Fatal(err)
	}
}

func awaitGone(t testing.TB, instance runtime.Instance) {
	t.Helper()
	select {
	case <-instance.Gone():
	case <-time.After(patience):
		t.Fatal("the process is still there")
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

var anonymousPattern = regexp.MustCompile(`RssAnon:\s*(\d+) kB`)

// privateMB is the memory that the process shares with no other.
func privateMB(t testing.TB, pid int) float64 {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	match := anonymousPattern.FindSubmatch(status)
	if match == nil {
		t.Fatalf("no memory figures for process %d: %v", pid, err)
	}
	kilobytes, _ := strconv.ParseFloat(string(match[1]), 64)
	return kilobytes / 1024
}
