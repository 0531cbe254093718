// Package layers holds the code to the shape that docs/architecture.md describes.
package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/forktree/forktree/"

// layers lists the packages under internal/ from the top down. One may import
// those of its own layer, and those below.
var layers = [][]string{
	{"lab", "testkit"},
	{"cli"},
	{"node"},
	{"control"},
	{"serve"},
	{"runtime"},
	{"memory"},
	{"peer"},
	{"plan"},
	{"manifest", "abi", "telemetry", "sys"},
}

func goList(t *testing.T, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.Command("go", append([]string{"list"}, args...)...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, &complaints)
	}
	return string(out)
}

// imports returns what each of the module's packages imports, tests aside.
func imports(t *testing.T) map[string][]string {
	out := goList(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...")
	all := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(out, module, "")) {
		fields := strings.Fields(line)
		all[fields[0]] = fields[1:]
	}
	return all
}

func under(path, parent string) bool { return path == parent || strings.HasPrefix(path, parent+"/") }

func layerOf(path string) int {
	if path == "internal/testkit/testenv" { // it imports nothing of ours, and every layer's fakes use it
		return len(layers) - 1
	}
	return slices.IndexFunc(layers, func(layer []string) bool {
		return slices.ContainsFunc(layer, func(name string) bool { return under(path, "internal/"+name) })
	})
}

func TestImportsPointDown(t *testing.T) {
	for path, imported := range imports(t) {
		if !under(path, "internal") {
			continue
		}
		if layerOf(path) < 0 {
			t.Errorf("%s is in no layer", path)
		}
		for _, other := range imported {
			if below := layerOf(other); below >= 0 && below < layerOf(path) {
				t.Errorf("%s imports %s, which is above it", path, other)
			}
		}
	}
}

// Some packages sit higher or lower than their group.
func TestImportsPointDownWithinAndAcrossGroups(t *testing.T) {
	aboveRequests := []string{"control/api", "control/publish", "control/fence", "control/web", "peer/wallclock", "telemetry/metrics"}
	aboveRuntimes := append([]string{"serve", "peer/mesh"}, aboveRequests...)
	barred := map[string][]string{
		"control":           {"runtime/process", "runtime/wasm", "runtime/preflight"},
		"serve":             aboveRequests,
		"peer/mesh":         aboveRequests,
		"runtime":           aboveRuntimes,
		"control/connlimit": aboveRuntimes,
		"control/catalog":   append([]string{"runtime", "control/connlimit"}, aboveRuntimes...),
		"memory":            aboveRuntimes,
		"peer/transport":    aboveRuntimes,
		"peer/identity":     aboveRuntimes,
		"peer/linkmodel":    aboveRuntimes,
		"peer/lobby":        aboveRuntimes,
		"plan":              aboveRuntimes,
	}
	for path, imported := range imports(t) {
		for importer, above := range barred {
			for _, other := range imported {
				if under(path, "internal/"+importer) && slices.ContainsFunc(above, func(name string) bool { return under(other, "internal/"+name) }) {
					t.Errorf("%s imports %s, which is above it", path, other)
				}
			}
		}
	}
}

func TestProductLinksNoLabAndNoTestKit(t *testing.T) {
	out := goList(t, "-deps", module+"cmd/forktree")
	linked := strings.Fields(strings.ReplaceAll(out, module, "./"))
	if !slices.Contains(linked, "./internal/node") {
		t.Fatalf("the product's packages are %v", linked)
	}
	for _, path := range linked {
		fake := strings.HasPrefix(path, "./") && strings.HasSuffix(path, "test") && path != "./internal/peer/transport/speedtest"
		if fake || under(path, "./internal/lab") || under(path, "./internal/testkit") {
			t.Errorf("forktree links %s", path)
		}
	}
}

func TestDecisionsDoNoIO(t *testing.T) {
	for path, imported := range imports(t) {
		for _, other := range imported {
			banned := slices.ContainsFunc([]string{"os", "net", "io", "sync", "syscall", "log"}, func(p string) bool { return under(other, p) })
			if under(path, "internal/plan") && banned {
				t.Errorf("%s imports %s", path, other)
			}
		}
	}
}

func TestOnlyTheCatalogKnowsEtcd(t *testing.T) {
	for path, imported := range imports(t) {
		if !under(path, "internal/control/catalog") && slices.ContainsFunc(imported, func(other string) bool { return under(other, "go.etcd.io") }) {
			t.Errorf("%s imports etcd", path)
		}
	}
}

// A worker starts in its own package's initialiser, which Go runs after those of
// all that it imports, and of every package that is ready before them.
func TestWorkersDoNotLinkNetHTTP(t *testing.T) {
	out := goList(t, "-deps", module+"internal/runtime/wasm/worker")
	if slices.Contains(strings.Fields(out), "net/http") {
		t.Error("the worker's imports lead to net/http, which slows every clone's start")
	}
}
