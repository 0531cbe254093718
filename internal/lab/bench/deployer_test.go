package bench

import (
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestServersAreDeployedOnlyThroughTheNamedNodes(t *testing.T) {
	server := scenario.Function{Runtime: scenario.RuntimeJava}
	s := &scenario.Scenario{
		Fleet:     scenario.Fleet{Sites: []int{2, 2}},
		Functions: []scenario.Function{server, server, server, {Runtime: scenario.RuntimeWasm}},
	}
	for _, c := range []struct{ through, want []int }{
		{nil, []int{0, 2, 1, 3}},
		{[]int{1, 2}, []int{2, 1, 2, 3}},
	} {
		d := &Deployer{Scenario: s, Through: c.through}
		var got []int
		for function := range s.Functions {
			got = append(got, d.nodeFor(function))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with %v named, deploys go through %v, want %v", c.through, got, c.want)
		}
	}
}
