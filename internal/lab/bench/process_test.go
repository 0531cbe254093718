package bench

import (
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

func TestEveryEventWithTheProcessRuntime(t *testing.T) {
	processtest.Need(t, "checkout-node")
	o := options(t, "every-event", policy.Default)
	o.Scenario.Functions[0].Runtime = scenario.RuntimeNode
	o.spoil = func(r *run) { r.examples[scenario.RuntimeNode].Manifest.WarmupRequests = 300 } // to warm up in full takes a minute
	result := mustRun(t, o)
	requireSound(t, result)
	if f := result.Functions["checkout"]; f.Good == 0 || f.PeakInstances < 2 || result.Host.CPUSeconds["instances"] <= 0 {
		t.Errorf("%d good answers from %d instances, with CPU seconds %v", f.Good, f.PeakInstances, result.Host.CPUSeconds)
	}
}
