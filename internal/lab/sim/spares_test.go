package sim

import (
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
)

func TestNoHealthyNodeWaitsForASlowHolder(t *testing.T) {
	t.Parallel()
	o := options(t, "burst-16", policy.Default)
	o.Costs.NodeMbit, o.Costs.Machines = 2000, Machines{"s0-n0": {NodeMbit: 500}}
	f := o.Scenario.Functions[0]
	floor, copies := float64(f.HeapMB)*8/o.Costs.NodeMbit, 0
	for _, h := range run(t, o).Functions[f.Name].Tree {
		if h.Node == "s0-n0" && h.Parent != "" {
			t.Fatal("the slow node is not a holder")
		}
		if took := h.WholeS - h.StartS; h.Parent != "" {
			if copies++; took <= 0 || took > 1.5*floor {
				t.Errorf("%s began at %.2f s and was whole at %.2f, where its link needs %.2f: %s", h.Node, h.StartS, h.WholeS, floor, h.Fed)
			}
		}
	}
	if copies < 6 {
		t.Errorf("only %d images were fetched", copies)
	}
}
