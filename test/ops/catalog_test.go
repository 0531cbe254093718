package ops

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func linksWith(betweenSites time.Duration) *linkmodel.Spec {
	return &linkmodel.Spec{
		SiteMbit: 2000, NodeMbit: 2000, NodeRTT: 200 * time.Microsecond,
		SiteRTT: func(string, string) time.Duration { return betweenSites },
	}
}

func TestNodesRefuseAnEmptyEtcdAndNoEtcdUntilTheirsIsBack(t *testing.T) {
	t.Parallel()
	store, disk := newEtcd(t), filepath.Join(t.TempDir(), "etcd")
	killEtcd := store.start(disk)
	flags := []string{"--etcd", store.url, "--etcd-ca", store.cert, "--etcd-cert", store.cert, "--etcd-key", store.key}
	cluster := startEcho(t, local.Config{Sites: []int{2, 1}, Args: flags, Customize: func(node *local.NodeSpec) { node.Voter = false }}, "s0-n0")
	snapshot := snapshotOfEcho(t, cluster)
	for _, node := range cluster.Nodes {
		must(t, node.Stop(patience))
	}
	killEtcd()

	killEtcd = store.start(filepath.Join(t.TempDir(), "etcd"))
	cluster.Nodes[0].Args = nil // it founds a cluster of its own
	for _, node := range cluster.Nodes {
		must(t, node.Restart())
	}
	for _, node := range cluster.Nodes {
		clustertest.Eventually(t, func() error {
			if node.Running() {
				return fmt.Errorf("%s runs", node.Name)
			}
			return nil
		})
		mustContain(t, node.LogTail(3), "--accept-catalog-loss=")
	}

	killEtcd()
	store.start(disk)
	cluster.Nodes[0].Args = flags
	clustertest.Restart(t, cluster.Nodes...)
	mustBeRestored(t, cluster, snapshot)
}

// Rights that went to the lead would be lost to the others, and to itself.
func TestNewFunctionFillsItsQuotaWhileTheLeadAloneLacksEtcd(t *testing.T) {
	t.Parallel()
	const voter, quota = "s0-n0", 8
	cluster := clustertest.Start(t, local.Config{
		Sites: []int{2, 2, 2}, Links: linksWith(2 * time.Millisecond), Args: []string{"--room=4"},
		Customize: func(node *local.NodeSpec) { node.Voter = node.Name == voter },
	})
	links, err := linkmodel.Open(cluster.LinkModelPath())
	must(t, err)
	defer links.Close()
	var lead string
	clustertest.Eventually(t, func() error {
		status, err := cluster.Node(voter).Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
		if lead = status.GetLead(); err == nil && (lead == "" || lead == voter) {
			err = fmt.Errorf("the lead is %q", lead)
		}
		return err
	})
	var spared []string
	for _, node := range cluster.Nodes {
		if node.Name != voter && node.Name != lead {
			spared = append(spared, node.Name)
		}
	}
	_, err = links.Partition([]string{lead}, false, spared...)
	must(t, err)
	clustertest.Eventually(t, func() error {
		if !strings.Contains(cluster.Node(lead).LogTail(100), "catalog is unavailable") {
			return fmt.Errorf("%s has not given up on etcd", lead)
		}
		return nil
	})

	fn, module := wasmtest.Unruly(t)
	fn.Quota = quota
	clustertest.Deploy(t, cluster, fn, module, "s2-n1")
	api := client.New(cluster.APIToken(), cluster.Node("s2-n1").ControlURL())
	if result, err := api.Scale(t.Context(), trial.Hold(fn.Name, quota)); err != nil || result.Ready != quota {
		t.Fatalf("scale: %v, %v", result, err)
	}
}

func TestRightsLeaveANodeThatIsFarFromEtcd(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{
		Sites: []int{1, 2}, Links: linksWith(520 * time.Millisecond),
		Customize: func(node *local.NodeSpec) { node.Voter = node.Name == "s0-n0" },
	})
	fn, module := wasmtest.Unruly(t)
	far := cluster.Node("s1-n0")
	clustertest.Deploy(t, cluster, fn, module, far.Name)
	clustertest.Eventually(t, func() error {
		status, err := far.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
		if rights := int(status.GetFunctions()[fn.Name].GetRights()); err == nil && (rights == 0 || rights == fn.Quota) {
			err = fmt.Errorf("%s holds %d rights of %d", far.Name, rights, fn.Quota)
		}
		return err
	})
}
