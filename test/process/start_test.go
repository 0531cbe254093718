package process_test

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestServerThatCannotStartFailsItsDeploy(t *testing.T) {
	fn, artifact := processtest.Example(t, "checkout-node")
	fn.Env["SERVICE_MS"], fn.Deadline = "150", 100*time.Millisecond
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	_, err := cluster.Client().Deploy(t.Context(), fn, artifact, nil)
	if err == nil || !strings.Contains(err.Error(), "raise the manifest's deadline") {
		t.Fatalf("the deploy ended with %v", err)
	}
}
