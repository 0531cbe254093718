package netns_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Each node has its own network, mounts and folder, so all that a clone has of
// its parent has crossed a bridge.
func TestServerIsClonedToAnotherHostInBothModes(t *testing.T) {
	fn, artifact := processtest.Example(t, "seats-python")
	if !testenv.Isolated(t) {
		return
	}
	// Each mode has a function of its own, since a node fetches an image only once.
	var functions []trial.Function
	for _, mode := range []string{"full", "lazy"} {
		functions = append(functions, trial.Function{
			Name: mode, Quota: fn.Quota, Module: artifact, Unrecorded: true,
			Adjust: func(to *manifest.Function) { *to = fn; to.Name = mode },
		})
	}
	n := start(t, []int{3}, functions...)
	sums := map[string]bool{}
	for _, f := range functions {
		published := n.Deploy(f.Name, "s0-n0")
		request := trial.Hold(f.Name, len(n.Nodes), n.Names()...)
		request.Mode = f.Name
		n.Scale(request)
		for _, in := range n.Instances(f.Name) {
			if !slices.Contains(published.StoredOn, in.Node) && (in.Mode != request.Mode || in.ParentNode == in.Node) {
				t.Errorf("%s should have a %s fork from another node: %v", in.Node, request.Mode, in)
			}
		}
		for _, node := range n.Nodes {
			clustertest.Eventually(t, func() error {
				response, sum := clustertest.Get(t, node.GatewayURL()+"/function/"+f.Name+"/checksum?collect=1")
				if id := response.Header.Get("Forktree-Instance"); response.StatusCode != 200 || !strings.HasPrefix(id, node.Name) {
					return fmt.Errorf("%s answered %d: %s", id, response.StatusCode, sum)
				}
				sums[string(sum)] = true
				return nil
			})
		}
	}
	if len(sums) != 1 {
		t.Errorf("the clones differ: %v", sums)
	}
}
