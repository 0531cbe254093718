package access

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestScaleOutBeginsOnlyOnceItsEntryIsKept(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, oneVoter)
	voter, lost, last := cluster.Nodes[0], cluster.Nodes[2], cluster.Nodes[3]
	fn, module := wasmtest.Checkout(t, 4)
	clustertest.Deploy(t, cluster, fn, module, last.Name)
	root := owner(t, cluster)
	named := root.invite("named", "--role=deployer").at(lost)
	named.awaitSuccess("tree", fn.Name)
	must(t, voter.Kill())

	// No disk takes an entry, so the moment in which it is only in memory lasts.
	for _, node := range cluster.Nodes[1:] {
		clustertest.Eventually(t, func() error { return os.MkdirAll(filepath.Join(node.Dir(), "audit.json.new", "in the way"), 0o700) })
	}
	const request = `{"function":"checkout","instances":1,"within":"2s"}`
	if status, answer := named.call("FleetService.Scale", request); !strings.Contains(answer, "nothing was changed") {
		t.Fatalf("with nowhere to keep its entry, a scale-out got %d %s", status, answer)
	}

	must(t, os.RemoveAll(filepath.Join(last.Dir(), "audit.json.new")))
	clustertest.Eventually(t, func() error {
		if _, answer := named.call("FleetService.Scale", `{"function":"checkout","instances":1,"id":"kept"}`); !strings.Contains(answer, "scaleOut") {
			return errors.New(answer)
		}
		return nil
	})
	for _, node := range cluster.Nodes[1:] {
		must(t, node.Kill())
	}
	clustertest.Restart(t, voter, cluster.Nodes[1], last)
	clustertest.Eventually(t, func() error {
		if log, err := root.tryOnce("audit"); !strings.Contains(log, "id=kept") {
			return fmt.Errorf("the log is %s, %v", log, err)
		}
		return nil
	})
}

func TestRevocationIsNotConfirmedWhileMostNodesMayVouchForTheToken(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, oneVoter)
	root, away := owner(t, cluster), cluster.Nodes[1:]
	leaked := root.invite("leaked", "--role=admin")
	for _, node := range away {
		must(t, node.Pause())
	}
	root.fails("may still work on s0-n1, s0-n2, s0-n3", "token", "revoke", "leaked")
	leaked.fails("is revoked", "list")
	for _, node := range away {
		must(t, node.Resume())
	}
	root.awaitSuccess("token", "revoke", "leaked")
}

func TestDataFolderThatIsPutBackWithNoFlagRevivesNoRevokedToken(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K43")
	cluster := clustertest.Start(t, local.Config{Sites: []int{1}})
	root, node, backup := owner(t, cluster), cluster.Nodes[0], filepath.Join(t.TempDir(), "backup")
	leaked := root.invite("leaked", "--role=admin")
	must(t, node.Kill())
	must(t, exec.Command("cp", "-a", node.Dir(), backup).Run())
	clustertest.Restart(t, node)
	root.run("token", "revoke", "leaked")

	must(t, node.Kill())
	must(t, os.RemoveAll(node.Dir()))
	must(t, exec.Command("cp", "-a", backup, node.Dir()).Run())
	clustertest.Restart(t, node)
	root.run("list")
	if _, err := leaked.try("list"); err == nil {
		bug.Errorf("the revoked token works again")
	}
}
