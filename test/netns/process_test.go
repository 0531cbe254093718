package netns_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/clustertest"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testenv"
)

// Each node has its own network, mounts and folder, so all that a clone has of
// its parent has crossed a bridge.
func TestServerIsClonedToAnotherHostInBothModes(t *testing.T) {
	fn, artifact := processtest.Example(t, "seats-python")
	if !testenv.Isolated(t) {
		return
	}
	n := start(t, []int{4}, trial.Function{
		Name: fn.Name, Quota: fn.Quota, Module: artifact, Unrecorded: true, Adjust: func(to *manifest.Function) { *to = fn },
	})
	published := n.Deploy(fn.Name, "s0-n0")
	others := slices.DeleteFunc(n.Names(), func(node string) bool { return slices.Contains(published.StoredOn, node) })
	sums := map[string]bool{}
	for i, mode := range []string{"", "lazy", "full"} {
		node := append([]string{"s0-n0"}, others...)[i]
		request := trial.Hold(fn.Name, 1, node)
		request.Mode = mode
		clustertest.Eventually(t, func() error {
			if _, err := n.Client().Scale(t.Context(), request); err != nil {
				return err
			}
			response, sum := clustertest.Get(t, n.Node(node).GatewayURL()+"/function/seats-python/checksum?collect=1")
			if id := response.Header.Get("Forktree-Instance"); response.StatusCode != 200 || !strings.HasPrefix(id, node) {
				return fmt.Errorf("%s answered %d: %s", id, response.StatusCode, sum)
			}
			sums[string(sum)] = true
			return nil
		})
		if in := n.Instances(fn.Name, node)[0]; mode != "" && (in.Mode != mode || in.ParentNode == node) {
			t.Errorf("%s should be a %s fork from another node: %v", node, mode, in)
		}
	}
	if len(sums) != 1 {
		t.Errorf("the clones differ: %v", sums)
	}
}
