package e2e

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func (sh *shell) setSecret(name, value string) {
	sh.t.Helper()
	cmd := sh.command("secret", "set", name)
	cmd.Stdin = strings.NewReader(value + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		sh.t.Fatalf("secret set %s: %v\n%s", name, err, out)
	}
}

// filesWith names the cluster's files that hold the text: logs, etcd's files,
// and stored snapshots once unpacked.
func filesWith(t *testing.T, cluster *local.Cluster, text string) (paths string) {
	filepath.WalkDir(cluster.Home(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		contents, _ := os.ReadFile(path) // it may have gone meanwhile
		if file, err := snapshot.OpenFile(path, cluster.StorageKey()); err == nil {
			defer file.Close()
			for i := range file.Manifest().Chunks() {
				must(t, file.WithChunk(i, func(chunk snapshot.Chunk) error {
					plain, err := chunk.Plain(new([snapshot.ChunkSize]byte))
					contents = append(contents, plain...)
					return err
				}))
			}
		}
		if bytes.Contains(contents, []byte(text)) {
			paths += path + "\n"
		}
		return nil
	})
	return paths
}

func TestSecrets(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, cluster := sh.up(1, 3, "--log-level", "debug")
	first, second, notSecret := rand.Text(), rand.Text(), rand.Text()
	folder := sh.curious("secrets: [key]\nenv: {PLAIN: " + notSecret + "}\n")
	sh.fails("forktree secret set key", "deploy", folder)
	sh.exits(2, "secret", "set", "key") // with no value
	sh.setSecret("key", first)
	sh.setSecret("unlisted", first)
	sh.run("deploy", folder)
	sh.run("scale", "curious", "3", "--nodes", "s0-n0,s0-n1,s0-n2")
	before := sh.tree("curious")

	everyNodeSays := func(want string, nodes ...*local.Node) {
		t.Helper()
		for _, node := range nodes {
			if _, got := askCurious(t, node, "/secret", "key", ""); !strings.Contains(got, want) {
				t.Errorf("%s says %q, not %q", node.Name, got, want)
			}
		}
	}
	everyNodeSays(first, cluster.Nodes...)
	if status, body := askCurious(t, cluster.Nodes[0], "/secret", "unlisted", ""); status != http.StatusInternalServerError {
		t.Errorf("a secret that the manifest does not list gave %q", body)
	}
	if _, early := askCurious(t, cluster.Nodes[0], "/early", "", ""); strings.Count(early, "would be in the snapshot") != 3 {
		t.Errorf("before the snapshot it was told:\n%s", early)
	}
	sh.setSecret("key", second)
	everyNodeSays(second, cluster.Nodes...)
	if after := sh.tree("curious"); len(after) != 3 || after[0] != before[0] || after[2] != before[2] {
		t.Errorf("replacing the secret changed %v to %v", before, after)
	}

	shown := sh.run("logs", "curious") + sh.run("secret", "list", "--json") + sh.run("describe", "curious", "--json") + sh.run("events", "--json")
	mustContain(t, shown, "it is [secret]", "....[secret]", `"used_by":["curious"]`)
	mustContain(t, filesWith(t, cluster, notSecret), ".snap", ".wal") // so the search works
	for _, value := range []string{first[:12], second[:12]} {
		if files := filesWith(t, cluster, value); files != "" || strings.Contains(shown, value) {
			t.Errorf("a secret is in a command's output, or in:\n%s", files)
		}
	}

	// A secret needs no etcd to be read, and outlives every process.
	must(t, cluster.Nodes[1].Kill())
	must(t, cluster.Nodes[2].Kill())
	everyNodeSays(second, cluster.Nodes[0])
	clustertest.Restart(t, cluster.Nodes...)
	everyNodeSays(second, cluster.Nodes...)

	sh.fails("used by curious", "secret", "delete", "key")
	sh.run("secret", "delete", "key", "--force")
	everyNodeSays("there is no secret key", cluster.Nodes...)
	sh.fails("no secret is named", "secret", "delete", "key")
}
