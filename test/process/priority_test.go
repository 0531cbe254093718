package process_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestHigherPriorityGetsAFullNodesMemoryAfterTheOthersGrace(t *testing.T) {
	// An image and a clone each take between 90 and 110 MB.
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{"--room=8", "--memory-limit-mb=340"}})
	for priority, name := range []string{"report", "checkout"} {
		fn, artifact := processtest.Unruly(t)
		fn.Name, fn.Priority, fn.DirtyBudgetBytes, fn.CopyMemory = name, priority, 1<<20, true
		fn.Env["BEFORE"] = `import os, signal, time
ballast = b"x" * (80 << 20)
signal.signal(signal.SIGTERM, lambda *_: (time.sleep(1), print("finished its work", flush=True), os._exit(0)))`
		clustertest.Deploy(t, cluster, fn, artifact)
	}
	if result := scale(t, cluster, "report", 4); result.Outcome != apiv1.OutcomeReady {
		t.Fatalf("each node has memory for 2: %v", result)
	}
	clustertest.Eventually(t, func() error {
		if response, body := clustertest.Get(t, cluster.Gateways()[0]+"/function/checkout/"); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%d: %s", response.StatusCode, body)
		}
		return nil
	})
	clustertest.Eventually(t, func() error {
		if said := run(t, cluster, "logs", "report"); !strings.Contains(said, "finished its work") {
			return fmt.Errorf("the report printed: %s", said)
		}
		return nil
	})
	said := run(t, cluster, "explain", "report")
	t.Log(said)
	if !strings.Contains(said, "checkout has priority 1") {
		t.Error("explain does not say why the report lost its room")
	}
}
