package ops

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func awaitTwoCopies(t *testing.T, cluster *local.Cluster, snapshot string) (holders []string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		if holders = clustertest.SoundCopies(cluster, snapshot); len(holders) < 2 {
			return fmt.Errorf("only %v store the snapshot", holders)
		}
		return nil
	})
	return holders
}

// The delays spread the kills over the hand-over. Where exactly each falls does not matter.
func TestHolderThatLosesItsDiskInMidDrainLosesNoRevision(t *testing.T) {
	t.Parallel()
	store := newEtcd(t)
	store.start(t.TempDir())
	cluster := clustertest.Start(t, store.cluster([]int{2, 2}, noImages))
	kept := deployEchoVia(t, cluster, "s0-n0", "s1-n0")
	for round, delay := range []time.Duration{100, 600, 1100, 1600} {
		holders := awaitTwoCopies(t, cluster, kept[0].Snapshot)
		leaving := cluster.Node(holders[round%len(holders)])
		var draining sync.WaitGroup
		draining.Go(func() { leaving.Client().Drain(t.Context(), &apiv1.DrainRequest{Name: leaving.Name}) }) // it fails with the node
		time.Sleep(delay * time.Millisecond)
		must(t, leaving.Kill())
		draining.Wait()
		must(t, os.RemoveAll(leaving.Dir()))
		clustertest.Restart(t, leaving)
		for _, r := range kept {
			awaitTwoCopies(t, cluster, r.Snapshot)
		}
	}
	mustServeEach(t, cluster, kept, askEcho(t, cluster.Nodes[0]))
}

func TestAllNodesThatStopAtOnceKeepEveryRevision(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2, 2}, Args: []string{noImages}})
	kept := deployEchoVia(t, cluster, "s0-n1", "s1-n1")
	var stopping sync.WaitGroup
	for _, node := range cluster.Nodes {
		stopping.Go(func() {
			if err := node.Stop(patience); err != nil {
				t.Error(err)
			}
		})
	}
	stopping.Wait()
	for _, r := range kept {
		if holders := clustertest.SoundCopies(cluster, r.Snapshot); len(holders) < 2 {
			t.Errorf("only %v store revision %d", holders, r.Revision)
		}
	}
	clustertest.Restart(t, cluster.Nodes...)
	mustServeEach(t, cluster, kept, askEcho(t, cluster.Nodes[0]))
}
