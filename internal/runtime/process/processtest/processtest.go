// Package processtest gives tests real servers for the process runtime.
package processtest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// needs holds what each folder needs on the machine, beside CRIU and gcc.
var needs = map[string][]string{
	"checkout-node":  {"/usr/bin/node"},
	"checkout-java":  {"/usr/bin/javac", "/usr/share/java/jetty9-server.jar", "/usr/share/java/gson.jar"},
	"seats-python":   {"/usr/lib/python3/dist-packages/flask", "/usr/lib/python3/dist-packages/waitress"},
	"seats-java":     {"/usr/bin/javac", "/usr/share/java/jetty9-server.jar"},
	"numbers-node":   {"/usr/bin/node", "/usr/bin/npm"},
	"numbers-python": {"/usr/bin/gunicorn", "/usr/lib/python3/dist-packages/flask"},
	"numbers-java":   {"/usr/bin/javac", "/usr/share/java/tomcat10-embed-core.jar", "/usr/share/java/jakarta-annotation-api.jar"},
	"recipes-node":   {"/usr/bin/node", "/usr/bin/npm"},
	"cart-node":      {"/usr/bin/node", "/usr/bin/npm"},
	"cart-java":      {"/usr/bin/javac", "/usr/share/java/tomcat10-embed-core.jar", "/usr/share/java/jakarta-annotation-api.jar"},
	"shop-node":      {"/usr/bin/node"},
	"shop-python":    {"/usr/bin/python3"},
	"shop-java":      {"/usr/bin/javac"},
	"unruly":         {"/usr/bin/python3"},

	"waitingroom-node": {"/usr/bin/node"},
}

var artifacts sync.Map // by folder

// Need skips the test unless the machine can run the named folder.
func Need(t testing.TB, name string) {
	t.Helper()
	testenv.Need(t, os.Geteuid() == 0, "root")
	testenv.Tool(t, "criu")
	testenv.Tool(t, "cc")
	for _, path := range needs[name] {
		_, err := os.Stat(path)
		testenv.Need(t, err == nil, path)
	}
}

// Example returns one of the examples, with a small heap and patient limits.
func Example(t testing.TB, name string) (manifest.Function, []byte) {
	t.Helper()
	fn, artifact := AsShipped(t, name)
	fn.Env["HEAP_MB"], fn.Env["SERVICE_MS"], fn.Env["SEATS"] = fmt.Sprint(HeapMB), "0", "100000"
	fn.WarmupRequests = 20
	return fn, artifact
}

// AsShipped returns one of the examples, with patient limits and no other change.
func AsShipped(t testing.TB, name string) (manifest.Function, []byte) {
	t.Helper()
	return load(t, filepath.Join("../../../../examples", name))
}

// HeapMB is the heap of Example's checkout.
const HeapMB = 24

// Unruly returns a server that does what servers should not; see its source.
func Unruly(t testing.TB) (manifest.Function, []byte) {
	t.Helper()
	return load(t, "unruly")
}

// Numbers returns a server in the language that draws from all its generators.
func Numbers(t testing.TB, language string) (manifest.Function, []byte) {
	t.Helper()
	return load(t, "testdata/numbers-"+language)
}

// Remapper returns a server that changes its memory map on several threads; see its source.
func Remapper(t testing.TB) (manifest.Function, []byte) {
	t.Helper()
	return load(t, "remapper")
}

// Shop returns the server of the conformance suite in the language.
func Shop(t testing.TB, language string) (manifest.Function, []byte) {
	t.Helper()
	return load(t, "testdata/shop-"+language)
}

// Recipes returns a server with a pool, a reload, a queue's worker and tracing, which keeps the contract of clone.
func Recipes(t testing.TB) (manifest.Function, []byte) {
	t.Helper()
	return load(t, "testdata/recipes-node")
}

func load(t testing.TB, dir string) (manifest.Function, []byte) {
	t.Helper()
	Need(t, filepath.Base(dir))
	_, here, _, _ := runtime.Caller(0)
	dir = filepath.Join(filepath.Dir(here), dir)
	fn, err := manifest.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	fn.Deadline, fn.Timeout = 20*time.Second, time.Minute
	artifact, built := artifacts.Load(dir)
	if !built {
		if artifact, err = process.Build(t.Context(), dir, fn); err != nil {
			t.Fatal(err)
		}
		artifacts.Store(dir, artifact)
	}
	return fn, artifact.([]byte)
}
