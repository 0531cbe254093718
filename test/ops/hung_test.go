package ops

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// hangOpens makes whoever opens one of the folders, or a file in it, wait until the test ends.
func hangOpens(t *testing.T, folders ...string) {
	fd, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	testenv.Need(t, err == nil, "fanotify, which needs root")
	t.Cleanup(func() { unix.Close(fd) })
	for _, folder := range folders {
		err := unix.FanotifyMark(fd, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM|unix.FAN_ONDIR|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, folder)
		testenv.Need(t, err == nil, "fanotify's permission events")
	}
}

func TestNodeWhoseOpensHangStopsCountingItsCopiesAndStops(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{4}, Args: []string{"--drain-timeout=3s", "--drain-delay=0s"}}, "s0-n3")
	node := cluster.Node("s0-n3")
	functions, err := cluster.Client().Functions(t.Context())
	must(t, err)
	id := functions[0].Snapshot
	if stored := statusOf(t, node).Stored; !slices.Contains(stored, id) {
		t.Fatalf("the node stores %v", stored)
	}
	hangOpens(t, node.Dir(), filepath.Dir(clustertest.CopyPath(node, id)))
	clustertest.Eventually(t, func() error {
		if stored := statusOf(t, node).Stored; len(stored) > 0 {
			return fmt.Errorf("it still counts %v", stored)
		}
		return nil
	})

	must(t, syscall.Kill(node.PID(), syscall.SIGTERM))
	clustertest.Eventually(t, func() error {
		if node.Running() {
			return errors.New("it still runs")
		}
		return nil
	})
}
