package ops

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/api/client"
	"github.com/forktree/forktree/internal/clustertest"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/linkmodel"
	"github.com/forktree/forktree/internal/local"
)

// startWithACut returns a cluster whose node s1-n0 reaches neither etcd nor any other node.
func startWithACut(t *testing.T) (cluster *local.Cluster, heal func()) {
	cluster = startEcho(t, local.Config{
		Sites: []int{2, 1}, Links: linksWith(2 * time.Millisecond),
		Customize: func(node *local.NodeSpec) { node.Voter = node.Name == "s0-n0" },
	}, "s0-n0")
	time.Sleep(4 * time.Second) // a node that started before the others compares clocks again
	links, err := linkmodel.Open(cluster.LinkModelPath())
	must(t, err)
	t.Cleanup(func() { links.Close() })
	cut, err := links.Partition([]string{"s1-n0"}, false)
	must(t, err)
	return cluster, func() { links.Heal(cut) }
}

func TestCommandsPassOverANodeThatAloneLacksEtcd(t *testing.T) {
	t.Parallel()
	cluster, _ := startWithACut(t)
	api := cluster.Client("s1-n0")
	_, err := api.SetSecret(t.Context(), "key", []byte("value"))
	must(t, err)
	secrets, err := api.Secrets(t.Context())
	if must(t, err); secrets.CatalogError != "" || len(secrets.Secrets) != 1 {
		t.Errorf("the secrets are %v", secrets)
	}
	status, err := api.Status(t.Context())
	if must(t, err); status.CatalogError != "" {
		t.Errorf("the status says of etcd: %s", status.CatalogError)
	}
}

func TestLaterScaleOfACutOffNodeOutlastsAnEarlierOne(t *testing.T) {
	t.Parallel()
	cluster, heal := startWithACut(t)
	scale := func(via string, instances int) {
		request := trial.Hold("echo", instances)
		request.Within = durationpb.New(2 * time.Second) // the hold counts even if it is not met by then
		_, err := client.New(cluster.APIToken(), cluster.Node(via).ControlURL()).Scale(t.Context(), request)
		must(t, err)
	}
	scale("s0-n0", 0)
	time.Sleep(4 * time.Second)
	scale("s1-n0", 1)
	heal()
	clustertest.Eventually(t, func() error {
		for _, node := range cluster.Nodes {
			status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
			if held := status.GetFunctions()["echo"].GetHeld(); held != 1 {
				return fmt.Errorf("%s holds %d (%v)", node.Name, held, err)
			}
		}
		return nil
	})
}
