package policy

import (
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// A second publisher is wherever the deploy put it, which may be where another
// function would be spread to.
func TestStartLeavesOutNodesWhoseMemoryIsTaken(t *testing.T) {
	s := &scenario.Scenario{
		Fleet: scenario.Fleet{Sites: []int{3}, InstancesPerNode: 8, NodeMemoryMB: 1600},
		Functions: []scenario.Function{
			{HeapMB: 600, Start: scenario.Start{Instances: 1, Where: scenario.Publishers}},
			{HeapMB: 900, Start: scenario.Start{Instances: 3}},
		},
	}
	starts := Policy{}.Start(s, [][]string{{"s0-n1"}, {"s0-n0", "s0-n1"}})
	if len(starts[1]) != 3 || slices.Contains(starts[1], "s0-n1") {
		t.Errorf("the second function starts on %v", starts[1])
	}
	slices.Reverse(s.Functions)
	if starts = (Policy{}).Start(s, [][]string{{"s0-n0", "s0-n2"}, {"s0-n1"}}); slices.Contains(starts[0], "s0-n1") {
		t.Errorf("the first function starts on %v, and leaves the second's publisher no memory", starts[0])
	}
}
