package bench

import (
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

func TestEveryRuntimeCallsAndIsCalled(t *testing.T) {
	processtest.Need(t, "checkout-node")
	processtest.Need(t, "checkout-java")
	o := options(t, "calls", policy.Default)
	o.spoil = warmBriefly
	result := mustRun(t, o)
	requireSound(t, result)
	for _, name := range []string{"go", "node"} {
		if f := result.Functions[name]; f.Good+f.Late == 0 {
			t.Errorf("%s gave no correct answer", name)
		}
	}
	if !strings.Contains(strings.Join(result.Notes, "\n"), "charges were audited") {
		t.Errorf("the callee's charges were not audited: %q", result.Notes)
	}
}
