// Package exchanges checks on real nodes that a request runs at most once, and ends whole or in an error, by every way in.
package exchanges

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const witnessFolder = "./testdata/witness"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A ledger keeps what witnesses say, and so outlives them.
type ledger struct {
	*httptest.Server
	gate sync.RWMutex // a witness that holds waits for it

	mu    sync.Mutex
	notes map[string][]string // by request
	onRun func()              // unless nil, a witness waits for it
}

func newLedger(t *testing.T) *ledger {
	l := &ledger{notes: map[string][]string{}}
	l.Server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		id, what := r.FormValue("id"), r.FormValue("what")
		l.note(id, what)
	}))
	t.Cleanup(l.Close)
	return l
}

func (l *ledger) note(id, what string) {
	l.mu.Lock()
	l.notes[id] = append(l.notes[id], what)
	if what == "ran" && l.onRun != nil {
		l.onRun()
	}
	l.mu.Unlock()
	if what == "holds" {
		l.gate.RLock()
		defer l.gate.RUnlock()
	}
}

// said returns the rest of each of a request's notes that begins so.
func (l *ledger) said(id, start string) (rests []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, note := range l.notes[id] {
		if rest, ok := strings.CutPrefix(note, start); ok {
			rests = append(rests, rest)
		}
	}
	return rests
}

func (l *ledger) runs(id string) int { return len(l.said(id, "ran")) }

func (l *ledger) manifest(t *testing.T, name, more string) manifest.Function {
	fn, err := manifest.Parse("forktree.yaml", fmt.Appendf(nil, `{name: %s, env: {LEDGER: %q}, allow_hosts: [%q], concurrency: 64, %s}`,
		name, l.URL, l.Listener.Addr(), more))
	must(t, err)
	return fn
}

func asServer(role, protocol string) string {
	return fmt.Sprintf("runtime: process, command: [./witness, %s], port: 8080, protocol: %s, ", role, protocol)
}

// buildServer returns what packs the witness for a manifest.
func buildServer(t *testing.T) func(manifest.Function) []byte {
	processtest.Need(t, "shop-node")
	folder := t.TempDir()
	build := exec.Command("go", "build", "-ldflags=-s", "-o", folder, witnessFolder)
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	must(t, build.Run())
	return func(fn manifest.Function) []byte {
		artifact, err := process.Build(t.Context(), folder, fn)
		must(t, err)
		return artifact
	}
}
