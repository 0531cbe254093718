package ops

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestStoppingNodeHandsOverTheOnlyRightAfterTheOthersStall(t *testing.T) {
	const stall = 5 * time.Second // longer than a drain waits for any one answer
	tr := startShop(t, []int{3}, 1)
	awaitHolder := func(nodes []*local.Node) *local.Node {
		var at int
		clustertest.Eventually(t, func() error {
			if at = slices.IndexFunc(nodes, func(n *local.Node) bool { return statusOf(t, n).Functions[checkout].GetRights() > 0 }); at < 0 {
				return errors.New("no running node has the right")
			}
			return nil
		})
		return nodes[at]
	}
	holder := awaitHolder(tr.Nodes)
	others := slices.DeleteFunc(slices.Clone(tr.Nodes), func(n *local.Node) bool { return n == holder })
	stopped := make(chan error, 1)
	go func() { stopped <- holder.Stop(patience) }()
	clustertest.Eventually(t, func() error {
		if !strings.Contains(holder.LogTail(100), "msg=draining") {
			return errors.New("the drain has not begun")
		}
		return nil
	})
	resumeOne, resumeOther := tr.Pause(others[0].Name), tr.Pause(others[1].Name)
	time.Sleep(stall)
	resumeOne()
	resumeOther()
	must(t, <-stopped)
	awaitHolder(others)
	clustertest.Restart(t, holder)
}
