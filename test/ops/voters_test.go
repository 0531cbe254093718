package ops

import (
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// The lone voter is not the first of the three by name, so its number in etcd changes too.
func TestOneVoterBecomesThree(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{
		Sites: []int{3, 2}, Args: []string{noImages},
		Customize: func(node *local.NodeSpec) { node.Voter = node.Name == "s0-n1" },
	})
	kept := deployEchoVia(t, cluster, "s0-n1", "s0-n2", "s1-n1")
	_, err := cluster.Client().SetSecret(t.Context(), "before", []byte("value"))
	must(t, err)

	lone := cluster.Node("s0-n1")
	voters := []*local.Node{cluster.Node("s0-n0"), cluster.Node("s1-n0"), lone}
	for _, node := range voters {
		node.Voter = true
	}
	for _, node := range voters {
		must(t, node.Stop(patience))
		clustertest.Restart(t, node)
	}
	for _, node := range cluster.Nodes {
		if !slices.Contains(voters, node) {
			must(t, node.Stop(patience))
			clustertest.Restart(t, node)
		}
	}
	mustServeEach(t, cluster, kept, askEcho(t, cluster.Node("s1-n1")))

	must(t, lone.Kill())
	clustertest.Eventually(t, func() error {
		_, err := cluster.Client("s0-n2").SetSecret(t.Context(), "after", []byte("value"))
		return err
	})
	for _, node := range cluster.Nodes {
		must(t, node.Kill())
	}
	clustertest.Restart(t, cluster.Nodes...)
	mustServeEach(t, cluster, kept, askEcho(t, lone))
	secrets, err := cluster.Client(lone.Name).Secrets(t.Context())
	if err != nil || len(secrets.Secrets) != 2 {
		t.Fatalf("the secrets are %v (%v)", secrets, err)
	}
}
