package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestOneNodeCannotPublish(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 1)
	sh.fails("stored on two nodes", "deploy", sh.smallCheckout("checkout", 4))
	mustContain(t, sh.run("status"), "No function is deployed")
}

func TestNoRootIsNeeded(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	if os.Getuid() == 0 {
		const nobody = 65534
		sh.user, sh.env = &syscall.Credential{Uid: nobody, Gid: nobody}, []string{"HOME=/nonexistent", "TMPDIR=" + sh.dir}
		if err := os.Chown(sh.dir, nobody, nobody); err != nil {
			t.Fatal(err)
		}
	}
	_, cluster := sh.up(1, 3, "--room", "1", noStandby)
	sh.run("deploy", sh.smallCheckout("checkout", 3))
	sh.run("scale", "checkout", "3", "--mode", "lazy")
	mustContain(t, sh.run("invoke", "checkout"), `"key":42`)
	groups := processGroups(cluster)
	sh.run("down")
	sh.mustBeClean(groups)
}

func TestUpInFrontEndsItsNodes(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			sh := newShell(t)
			cmd := sh.command("up", "--sites", "1", "--nodes-per-site", "2", "--json")
			stdout, _ := cmd.StdoutPipe()
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			defer cmd.Process.Kill()
			line, _ := bufio.NewReader(stdout).ReadString('\n')
			mustContain(t, line, "gateways")
			cluster, err := local.Open(sh.home())
			if err != nil {
				t.Fatal(err)
			}
			groups := processGroups(cluster)
			cmd.Process.Signal(signal)
			err = cmd.Wait()
			if signal == syscall.SIGKILL {
				clustertest.Eventually(t, func() error {
					if pids := sh.processesOf(groups); len(pids) > 0 {
						return fmt.Errorf("processes %v are left", pids)
					}
					return nil
				})
				sh.run("down")
			} else if err != nil {
				t.Error(err)
			}
			sh.mustBeClean(groups)
		})
	}
}

func TestUpRevivesACrashedCluster(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	before, cluster := sh.up(2, 2)
	sh.run("deploy", sh.smallCheckout("checkout", 4))
	for _, node := range cluster.Nodes {
		if err := node.Kill(); err != nil {
			t.Fatal(err)
		}
	}
	sh.fails("forktree up", "status")
	sh.fails("4 of its 4 nodes stopped", "up", "--sites", "3", "--detach")
	address := func(link string) string { return strings.Split(link, "?")[0] } // each link has a ticket of its own
	if after, _ := sh.up(2, 2); address(after.Dashboard) != address(before.Dashboard) {
		t.Errorf("the dashboard moved from %s to %s", before.Dashboard, after.Dashboard)
	}
	mustContain(t, sh.run("invoke", "checkout"), `"key":42`)
}

// The request asks for an instance on a frozen node, so that it is still under
// way when the node that took it is lost.
func TestScaleOutlivesTheNodeThatTookIt(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*local.Node) error{"killed": (*local.Node).Kill, "frozen": (*local.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			sh := newShell(t)
			_, cluster := sh.up(3, 2)
			sh.run("deploy", sh.smallCheckout("checkout", 24))
			taker, target := cluster.Node("s1-n1"), cluster.Node("s2-n1")
			if err := target.Pause(); err != nil {
				t.Fatal(err)
			}
			results := make(chan *apiv1.ScaleOut, 1)
			go func() {
				request := &apiv1.ScaleRequest{Id: "mine", Function: "checkout", Instances: 1, Nodes: []string{target.Name}}
				result, err := cluster.Client(taker.Name).Scale(t.Context(), request)
				if err != nil {
					result = &apiv1.ScaleOut{Reason: err.Error()}
				}
				results <- result
			}()
			recorded := func() (*apiv1.GetScaleOutResponse, error) {
				return cluster.Nodes[0].Client().GetScaleOut(t.Context(), &apiv1.GetScaleOutRequest{Id: "mine"})
			}
			clustertest.Eventually(t, func() error { _, err := recorded(); return err })
			if err := errors.Join(lose(taker), target.Resume()); err != nil {
				t.Fatal(err)
			}
			if result := <-results; result.Outcome != apiv1.OutcomeReady {
				t.Errorf("result = %v; want ready", result)
			}
			clustertest.Eventually(t, func() error {
				if record, err := recorded(); record.GetScaleOut().GetOutcome() != apiv1.OutcomeReady {
					return fmt.Errorf("the record is %v, %v", record, err)
				}
				return nil
			})
			stdout, _ := sh.exits(1, "status")
			mustContain(t, stdout, taker.Name+" does not answer")
		})
	}
}

func TestScaleRequestsIDDoesNotAnswerForOtherNodes(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up(1, 3)
	sh.run("deploy", sh.smallCheckout("checkout", 4))
	sh.run("scale", "checkout", "2", "--id", "mine", "--nodes", "s0-n0,s0-n1")
	sh.run("scale", "checkout", "2", "--id", "mine", "--nodes", "s0-n1,s0-n0")
	sh.fails("was used with other nodes", "scale", "checkout", "2", "--id", "mine", "--nodes", "s0-n0,s0-n2")
}
