package standby

import (
	"fmt"
	"testing"
)

// crowdedSite has 20 nodes, and each function's image on two of them. The last function is wanted most.
func crowdedSite(functions int) Site {
	s := Site{}
	for f := range functions {
		s.Functions = append(s.Functions, Function{Bytes: 1 << 20, Demand: float64(1 + f), Quota: 1000})
	}
	for i := range 20 {
		n := Node{Limit: 2 << 30, Room: 8, Holds: make([]Holding, functions)}
		for f := i / 2; f < functions; f += 10 {
			n.Holds[f] = Idle
		}
		s.Nodes = append(s.Nodes, n)
	}
	return s
}

func TestEachOfManyFunctionsIsOfferedOnceAndInOrder(t *testing.T) {
	const functions = 300
	next := functions - 1
	crowdedSite(functions).Improve(func(c Copy) bool {
		if c.Function != next {
			t.Fatalf("function %d was offered in place of %d", c.Function, next)
		}
		next--
		return false
	})
	if next >= 0 {
		t.Errorf("function %d was not offered", next)
	}
	filled := map[int]bool{}
	crowdedSite(functions).Improve(func(c Copy) bool {
		if filled[c.Node] {
			t.Fatalf("node %d was offered a second copy", c.Node)
		}
		filled[c.Node] = true
		return true
	})
	allocations := testing.AllocsPerRun(1, func() { crowdedSite(functions).Improve(func(Copy) bool { return true }) })
	if len(filled) != 20 || allocations > 4*functions {
		t.Errorf("%d nodes got offers, and a search makes %v allocations", len(filled), allocations)
	}
}

func BenchmarkImprove(b *testing.B) {
	for _, accepts := range []bool{true, false} {
		b.Run(fmt.Sprint("accepts=", accepts), func(b *testing.B) {
			for b.Loop() {
				crowdedSite(1000).Improve(func(Copy) bool { return accepts })
			}
		})
	}
}
