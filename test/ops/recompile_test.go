package ops

import (
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestCompiledCodeOutlivesARestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{"--reserve-mb=0"}})
	reuses := func(node *local.Node, fn manifest.Function, module []byte) (reused bool) {
		t.Helper()
		published, err := cluster.Client(node.Name).Deploy(t.Context(), fn, module, func(step string, _, _ int64) {
			reused = reused || strings.Contains(step, "has the compiled code")
		})
		must(t, err)
		if response, body := clustertest.Get(t, node.GatewayURL()+"/function/"+fn.Name+fn.Sample.Path); response.StatusCode != http.StatusOK ||
			response.Header.Get("Forktree-Snapshot") != published.Snapshot {
			t.Fatalf("%s answered %s from snapshot %s: %s", fn.Name, response.Status, response.Header.Get("Forktree-Snapshot"), body)
		}
		return reused
	}
	fn, module := wasmtest.Unruly(t)
	if reuses(cluster.Nodes[0], fn, module) {
		t.Fatal("the first deploy found compiled code")
	}
	for _, node := range cluster.Nodes {
		must(t, node.Kill())
	}
	clustertest.Restart(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		if fn.Name = "again-on-" + node.Name; !reuses(node, fn, module) {
			t.Errorf("%s compiled a module whose code it stores", node.Name)
		}
	}
	// A custom section with no name and no contents.
	if fn.Name = "another"; reuses(cluster.Nodes[0], fn, append(module[:len(module):len(module)], 0, 1, 0)) {
		t.Error("a module got the code of another")
	}
}
