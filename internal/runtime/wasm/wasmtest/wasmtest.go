// Package wasmtest gives tests real functions: the checkout example, and a
// guest that misbehaves on request. A test binary that runs them must call
// wasm.RunWorkerIfAsked first in its TestMain.
package wasmtest

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

// Checkout returns the checkout example, with the given heap and no service
// time. The caller may change the manifest, but not the module.
func Checkout(t testing.TB, heapMB int) (manifest.Function, []byte) {
	t.Helper()
	fn, module := checkout.get(t)
	fn.Env["HEAP_MB"], fn.Env["SERVICE_MS"] = strconv.Itoa(heapMB), "0"
	return fn, module
}

// Unruly returns the guest in ./unruly, whose comment lists its tricks.
func Unruly(t testing.TB) (manifest.Function, []byte) {
	t.Helper()
	return unruly.get(t)
}

// Runtime returns one runtime for the whole test binary, so that each module
// is compiled once. Do not close it.
var Runtime = sync.OnceValue(func() runtime.Runtime {
	r, err := wasm.New(wasm.Config{Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		panic(err)
	}
	return r
})

// Warm returns a snapshot's contents, readable until the test ends.
func Warm(t testing.TB, fn manifest.Function, module []byte) snapshot.Contents {
	t.Helper()
	contents, closer, err := Runtime().Warm(t.Context(), fn, module, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closer.Close() })
	return contents
}

// Get sends an instance a GET request.
func Get(instance runtime.Instance, uri string) (abi.Response, error) {
	answer, err := instance.Invoke(context.Background(), nil, abi.AppendRequest(nil, "GET", uri, "test", nil, nil))
	if err != nil {
		return abi.Response{}, err
	}
	return abi.ParseResponse(answer)
}

var (
	checkout = &guest{dir: "examples/checkout"}
	unruly   = &guest{dir: "internal/runtime/wasm/wasmtest/unruly"}
)

// A guest is built once for each test binary.
type guest struct {
	dir    string // inside the repository
	once   sync.Once
	module []byte
	err    error
}

var repositoryRoot = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the repository with the go command: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(goMod))), nil
})

func (g *guest) get(t testing.TB) (manifest.Function, []byte) {
	t.Helper()
	root, err := repositoryRoot()
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(root, g.dir)
	fn, err := manifest.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if !fn.Cloned() {
		t.Fatalf("%s must say clone:, or the tests of forks would run replicas", dir)
	}
	g.once.Do(func() { g.module, g.err = wasm.Build(context.Background(), dir, fn) })
	if g.err != nil {
		t.Fatal(g.err)
	}
	return fn, g.module
}
