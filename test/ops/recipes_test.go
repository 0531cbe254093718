package ops

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// These tests follow the recipes of docs/operations.md and docs/recovery.md, with revisions that lie on different nodes.

func awaitStoredTwice(t *testing.T, cluster *local.Cluster, revisions []*apiv1.Function) {
	clustertest.Eventually(t, func() error {
		for _, r := range revisions {
			if copies := clustertest.SoundCopies(cluster, r.Snapshot); len(copies) < 2 {
				return fmt.Errorf("only %v store revision %d", copies, r.Revision)
			}
		}
		return nil
	})
}

func backUpSnapshots(t *testing.T, cluster *local.Cluster, backup string) {
	for _, node := range cluster.Nodes {
		must(t, os.MkdirAll(filepath.Join(backup, node.Name), 0o700))
		run(t, exec.Command("cp", "-au", filepath.Join(node.Dir(), "snapshots"), filepath.Join(backup, node.Name)))
	}
}

func TestBackupHoldsEveryKeptRevision(t *testing.T) {
	t.Parallel()
	store, backup := newEtcd(t), t.TempDir()
	killEtcd := store.start(filepath.Join(t.TempDir(), "etcd"))
	cluster := clustertest.Start(t, store.cluster([]int{3, 3}, noImages))
	kept := deployEchoVia(t, cluster, "s0-n0", "s0-n1", "s0-n2")

	const mark = "snapshots/backup-under-way"
	for _, node := range cluster.Nodes {
		must(t, os.WriteFile(filepath.Join(node.Dir(), mark), nil, 0o600))
	}
	run(t, exec.Command("etcdctl", "--endpoints", store.url, "--cacert", store.cert, "--cert", store.cert, "--key", store.key,
		"snapshot", "save", filepath.Join(backup, "etcd.db")))
	run(t, forktree(t, cluster, "delete", "echo")) // by mistake, while the backup is under way
	backUpSnapshots(t, cluster, backup)
	for _, node := range cluster.Nodes {
		must(t, os.Remove(filepath.Join(backup, node.Name, mark)))
	}
	killEtcd()
	destroy(t, cluster)

	restored := filepath.Join(t.TempDir(), "etcd")
	store.restore(filepath.Join(backup, "etcd.db"), restored)
	store.start(restored)
	// One node does not return, so its snapshots go to another.
	gone, returning := cluster.Nodes[0], cluster.Nodes[1:]
	for _, node := range returning {
		run(t, exec.Command("cp", "-a", filepath.Join(backup, node.Name), node.Dir()))
	}
	run(t, exec.Command("cp", "-au", filepath.Join(backup, gone.Name, "snapshots"), returning[0].Dir()))
	clustertest.Restart(t, returning...)
	run(t, forktree(t, cluster, "node", "remove", gone.Name))
	run(t, forktree(t, cluster, "status"))
	mustServeEach(t, cluster, kept, askEcho(t, returning[0]))
	awaitStoredTwice(t, cluster, kept)
}

func TestBackupOfEmbeddedEtcdHoldsEveryKeptRevision(t *testing.T) {
	for name, voters := range map[string][]string{"one voter": {"s0-n0"}, "three voters": {"s0-n0", "s0-n1", "s1-n0"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, local.Config{
				Sites: []int{3, 2}, Args: []string{noImages},
				Customize: func(node *local.NodeSpec) { node.Voter = slices.Contains(voters, node.Name) },
			})
			kept := deployEchoVia(t, cluster, "s0-n1", "s0-n2", "s1-n1")
			voter, backup, folder := cluster.Node(voters[0]), t.TempDir(), filepath.Join(t.TempDir(), "data")
			backUpSnapshots(t, cluster, backup)
			must(t, voter.Stop(patience))
			run(t, exec.Command("cp", "-a", voter.Dir(), folder))
			clustertest.Restart(t, voter)
			backUpSnapshots(t, cluster, backup)
			destroy(t, cluster)

			for _, node := range cluster.Nodes {
				if node.Voter {
					run(t, exec.Command("cp", "-a", folder, node.Dir()))
				}
				must(t, os.MkdirAll(node.Dir(), 0o700))
				run(t, exec.Command("cp", "-au", filepath.Join(backup, node.Name, "snapshots"), node.Dir()))
			}
			clustertest.Restart(t, cluster.Nodes...)
			mustServeEach(t, cluster, kept, askEcho(t, cluster.Node("s1-n1")))
			awaitStoredTwice(t, cluster, kept)
		})
	}
}

func TestFormerTokenCanBeThrownAwayOnceEveryNodeIsReady(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2, 2}, Args: []string{noImages}})
	kept := deployEchoVia(t, cluster, "s0-n0", "s0-n1", "s1-n1")
	cutPower := func() {
		for _, node := range cluster.Nodes {
			must(t, node.Kill())
		}
	}
	cutPower()
	former := filepath.Join(t.TempDir(), "former")
	must(t, os.WriteFile(former, []byte(cluster.JoinToken()), 0o600))
	must(t, cluster.SetJoinToken(identity.NewToken()))
	for _, node := range cluster.Nodes {
		node.Args = append([]string{"--former-token-file=" + former}, node.Args...)
	}
	clustertest.Restart(t, cluster.Nodes...)
	cutPower()
	for _, r := range kept {
		if copies := clustertest.SoundCopies(cluster, r.Snapshot); len(copies) < 2 {
			t.Errorf("the new token opens revision %d only on %v", r.Revision, copies)
		}
	}
	for _, node := range cluster.Nodes {
		node.Args = node.Args[1:]
	}
	clustertest.Restart(t, cluster.Nodes...)
	mustServeEach(t, cluster, kept, askEcho(t, cluster.Nodes[0]))
}
