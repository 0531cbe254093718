package ops

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// These tests follow the recipes of docs/recovery.md.

func freeAddrs(t *testing.T, count int) (addrs []string) {
	ports, claim, err := local.ClaimPorts(count)
	must(t, err)
	t.Cleanup(claim.Release)
	for _, port := range ports {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", port))
	}
	return addrs
}

// An etcd is the system's own, which demands client certificates.
type etcd struct {
	t                       *testing.T
	url, peerURL, cert, key string
}

func newEtcd(t *testing.T) etcd {
	needTool(t, "etcd", "etcd-server")
	needTool(t, "etcdctl", "etcd-client")
	addrs, pair := freeAddrs(t, 2), filepath.Join(t.TempDir(), "etcd")
	writeCertificate(t, pair, "localhost")
	return etcd{t, "https://" + addrs[0], "http://" + addrs[1], pair + ".crt", pair + ".key"}
}

func (e etcd) memberFlags(data string) []string {
	return []string{"--data-dir", data, "--initial-advertise-peer-urls", e.peerURL, "--initial-cluster", "default=" + e.peerURL}
}

func (e etcd) start(data string, flags ...string) (kill func()) {
	cmd := exec.Command("etcd", append(append(flags, e.memberFlags(data)...),
		"--listen-client-urls", e.url, "--advertise-client-urls", e.url, "--listen-peer-urls", e.peerURL,
		"--cert-file", e.cert, "--key-file", e.key, "--trusted-ca-file", e.cert, "--client-cert-auth",
		"--max-txn-ops=1024", "--auto-compaction-retention=5m")...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(e.t, cmd.Start())
	kill = sync.OnceFunc(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	e.t.Cleanup(kill)
	return kill
}

func (e etcd) restore(file, data string) {
	tool := "etcdutl" // since etcd 3.5
	if _, err := exec.LookPath(tool); err != nil {
		tool = "etcdctl"
	}
	run(e.t, exec.Command(tool, append([]string{"snapshot", "restore", file}, e.memberFlags(data)...)...))
}

func destroy(t *testing.T, cluster *local.Cluster) {
	for _, node := range cluster.Nodes {
		must(t, node.Kill())
	}
	for _, node := range cluster.Nodes {
		must(t, os.RemoveAll(node.Dir()))
	}
}

// mustBeRestored wants the same snapshot served, stored twice, with all of its quota.
func mustBeRestored(t *testing.T, cluster *local.Cluster, snapshot string) {
	response, _ := clustertest.Get(t, cluster.Nodes[2].GatewayURL()+"/function/echo/")
	if got := response.Header.Get("Forktree-Snapshot"); got != snapshot {
		t.Errorf("%s from snapshot %q, want %s", response.Status, got, snapshot)
	}
	clustertest.Eventually(t, func() error {
		if copies := clustertest.SoundCopies(cluster, snapshot); len(copies) < 2 {
			return fmt.Errorf("only %v store the snapshot", copies)
		}
		return nil
	})
	if result, err := cluster.Client().Scale(t.Context(), trial.Hold("echo", 16)); err != nil || result.Ready != 16 {
		t.Errorf("filling the quota: %v, %v", result, err)
	}
}

func snapshotOfEcho(t *testing.T, cluster *local.Cluster) string {
	functions, err := cluster.Client().Functions(t.Context())
	must(t, err)
	return functions[0].Snapshot
}

func TestClusterOnExternalEtcdIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	store, backup := newEtcd(t), t.TempDir()
	killEtcd := store.start(filepath.Join(t.TempDir(), "etcd"))
	cluster := startEcho(t, local.Config{
		Sites: []int{2, 1}, Customize: func(node *local.NodeSpec) { node.Voter = false },
		Args: []string{"--etcd", store.url, "--etcd-ca", store.cert, "--etcd-cert", store.cert, "--etcd-key", store.key},
	}, "s0-n0")
	snapshot, publisher := snapshotOfEcho(t, cluster), cluster.Nodes[0]

	run(t, exec.Command("etcdctl", "--endpoints", store.url, "--cacert", store.cert, "--cert", store.cert, "--key", store.key,
		"snapshot", "save", filepath.Join(backup, "etcd.db")))
	run(t, exec.Command("cp", "-a", filepath.Join(publisher.Dir(), "snapshots"), backup))
	killEtcd()
	destroy(t, cluster)

	restored := filepath.Join(t.TempDir(), "etcd")
	store.restore(filepath.Join(backup, "etcd.db"), restored)
	store.start(restored)
	must(t, os.Mkdir(publisher.Dir(), 0o700))
	run(t, exec.Command("cp", "-a", filepath.Join(backup, "snapshots"), publisher.Dir()))
	clustertest.Restart(t, cluster.Nodes...)
	mustBeRestored(t, cluster, snapshot)
}

func TestClusterOnEmbeddedEtcdIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{2, 1}}, "s0-n1")
	snapshot, voter, backup := snapshotOfEcho(t, cluster), cluster.Node("s0-n1"), filepath.Join(t.TempDir(), "data")

	must(t, voter.Stop(patience))
	run(t, exec.Command("cp", "-a", voter.Dir(), backup))
	clustertest.Restart(t, voter)
	destroy(t, cluster)

	for _, node := range cluster.Nodes { // all three are voters
		run(t, exec.Command("cp", "-a", backup, node.Dir()))
	}
	clustertest.Restart(t, cluster.Nodes...)
	mustBeRestored(t, cluster, snapshot)
}
