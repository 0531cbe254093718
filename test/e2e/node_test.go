package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// TestNodesStartedByHand does what an operator does on real servers. The
// control ports listen beyond loopback, and so speak TLS.
func TestNodesStartedByHand(t *testing.T) {
	t.Parallel()
	ports, claim, err := local.ClaimPorts(6)
	must(t, err)
	t.Cleanup(claim.Release)
	addr := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", ports[i]) }

	server := newShell(t)
	server.exits(2, "node", "--name", "tokenless")
	server.env = []string{"FORKTREE_JOIN_TOKEN=" + strings.TrimSpace(server.run("token", "new"))}
	for i, args := range [][]string{{"--name", "paris1", "--site", "paris"}, {"--name", "oslo1", "--site", "oslo", "--join", addr(0)}} {
		server.startNode(append(args, "--advertise", "127.0.0.1",
			"--peer-listen", addr(3*i), "--gateway-listen", addr(3*i+1), "--control-listen", fmt.Sprintf(":%d", ports[3*i+2])))
	}

	laptop := newShell(t)
	laptop.env = []string{"FORKTREE_API_TOKEN=" + strings.TrimSpace(server.run("token", "api"))}
	clustertest.Eventually(t, func() error {
		if out, err := laptop.command("login", "https://"+addr(5)).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	laptop.env = nil
	mustContain(t, laptop.run("deploy", laptop.smallCheckout("checkout", 4)), "stored on oslo1 and paris1")
	mustContain(t, laptop.run("invoke", "checkout"), `"key":42`)
}

// startNode runs a node until the test ends, when it must obey SIGTERM.
func (sh *shell) startNode(args []string) {
	var log bytes.Buffer
	cmd := sh.command(append([]string{"node"}, args...)...)
	cmd.Stderr, cmd.SysProcAttr.Pdeathsig = &log, syscall.SIGKILL
	must(sh.t, cmd.Start())
	sh.t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		if err := cmd.Wait(); err != nil || sh.t.Failed() {
			sh.t.Errorf("forktree node %v: %v\n%s", args, err, &log)
		}
	})
}
