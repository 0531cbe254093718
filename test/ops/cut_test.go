package ops

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// startWithACut returns a cluster whose node s1-n0 reaches neither etcd nor any other node.
func startWithACut(t *testing.T) (cluster *local.Cluster, heal func()) {
	cluster = startEcho(t, local.Config{
		Sites: []int{2, 1}, Links: linksWith(2 * time.Millisecond),
		Customize: func(node *local.NodeSpec) { node.Voter = node.Name == "s0-n0" },
	}, "s0-n0")
	time.Sleep(10 * time.Second) // a node that started before the others compares clocks again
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
	clustertest.Eventually(t, func() error { // a read gives the other nodes only a second
		secrets, err := api.Secrets(t.Context())
		if err != nil || secrets.CatalogError != "" || len(secrets.Secrets) != 1 {
			return fmt.Errorf("the secrets are %v (%v)", secrets, err)
		}
		if status, err := api.Status(t.Context()); err != nil || status.CatalogError != "" {
			return fmt.Errorf("the status says of etcd: %s (%v)", status.GetCatalogError(), err)
		}
		return nil
	})
}

func scaleThrough(t *testing.T, cluster *local.Cluster, via string, instances int) {
	t.Helper()
	request := trial.Hold("echo", instances)
	request.Within = durationpb.New(2 * time.Second) // the hold counts even if it is not met by then
	_, err := client.New(cluster.APIToken(), cluster.Node(via).ControlURL()).Scale(t.Context(), request)
	must(t, err)
}

// awaitHeld waits until all nodes know of the same requests, and hold the total.
func awaitHeld(t *testing.T, cluster *local.Cluster, want int32) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		orders := map[int64]bool{}
		for _, node := range cluster.Nodes {
			status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
			state := status.GetFunctions()["echo"]
			orders[state.GetHoldOrder()] = true
			if err != nil || state.GetHeld() != want || len(orders) > 1 {
				return fmt.Errorf("%s holds %d, and the orders are %v (%v)", node.Name, state.GetHeld(), orders, err)
			}
		}
		return nil
	})
}

func TestLaterScaleOfACutOffNodeOutlastsAnEarlierOne(t *testing.T) {
	t.Parallel()
	cluster, heal := startWithACut(t)
	scaleThrough(t, cluster, "s0-n0", 0)
	time.Sleep(4 * time.Second)
	scaleThrough(t, cluster, "s1-n0", 1)
	heal()
	awaitHeld(t, cluster, 1)
}

// Each request takes up a second of etcd's orders, so a burst puts them ahead of the time.
func TestScaleOfACutOffNodeOutlastsAnEarlierOneWithAHigherOrder(t *testing.T) {
	t.Parallel()
	cluster, heal := startWithACut(t)
	for range 60 {
		_, err := cluster.Node("s0-n0").Client().OrderScale(t.Context(), &apiv1.OrderScaleRequest{Function: "echo"})
		must(t, err)
	}
	scaleThrough(t, cluster, "s0-n0", 0)
	scaleThrough(t, cluster, "s1-n0", 1)
	heal()
	awaitHeld(t, cluster, 1)
	scaleThrough(t, cluster, "s0-n1", 0)
	awaitHeld(t, cluster, 0)
}

func TestHoldIsRecordedThoughItsNodeRestartsBeforeEtcdIsBack(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{
		Sites:     []int{3},
		Customize: func(node *local.NodeSpec) { node.Voter = node.Name == "s0-n0" },
	}, "s0-n0")
	voter, taker, other := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	must(t, voter.Kill())
	request := trial.Hold("echo", 1)
	request.Id, request.Within = "mine", durationpb.New(2*time.Second) // the hold counts even if it is not met by then
	_, err := taker.Client().Scale(t.Context(), request)
	must(t, err)
	clustertest.Eventually(t, func() error {
		if status, err := other.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{}); status.GetFunctions()["echo"].GetHeld() != 1 {
			return fmt.Errorf("%s has not heard of the hold (%v)", other.Name, err)
		}
		return nil
	})
	must(t, errors.Join(taker.Kill(), voter.Restart(), taker.Restart(), voter.WaitReady(t.Context()), taker.WaitReady(t.Context())))
	clustertest.Eventually(t, func() error {
		record, err := voter.Client().GetScaleOut(t.Context(), &apiv1.GetScaleOutRequest{Id: "mine"})
		if record.GetScaleOut().GetOutcome() == "" {
			return fmt.Errorf("the catalog has no result of the request: %v (%v)", record, err)
		}
		return nil
	})

	must(t, errors.Join(voter.Kill(), taker.Kill(), other.Kill(), voter.Restart(), taker.Restart(), other.Restart()))
	awaitHeld(t, cluster, 1)
}

func TestHoldConfirmedWithoutEtcdOutlastsARestartOfAllAndTheLossOfItsNodesDisk(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{
		Sites:     []int{3},
		Customize: func(node *local.NodeSpec) { node.Voter = node.Name == "s0-n0" },
	}, "s0-n0")
	voter, taker, other := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	must(t, voter.Kill())
	request := trial.Hold("echo", 2)
	request.Within = durationpb.New(2 * time.Second) // the hold counts even if it is not met by then
	_, err := taker.Client().Scale(t.Context(), request)
	must(t, err)
	must(t, errors.Join(taker.Kill(), other.Kill(), os.RemoveAll(taker.Dir()), voter.Restart(), taker.Restart(), other.Restart()))
	awaitHeld(t, cluster, 2)
}

func TestDrainGivesNoRightToANeighbourThatLacksEtcd(t *testing.T) {
	t.Parallel()
	const voter, leaver, neighbour = "s0-n0", "s1-n0", "s1-n1"
	tr := trial.Start(t, trial.Config{
		Config: local.Config{
			Sites: []int{1, 2}, Links: linksWith(2 * time.Millisecond),
			Customize: func(node *local.NodeSpec) { node.Voter = node.Name == voter },
		},
		Functions: []trial.Function{{Name: checkout, Quota: 1, Unrecorded: true}},
	})
	tr.Deploy(checkout, leaver)
	tr.Scale(trial.Hold(checkout, 1, leaver))
	defer tr.CutNodesApart([]string{neighbour}, []string{voter})()
	clustertest.Eventually(t, func() error {
		if !tr.Status(neighbour).WithoutEtcd {
			return errors.New("the neighbour still has etcd")
		}
		return nil
	})
	_, err := tr.Node(leaver).Client().Drain(t.Context(), &apiv1.DrainRequest{Name: leaver, Force: true})
	must(t, err)
	clustertest.Eventually(t, func() error {
		if rights := tr.Status(voter).Functions[checkout].GetRights(); rights != 1 {
			return fmt.Errorf("the only node in service that has etcd has %d rights", rights)
		}
		return nil
	})
}
