package ops

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const temporary = "--temporary"

// withTemporary makes all nodes temporary that do not vote.
func withTemporary(sites []int, args ...string) local.Config {
	return local.Config{Sites: sites, Args: args, Customize: func(node *local.NodeSpec) {
		if !node.Voter {
			node.Args = append(node.Args, temporary)
		}
	}}
}

func byVote(nodes []*local.Node) (voters, others []*local.Node) {
	for _, node := range nodes {
		if node.Voter {
			voters = append(voters, node)
		} else {
			others = append(others, node)
		}
	}
	return voters, others
}

func awaitWell(t *testing.T, cluster *local.Cluster) (said string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		out, err := forktree(t, cluster, "status").CombinedOutput()
		if said = string(out); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	return said
}

func TestTemporaryNodesLeaveTogetherUnderLoadAndComeAgain(t *testing.T) {
	t.Parallel()
	const quota = 8
	tr := trial.Start(t, trial.Config{
		Config:    withTemporary([]int{3, 2, 2}, "--drain-delay=3s", noImages),
		Functions: []trial.Function{{Name: checkout, Quota: quota, HeapMB: *heapMB, Deadline: *deadline, Service: 5 * time.Millisecond, Unrecorded: true}},
	})
	_, guests := byVote(tr.Nodes)
	stored := tr.Deploy(checkout, guests[0].Name).StoredOn
	if len(stored) != 2 || slices.ContainsFunc(stored, func(name string) bool { return !tr.Node(name).Voter }) {
		t.Fatalf("a deploy through a temporary node was stored on %v", stored)
	}
	run(t, forktree(t, tr.Cluster, "token", "create", "ci", "--role=viewer"))
	tr.Scale(trial.Hold(checkout, quota/2, guests[0].Name, guests[1].Name))
	buyers := startBalancer(t, tr.Nodes, 50)
	buyers.awaitAnswers(20)

	var stopping sync.WaitGroup
	for _, node := range guests {
		stopping.Go(func() {
			if err := node.Stop(patience); err != nil {
				t.Error(err)
			}
		})
	}
	stopping.Wait()
	buyers.awaitAnswers(20)
	buyers.stopLossless()
	status := awaitWell(t, tr.Cluster)
	for _, node := range guests {
		if strings.Contains(status, node.Name) {
			t.Errorf("%s is still a member:\n%s", node.Name, status)
		}
	}
	run(t, forktree(t, tr.Cluster, "token", "revoke", "ci"))
	tr.Scale(trial.Hold(checkout, quota)) // which takes every right

	clustertest.Restart(t, guests...)
	mustContain(t, awaitWell(t, tr.Cluster), guests[0].Name)
}

func TestNodeThatBecomesTemporaryGivesUpItsStoredCopies(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{4}, Args: []string{noImages}})
	_, others := byVote(cluster.Nodes)
	node := others[0]
	mustContain(t, fmt.Sprint(deployEchoVia(t, cluster, node.Name)[0].StoredOn), node.Name)
	must(t, node.Kill())
	node.Args = append(node.Args, temporary)
	clustertest.Restart(t, node)
	clustertest.Eventually(t, func() error {
		status, err := cluster.Client().Status(t.Context())
		if err != nil || slices.Contains(status.Functions[0].StoredOn, node.Name) {
			return fmt.Errorf("the temporary node is still listed (%v)", err)
		}
		return nil
	})
}

func TestTemporaryNodesAreNoPlaceForACopyOrAVote(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, withTemporary([]int{2}))
	fn, module := wasmtest.Unruly(t)
	_, err := cluster.Client().Deploy(t.Context(), fn, module, nil)
	mustContain(t, fmt.Sprint(err), "has one that is not --temporary")

	alone := exec.Command(clustertest.Binary(t), "node", temporary, "--data="+t.TempDir())
	alone.Env = append(alone.Environ(), "FORKTREE_JOIN_TOKEN="+cluster.JoinToken())
	out, _ := alone.CombinedOutput()
	mustContain(t, string(out), "a voter cannot be --temporary")
}
