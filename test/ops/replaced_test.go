package ops

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// restartWith starts nodes that are down with one more flag, for this start only.
func restartWith(t *testing.T, flag string, nodes ...*local.Node) {
	for _, node := range nodes {
		node.Args = append([]string{flag}, node.Args...)
	}
	clustertest.Restart(t, nodes...)
	for _, node := range nodes {
		node.Args = node.Args[1:]
	}
}

func killEach(t *testing.T, cluster *local.Cluster) {
	for _, node := range cluster.Nodes {
		must(t, node.Kill())
	}
}

func TestSnapshotsOutlastALossThatWasAcceptedByMistake(t *testing.T) {
	t.Parallel()
	store, disk := newEtcd(t), filepath.Join(t.TempDir(), "etcd")
	killEtcd := store.start(disk)
	cluster := startEcho(t, store.cluster([]int{2, 1}), "s0-n0")
	snapshot := snapshotOfEcho(t, cluster)
	acceptEtcdOn := func(disk string) {
		killEtcd()
		killEtcd = store.start(disk)
		first := cluster.Nodes[0]
		must(t, first.Restart())
		awaitGone(t, first)
		const accepted = "accepted the catalog"
		before, args := strings.Count(first.LogTail(1000), accepted), first.Args
		first.Args = append([]string{regexp.MustCompile(`--accept-catalog-loss=\w+`).FindString(first.LogTail(3))}, args...)
		must(t, first.Restart())
		first.Args = args
		clustertest.Eventually(t, func() error {
			if strings.Count(first.LogTail(1000), accepted) == before {
				return fmt.Errorf("%s has not %s", first.Name, accepted)
			}
			return nil
		})
		clustertest.Restart(t, cluster.Nodes[1:]...)
		must(t, first.WaitReady(t.Context()))
	}
	stopEach := func() {
		for _, node := range cluster.Nodes {
			must(t, node.Stop(patience))
		}
	}
	stopEach()
	acceptEtcdOn(filepath.Join(t.TempDir(), "unmounted"))
	stopEach()
	for _, node := range cluster.Nodes {
		stored := filepath.Join(node.Dir(), "snapshots")
		must(t, os.RemoveAll(stored)) // as the node would after ten minutes
		kept, err := filepath.Glob(filepath.Join(node.Dir(), "replaced-snapshots/*"))
		if must(t, err); len(kept) > 0 {
			run(t, exec.Command("cp", "-a", kept[0], stored))
		}
	}
	acceptEtcdOn(disk)
	mustBeRestored(t, cluster, snapshot)
}

func TestNoVoterOfARestoredClusterEverHonoursARevokedToken(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{2, 1}}, "s0-n1")
	snapshot, voter, backup := snapshotOfEcho(t, cluster), cluster.Node("s0-n1"), filepath.Join(t.TempDir(), "data")
	token := regexp.MustCompile(`ftapi-\w+`).FindString(run(t, forktree(t, cluster, "token", "create", "ci", "--role=viewer")))
	must(t, voter.Stop(patience))
	run(t, exec.Command("cp", "-a", voter.Dir(), backup))
	clustertest.Restart(t, voter)
	run(t, forktree(t, cluster, "token", "revoke", "ci"))
	destroy(t, cluster)

	for _, node := range cluster.Nodes { // all three are voters
		run(t, exec.Command("cp", "-a", backup, node.Dir()))
	}
	restartWith(t, "--recover-catalog", cluster.Nodes...)
	for _, node := range cluster.Nodes {
		list := forktree(t, cluster, "list")
		list.Env = append(list.Env, "FORKTREE_API="+node.ControlURL(), "FORKTREE_API_TOKEN="+token)
		said, _ := list.CombinedOutput()
		mustContain(t, string(said), "is void")
	}
	mustBeRestored(t, cluster, snapshot)
}

func setSecret(t *testing.T, cluster *local.Cluster, name, value string) *exec.Cmd {
	set := forktree(t, cluster, "secret", "set", name)
	set.Stdin = strings.NewReader(value)
	return set
}

// awaitStatus waits until the command fails and says so, or if trouble is empty, until it succeeds.
func awaitStatus(t *testing.T, cluster *local.Cluster, trouble string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		if said, err := forktree(t, cluster, "status").CombinedOutput(); (err == nil) != (trouble == "") || !strings.Contains(string(said), trouble) {
			return fmt.Errorf("status ended with %v:\n%s", err, said)
		}
		return nil
	})
}

func TestStatusFailsWhileASecretIsOfTheFormerJoinToken(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	run(t, setSecret(t, cluster, "key", "value"))
	fn, module := wasmtest.Unruly(t)
	fn.Secrets = []string{"key"}
	clustertest.Deploy(t, cluster, fn, module, "s0-n0")
	killEach(t, cluster)
	former := filepath.Join(t.TempDir(), "former")
	must(t, os.WriteFile(former, []byte(cluster.JoinToken()), 0o600))
	must(t, cluster.SetJoinToken(identity.NewToken()))
	restartWith(t, "--former-token-file="+former, cluster.Nodes...)
	awaitStatus(t, cluster, "forktree secret set key")
	run(t, setSecret(t, cluster, "key", "value"))
	awaitStatus(t, cluster, "")
}

func TestStatusFailsWhileAnExternalEtcdIsFull(t *testing.T) {
	t.Parallel()
	store := newEtcd(t)
	store.start(filepath.Join(t.TempDir(), "etcd"), "--quota-backend-bytes=300000")
	cluster := clustertest.Start(t, store.cluster([]int{1}))
	clustertest.Eventually(t, func() error {
		if said, _ := setSecret(t, cluster, "key", strings.Repeat("x", 16000)).CombinedOutput(); !strings.Contains(string(said), "space exceeded") {
			return fmt.Errorf("etcd is not full: %s", said)
		}
		return nil
	})
	awaitStatus(t, cluster, "etcd's database is full")
}
