package bench

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// warmBriefly spares a test the minute that servers take to warm up in full.
func warmBriefly(r *run) {
	for runtime, e := range r.examples {
		if runtime.IsServer() {
			e.Manifest.WarmupRequests = 100
		}
	}
}

func TestEveryRuntimePays(t *testing.T) {
	processtest.Need(t, "checkout-node")
	processtest.Need(t, "checkout-java")
	o := options(t, "payments", policy.Default)
	o.spoil = warmBriefly
	result := mustRun(t, o)
	requireSound(t, result)
	var answers, charges int64
	for _, name := range []string{"go", "node", "java"} {
		f := result.Functions[name]
		if f.Good+f.Late == 0 {
			t.Errorf("%s gave no correct answer", name)
		}
		answers += f.Good + f.Late
	}
	for _, note := range result.Notes {
		if strings.Contains(note, "charges were audited") {
			fmt.Sscan(note, &charges)
		}
	}
	if charges < answers {
		t.Errorf("%d charges were audited, for %d answers", charges, answers)
	}
}
