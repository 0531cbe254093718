package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestNodeWorksThoughItsLogIsNotRead(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(t *testing.T, r, w *os.File){
		"the reader has ended": func(t *testing.T, r, _ *os.File) { must(t, r.Close()) },
		"the reader hangs": func(t *testing.T, _, w *os.File) {
			size, err := unix.FcntlInt(w.Fd(), unix.F_GETPIPE_SZ, 0)
			must(t, err)
			_, err = w.Write(make([]byte, size))
			must(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			ports, claim, err := local.ClaimPorts(3)
			must(t, err)
			defer claim.Release()
			addr := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", ports[i]) }
			r, w, err := os.Pipe()
			must(t, err)
			defer r.Close()
			defer w.Close()
			spoil(t, r, w)

			sh := newShell(t)
			sh.env = []string{"FORKTREE_JOIN_TOKEN=" + strings.TrimSpace(sh.run("token", "new"))}
			node := sh.command("node", "--name", "a1", "--peer-listen", addr(0), "--gateway-listen", addr(1), "--control-listen", addr(2))
			node.Stderr, node.SysProcAttr.Pdeathsig = w, syscall.SIGKILL
			must(t, node.Start())
			defer node.Process.Kill()
			sh.env = []string{"FORKTREE_API=https://" + addr(2), "FORKTREE_API_TOKEN=" + strings.TrimSpace(sh.run("token", "api"))}
			clustertest.Eventually(t, func() error {
				if out, err := sh.command("status").CombinedOutput(); err != nil || !strings.Contains(string(out), "lead planner") {
					return fmt.Errorf("status: %v: %s", err, out)
				}
				return nil
			})
			must(t, node.Process.Signal(syscall.SIGTERM))
			defer time.AfterFunc(2*time.Minute, func() { node.Process.Kill() }).Stop()
			must(t, node.Wait())
		})
	}
}
