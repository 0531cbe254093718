package ops

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// The quota is full, and buyers keep coming to the very node that tries the next revision.
func TestDeploysTrialsTakeNoRightAndServeNoBuyer(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{noImages}})
	node := cluster.Nodes[0]
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Quota, fn.Deadline = "echo", 1, 5*time.Second
	published := map[string]bool{clustertest.Deploy(t, cluster, fn, module, node.Name).Snapshot: true}

	deployed := make(chan error, 1)
	go func() {
		for i := range 2 {
			fn.Env = map[string]string{"RELEASE": strconv.Itoa(i)}
			revision, err := cluster.Client(node.Name).Deploy(t.Context(), fn, module, nil)
			if err != nil {
				deployed <- err
				return
			}
			published[revision.Snapshot] = true
		}
		deployed <- nil
	}()
	answered := map[string]bool{}
	for len(deployed) == 0 || len(answered) == 0 {
		response, self := clustertest.Get(t, node.GatewayURL()+"/function/echo/self")
		if instance := response.Header.Get("Forktree-Instance"); instance != "" {
			if answered[response.Header.Get("Forktree-Snapshot")] = true; !strings.HasPrefix(string(self), instance+"/") || strings.Contains(instance, "trial") {
				t.Errorf("instance %s answered as %s", instance, self)
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
	must(t, <-deployed)
	for id := range answered {
		if !published[id] {
			t.Errorf("snapshot %q answered, and was never published", id)
		}
	}
}
