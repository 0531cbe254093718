package ops

import (
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A node of a restored backup has the join token and a live node's name, and has begun an epoch of its own.
func TestNodeOfAnotherEpochStaysOutOfTheMesh(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	live := cluster.Nodes[1]
	credentials, err := identity.New(cluster.JoinToken(), cluster.Nodes[0].Name)
	must(t, err)
	restored, err := transport.New(transport.Config{Listen: "127.0.0.1:0", Credentials: credentials})
	must(t, err)
	defer restored.Close()
	if _, err := restored.Dial(t.Context(), live.Name, live.PeerAddr, transport.Mesh); err != nil {
		t.Fatalf("a node that names no epoch, as one of 0.3: %v", err)
	}
	restored.SetEpoch(func() string { return "drill" })
	if _, err := restored.Dial(t.Context(), live.Name, live.PeerAddr, transport.Mesh); err == nil {
		t.Error("the live node took it for its peer")
	}
}
