// Package upgrade runs earlier releases, built from the repository's history, and then this version on what they left.
package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// buildRelease returns the program of a commit. A source archive or a shallow clone has no such commit.
func buildRelease(t *testing.T, commit string) string {
	t.Helper()
	root, dir := clustertest.Root(t), t.TempDir()
	if exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("this copy of the repository lacks commit %s", commit)
	}
	const script = `git -C "$1" archive "$2" | tar -x && go build -p 4 -trimpath -buildvcs=false -o forktree ./cmd/forktree`
	build := exec.Command("sh", "-c", script, "sh", root, commit)
	build.Dir = dir
	if said, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", commit, err, said)
	}
	return filepath.Join(dir, "forktree")
}

// An operator runs one version's commands against a cluster.
type operator struct {
	t       *testing.T
	cluster *local.Cluster
	program string
}

// startRelease starts three nodes of a commit on empty disks. This version lays the cluster
// out, so that its ports stay claimed while the nodes are replaced.
func startRelease(t *testing.T, commit string) operator {
	t.Helper()
	o := operator{t: t, program: buildRelease(t, commit)}
	o.cluster = clustertest.Start(t, local.Config{Sites: []int{3}, Args: []string{"--reserve-mb=0"}})
	for _, node := range o.cluster.Nodes {
		o.check(node.Kill())
		o.check(os.RemoveAll(node.Dir()))
	}
	for _, node := range o.cluster.Nodes {
		node.Binary = o.program
		o.check(node.Restart())
	}
	o.awaitWhole()
	return o
}

func (o operator) awaitWhole() {
	o.t.Helper()
	clustertest.Eventually(o.t, func() error {
		if said, err := o.command("status").CombinedOutput(); err != nil || strings.Count(string(said), " up ") < len(o.cluster.Nodes) {
			return fmt.Errorf("the cluster is not whole: %v\n%s", err, said)
		}
		return nil
	})
}

func (o operator) command(args ...string) *exec.Cmd {
	cmd := exec.Command(o.program, args...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+o.cluster.Home(), "FORKTREE_API=", "FORKTREE_API_TOKEN=")
	return cmd
}

func (o operator) upgraded() operator { return operator{o.t, o.cluster, clustertest.Binary(o.t)} }

func (o operator) run(args ...string) string {
	o.t.Helper()
	var complaints strings.Builder
	cmd := o.command(args...)
	cmd.Stderr = &complaints
	said, err := cmd.Output()
	if err != nil {
		status, _ := o.command("status").CombinedOutput()
		o.t.Fatalf("%s %v: %v\n%s%s%s", o.program, args, err, said, &complaints, status)
	}
	return string(said)
}

func (o operator) json(command string) (value any) {
	o.t.Helper()
	o.check(json.Unmarshal([]byte(o.run(append(strings.Fields(command), "--json")...)), &value))
	return value
}

func (o operator) check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o operator) setSecret(name, value string) {
	o.t.Helper()
	file := filepath.Join(o.t.TempDir(), "secret")
	o.check(os.WriteFile(file, []byte(value), 0o600))
	o.run("secret", "set", name, "--from-file", file)
}

// deployGreeter publishes a revision for each greeting, with the operator's own SDK.
func (o operator) deployGreeter(name, extraKeys string, greetings ...string) {
	o.t.Helper()
	dir := o.newGreeter(name)
	for _, greeting := range greetings {
		o.writeManifest(dir, name, extraKeys, greeting)
		o.run("deploy", dir)
	}
}

func (o operator) newGreeter(name string) (dir string) {
	o.t.Helper()
	dir = filepath.Join(o.t.TempDir(), name)
	o.run("new", dir)
	source, err := os.ReadFile("testdata/greeter/main.go")
	o.check(err)
	o.check(os.WriteFile(filepath.Join(dir, "main.go"), source, 0o644))
	return dir
}

func (o operator) writeManifest(dir, name, extraKeys, greeting string) {
	o.t.Helper()
	const manifest = "name: %s\nquota: 9\ndeadline: 30s\ntimeout: 30s\nsecrets: [key]\nenv: {GREETING: %s}\nsample: {path: /}\n%s\n"
	o.check(os.WriteFile(filepath.Join(dir, "forktree.yaml"), fmt.Appendf(nil, manifest, name, greeting, extraKeys), 0o644))
}

// expect asks every node.
func (o operator) expect(function, want string) {
	o.t.Helper()
	for _, node := range o.cluster.Nodes {
		if _, got := clustertest.Get(o.t, node.GatewayURL()+"/function/"+function+"/?name=Al"); string(got) != want {
			o.t.Errorf("through %s, %s answered %q, want %q", node.Name, function, got, want)
		}
	}
}
