package ops

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// etcdChildOf returns the id of the process that is a node's voter.
func etcdChildOf(t *testing.T, node *local.Node) int {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", node.PID()))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if line, _ := os.ReadFile("/proc/" + child + "/cmdline"); bytes.HasPrefix(line, []byte("forktree-etcd")) {
				pid, err := strconv.Atoi(child)
				must(t, err)
				return pid
			}
		}
	}
	t.Fatalf("%s runs no etcd", node.Name)
	return 0
}

func TestStatusNamesAVoterThatIsFrozenOrRemoved(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{3}, Args: []string{noImages}})
	awaitStatus := func(succeeds bool, saying string) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			out, err := forktree(t, cluster, "status").CombinedOutput()
			if (err == nil) != succeeds || !strings.Contains(string(out), saying) {
				return fmt.Errorf("status gives %v, and says:\n%s", err, out)
			}
			return nil
		})
	}
	voter := cluster.Node("s0-n2")
	awaitStatus(true, "etcd leader")
	etcd := etcdChildOf(t, voter)
	must(t, syscall.Kill(etcd, syscall.SIGSTOP))
	awaitStatus(false, "voter s0-n2 is not part of a quorum, though its node runs")
	must(t, syscall.Kill(etcd, syscall.SIGCONT))
	awaitStatus(true, "etcd leader")

	must(t, voter.Kill())
	clustertest.Eventually(t, func() error { return forktree(t, cluster, "node", "remove", voter.Name).Run() })
	awaitStatus(true, "voter s0-n2 is no member")
}
