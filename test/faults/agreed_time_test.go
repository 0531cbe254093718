package faults_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// awaitFleetTotal waits for that many instances, as any node counts them.
func awaitFleetTotal(t *testing.T, cluster *local.Cluster, want int) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		if tree, err := cluster.Client().Tree(t.Context(), checkout); len(tree.GetInstances()) != want {
			return fmt.Errorf("%d instances run, not %d (%v)", len(tree.GetInstances()), want, err)
		}
		return nil
	})
}

func leadOf(t *testing.T, cluster *local.Cluster) (lead string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		status, err := cluster.Client().Status(t.Context())
		var leads []string
		for _, node := range status.GetNodes() {
			if node.LeadsPlanners {
				lead, leads = node.Name, append(leads, node.Name)
			}
		}
		if len(leads) != 1 {
			return fmt.Errorf("%v lead (%v)", leads, err)
		}
		return nil
	})
	return lead
}

func TestWindowOpensThoughTheLeadsClockIsBehind(t *testing.T) {
	cluster, clocks := startWithClocks(t, local.Config{Sites: []int{2, 2}})
	must(t, operator{cluster.Client(), t, checkout}.do("deploy 8"))
	setClock(t, filepath.Join(clocks, leadOf(t, cluster)), -time.Hour)
	start := time.Now().Add(5 * time.Second)
	_, err := cluster.Client().AddWindow(t.Context(), &apiv1.Window{
		Function: checkout, Id: "sale", Instances: 6, Start: timestamppb.New(start), End: timestamppb.New(start.Add(30 * time.Minute)),
	})
	must(t, err)
	awaitFleetTotal(t, cluster, 6)
}

func TestHoldStampedByAWrongClockOutlastsARestartOfAllNodes(t *testing.T) {
	cluster, clocks := startWithClocks(t, local.Config{Sites: []int{4}})
	must(t, operator{cluster.Client(), t, checkout}.do("deploy 8"))
	const wrong = "s0-n1"
	setClock(t, filepath.Join(clocks, wrong), -2*time.Hour)
	result, err := cluster.Client(wrong).Scale(t.Context(), trial.Hold(checkout, 6))
	must(t, err)
	clustertest.Eventually(t, func() error {
		record, err := cluster.Nodes[0].Client().GetScaleOut(t.Context(), &apiv1.GetScaleOutRequest{Id: result.Id})
		if record.GetScaleOut().GetOutcome() != apiv1.OutcomeReady {
			return fmt.Errorf("the record is %v (%v)", record, err)
		}
		return nil
	})
	for _, node := range cluster.Nodes {
		must(t, node.Kill())
	}
	setClock(t, filepath.Join(clocks, wrong), 0)
	for _, node := range cluster.Nodes {
		must(t, node.Restart())
	}
	awaitFleetTotal(t, cluster, 6)
}
