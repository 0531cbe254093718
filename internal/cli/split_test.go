package cli

import (
	"os"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func Example_splits() {
	printSplits(os.Stdout, &apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{
		{Name: "a0", Site: "a", Planner: "a0", Lead: "a1"},
		{Name: "a1", Site: "a", Planner: "a0"},
		{Name: "b0", Site: "b", Planner: "b0", Lead: "a1"},
	}})
	printSplits(os.Stdout, &apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{
		{Name: "a0", Site: "a", Planner: "a0", Lead: "a1", UnreachableSites: []string{"b"}},
		{Name: "b0", Site: "b", Planner: "b0", Lead: "a1", ReachesThroughOthers: []string{"a1"}},
		{Name: "b1", Site: "b", Planner: "b1", Lead: "b1"},
	}})
	// Output:
	// The fleet is split. Check the network before you remove a node:
	//   a0 gets no answer from any node in b
	//   b0 reaches a1 only through other nodes
	//   the nodes in b follow different planners: b0, b1
	//   the sites follow different lead planners: a1, b1
}
