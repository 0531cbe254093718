// Package e2e tests the built program from outside, as its user would.
package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A shell runs forktree commands with a home of its own.
type shell struct {
	t    *testing.T
	dir  string // scratch; the home is inside, and does not exist at first
	env  []string
	user *syscall.Credential
}

func newShell(t *testing.T) *shell {
	// Not t.TempDir, whose parent another user cannot enter.
	dir, err := os.MkdirTemp("", "forktree-e2e-")
	if err != nil {
		t.Fatal(err)
	}
	sh := &shell{t: t, dir: dir}
	t.Cleanup(func() {
		if cluster, err := local.Open(sh.home()); err == nil {
			clustertest.Down(t, cluster)
		}
		os.RemoveAll(dir)
	})
	return sh
}

func (sh *shell) home() string { return filepath.Join(sh.dir, "home") }

// in returns the same shell for a subtest.
func (sh shell) in(t *testing.T) *shell {
	sh.t = t
	return &sh
}

func (sh *shell) command(args ...string) *exec.Cmd {
	cmd := exec.Command(clustertest.Binary(sh.t), args...)
	cmd.Dir = sh.dir
	cmd.Env = append(append(os.Environ(), "FORKTREE_HOME="+sh.home(), "FORKTREE_API=", "FORKTREE_API_TOKEN="), sh.env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: sh.user}
	return cmd
}

// exits runs a command that must end with the given code.
func (sh *shell) exits(code int, args ...string) (stdout, stderr string) {
	sh.t.Helper()
	var out, errs bytes.Buffer
	cmd := sh.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		sh.t.Fatalf("forktree %s: %v; want exit code %d\n%s%s", strings.Join(args, " "), err, code, &out, &errs)
	}
	return out.String(), errs.String()
}

func (sh *shell) run(args ...string) (stdout string) {
	sh.t.Helper()
	stdout, _ = sh.exits(0, args...)
	return stdout
}

// fails runs a command that must fail and say why.
func (sh *shell) fails(why string, args ...string) {
	sh.t.Helper()
	_, stderr := sh.exits(1, args...)
	mustContain(sh.t, stderr, why)
}

func (sh *shell) json(into any, args ...string) {
	sh.t.Helper()
	decode(sh.t, sh.run(append(args, "--json")...), into)
}

type upResult struct {
	Gateways  []string
	Dashboard string
}

func (sh *shell) up(sites, nodesPerSite int, args ...string) (up upResult, cluster *local.Cluster) {
	sh.t.Helper()
	sh.json(&up, append([]string{"up", "--sites", strconv.Itoa(sites), "--nodes-per-site", strconv.Itoa(nodesPerSite), "--detach"}, args...)...)
	cluster, err := local.Open(sh.home())
	if err != nil {
		sh.t.Fatal(err)
	}
	return up, cluster
}

// function writes a function's folder.
func (sh *shell) function(manifest string, module []byte) string {
	sh.t.Helper()
	dir, err := os.MkdirTemp(sh.dir, "function-")
	if err == nil {
		err = errors.Join(os.Chmod(dir, 0o755),
			os.WriteFile(filepath.Join(dir, "forktree.yaml"), []byte(manifest), 0o644),
			os.WriteFile(filepath.Join(dir, "module.wasm"), module, 0o644))
	}
	if err != nil {
		sh.t.Fatal(err)
	}
	return dir
}

// smallCheckout is the example, ready-built, with a small heap and a deadline
// that a busy machine can meet.
func (sh *shell) smallCheckout(name string, quota int) string {
	_, module := wasmtest.Checkout(sh.t, 8)
	return sh.function(fmt.Sprintf(`
name: %s
clone: true
module: module.wasm
quota: %d
deadline: 5s
env: {HEAP_MB: 8}
sample: {method: POST, path: /, body: '{"key": 42}'}
`, name, quota), module)
}

type instance struct {
	ID, Node, Site, Snapshot, Mode string
	ParentNode                     string `json:"parent_node"`
}

func (sh *shell) tree(function string) []instance {
	sh.t.Helper()
	var tree struct{ Instances []instance }
	sh.json(&tree, "tree", function)
	return tree.Instances
}

// order is the checkout's answer.
type order struct {
	Order, Digest string
	Key           uint64
	Versions      []uint64
}

func decode(t *testing.T, text string, into any) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), into); err != nil {
		t.Fatalf("%v in:\n%s", err, text)
	}
}

func mustContain(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("no %q in:\n%s", part, text)
		}
	}
}

// processesOf lists the live processes that inherited the shell's home, or
// belong to one of the process groups.
func (sh *shell) processesOf(groups []int) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		// A zombie has no command line.
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
		group, _ := syscall.Getpgid(pid)
		if len(commandLine) > 0 && (slices.Contains(groups, group) || bytes.Contains(environment, []byte(sh.home()))) {
			pids = append(pids, pid)
		}
	}
	return pids
}

func processGroups(cluster *local.Cluster) (groups []int) {
	for _, node := range cluster.Nodes {
		groups = append(groups, node.PID())
	}
	return groups
}

func (sh *shell) mustBeClean(groups []int) {
	sh.t.Helper()
	if pids := sh.processesOf(groups); len(pids) > 0 {
		sh.t.Errorf("processes %v are left", pids)
	}
	if _, err := os.Stat(sh.home()); !os.IsNotExist(err) {
		sh.t.Errorf("the home is left (%v)", err)
	}
}
