package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Start brings up a cluster that lasts until the test ends, and shows the ends
// of its logs if the test fails. Home and Binary may be left out.
func Start(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	config.Home, config.Binary = cmp.Or(config.Home, t.TempDir()), cmp.Or(config.Binary, Binary(t))
	cluster, err := local.Up(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { Down(t, cluster) })
	return cluster
}

// Down deletes a cluster, after showing the ends of its logs if the test has failed.
// A panic that a node has survived fails the test.
func Down(t testing.TB, cluster *local.Cluster) {
	for _, node := range cluster.Nodes {
		if found := node.Panics(); len(found) > 0 {
			t.Errorf("%s survived %d panics, first: %s", node.Name, len(found), found[0])
		}
	}
	if t.Failed() {
		keepLogs(t, cluster)
	}
	if err := cluster.Down(); err != nil {
		t.Error(err)
	}
}

// keepLogs shows the ends of the logs, and leaves all of them among the test's artifacts.
func keepLogs(t testing.TB, cluster *local.Cluster) {
	t.Log(testenv.LogsFollow)
	dir, err := os.MkdirTemp(t.ArtifactDir(), "cluster-")
	if err != nil {
		t.Error(err)
		return
	}
	for _, node := range cluster.Nodes {
		t.Logf("%s's log ends:\n%s", node.Name, node.LogTail(25))
		log, _ := os.ReadFile(node.LogPath()) // a node that never started has none
		if err := os.WriteFile(filepath.Join(dir, node.Name+".log"), log, 0o644); err != nil {
			t.Error(err)
		}
	}
}

// Deploy publishes a function, such as one from package wasmtest, by way of
// the named node if there is one.
func Deploy(t testing.TB, cluster *local.Cluster, fn manifest.Function, module []byte, via ...string) *apiv1.Function {
	t.Helper()
	api := cluster.Client()
	if len(via) > 0 {
		api = client.New(cluster.APIToken(), cluster.Node(via[0]).ControlURL())
	}
	published, err := api.Deploy(t.Context(), fn, module, nil)
	if err != nil {
		t.Fatalf("deploy %s: %v", fn.Name, err)
	}
	return published
}

// Restart restarts the nodes together, and waits until they are ready.
func Restart(t testing.TB, nodes ...*local.Node) {
	t.Helper()
	for _, node := range nodes {
		if err := node.Restart(); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, node := range nodes {
		if err := node.WaitReady(ctx); err != nil {
			t.Fatal(err)
		}
	}
}

// CopyPath is where a node keeps its stored copy of a snapshot.
func CopyPath(node *local.Node, snapshotID string) string {
	return filepath.Join(node.Dir(), "snapshots", snapshotID+".snap")
}

// SoundCopies names the nodes, running or not, whose disks hold all of a snapshot.
func SoundCopies(cluster *local.Cluster, snapshotID string) (nodes []string) {
	for _, node := range cluster.Nodes {
		if m, err := snapshot.VerifyFile(CopyPath(node, snapshotID), cluster.StorageKey()); err == nil && m.ID().String() == snapshotID {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}

// patience is long, since it only matters to a test that is going to fail.
const patience = 90 * time.Second

// Eventually returns once check returns nil, or fails with its last error.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("still, after %v: %v", patience, err)
		}
	}
}

// Get fetches a URL. It asks again only after a 429, which a busy machine can
// always cause.
func Get(t testing.TB, url string) (response *http.Response, body []byte) {
	t.Helper()
	client := http.Client{Timeout: patience}
	Eventually(t, func() (err error) {
		if response, err = client.Get(url); err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if body, err = io.ReadAll(response.Body); err != nil {
			t.Fatal(err)
		}
		if response.StatusCode == http.StatusTooManyRequests {
			return fmt.Errorf("refused: %s", body)
		}
		return nil
	})
	return response, body
}
