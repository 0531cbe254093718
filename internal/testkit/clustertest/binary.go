// Package clustertest gives tests the real forktree program, and clusters of
// it on this machine. A test binary that uses it must call Main:
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// binaryDir is readable by all, so that tests can run the program as another user.
var binaryDir string

// Main runs the tests, and then deletes the program that they built.
func Main(m *testing.M) {
	dir, err := os.MkdirTemp("", "forktree-test-")
	if err == nil {
		defer os.RemoveAll(dir)
		err = os.Chmod(dir, 0o755)
	}
	if err != nil {
		panic(err)
	}
	binaryDir = dir
	m.Run()
}

var root = sync.OnceValues(func() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(out))), err
})

var (
	product = sync.OnceValues(func() (string, error) { return build("forktree") })
	lab     = sync.OnceValues(func() (string, error) { return build("forktree-lab") })
)

func build(program string) (string, error) {
	if built := os.Getenv(testenv.ProgramsVariable); built != "" {
		return filepath.Join(built, program), nil
	}
	if binaryDir == "" {
		return "", errors.New("TestMain must call clustertest.Main")
	}
	path := filepath.Join(binaryDir, program)
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/forktree/forktree/cmd/"+program)
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", program, err, out)
	}
	return path, os.Chmod(path, 0o755)
}

// Root returns the repository's top folder.
func Root(t testing.TB) string {
	t.Helper()
	dir, err := root()
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// Binary returns the path of the forktree program, which it builds once.
func Binary(t testing.TB) string { return built(t, product) }

// LabBinary is Binary for forktree-lab.
func LabBinary(t testing.TB) string { return built(t, lab) }

// WithHooks makes a node one of the lab's, from its next start.
func WithHooks(t testing.TB, spec *local.NodeSpec) {
	spec.Binary, spec.Subcommand = LabBinary(t), []string{"lab", "node"}
}

func built(t testing.TB, binary func() (string, error)) string {
	t.Helper()
	path, err := binary()
	if err != nil {
		t.Fatal(err)
	}
	watchSources(t)
	return path
}

// watchSources looks at every source file, because `go test` would otherwise
// reuse a cached result after a change to code that only the program imports.
func watchSources(t testing.TB) {
	for _, dir := range []string{"cmd", "internal", "sdk", "examples"} {
		filepath.Walk(filepath.Join(Root(t), dir), func(string, os.FileInfo, error) error { return nil })
	}
}
