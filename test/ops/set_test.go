package ops

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestBackupHoldsWhatWasSet(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{2, 1}}, "s0-n1")
	voter, backup := cluster.Node("s0-n1"), filepath.Join(t.TempDir(), "data")
	_, err := cluster.Client(voter.Name).Set(t.Context(), &apiv1.SetRequest{Function: "echo", Quota: new(int64(20))})
	must(t, err)

	must(t, voter.Stop(patience))
	run(t, exec.Command("cp", "-a", voter.Dir(), backup))
	destroy(t, cluster)
	for _, node := range cluster.Nodes {
		run(t, exec.Command("cp", "-a", backup, node.Dir()))
	}
	clustertest.Restart(t, cluster.Nodes...)
	if described := run(t, forktree(t, cluster, "describe", "echo")); !strings.Contains(described, "quota 20 (manifest: 16)") {
		t.Errorf("after the restore:\n%s", described)
	}
}
