package ops

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestStoppingAVoterThatEtcdCannotSpareAsksForForce(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{5}}, "s0-n3") // the first three vote
	stop := func(name string, flags ...string) {
		t.Helper()
		// Right after the start, a voter may not have heard from the leader yet.
		clustertest.Eventually(t, func() error {
			if out, err := forktree(t, cluster, append([]string{"node", "stop", name}, flags...)...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return nil
		})
	}
	awaitExit := func(name string) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			if cluster.Node(name).Running() {
				return errors.New(name + " still runs")
			}
			return nil
		})
	}
	refused := func(verb string) {
		t.Helper()
		out, err := forktree(t, cluster, "node", verb, "s0-n1").CombinedOutput()
		if mustContain(t, string(out), "voter s0-n0", "--force"); err == nil {
			t.Errorf("%s did not fail", verb)
		}
	}

	stop("s0-n0")
	refused("stop") // whether or not the first has gone yet
	awaitExit("s0-n0")
	refused("stop")
	refused("drain")
	stop("s0-n1", "--force")
	awaitExit("s0-n1")

	// Without a quorum, another node can still be restarted, and sells again.
	other := cluster.Node("s0-n4")
	late := &apiv1.StopRequest{Name: other.Name, Started: statusOf(t, other).Started}
	stop(other.Name)
	awaitExit(other.Name)
	clustertest.Restart(t, other)
	if _, err := other.Client().Stop(t.Context(), late); err == nil {
		t.Error("a late copy of the command stopped the next process")
	}
	if response, body := clustertest.Get(t, other.GatewayURL()+"/function/echo/a"); response.StatusCode != http.StatusOK {
		t.Errorf("the restarted node gives %s: %s", response.Status, body)
	}
	out, _ := forktree(t, cluster, "status").CombinedOutput()
	mustContain(t, string(out), "s0-n4 started without etcd")
}

func TestNodeThatRestartsWithoutEtcdKnowsOfADeletionThatItMissed(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{5}}, "s0-n4") // which stores the snapshot, and holds rights
	sleeper := cluster.Node("s0-n4")
	must(t, sleeper.Kill())
	_, err := cluster.Client().DeleteFunction(t.Context(), "echo")
	must(t, errors.Join(err, cluster.Node("s0-n0").Kill(), cluster.Node("s0-n1").Kill()))

	clustertest.Restart(t, sleeper)
	if status, body := fetch(t, http.DefaultClient, sleeper.GatewayURL()+"/function/echo/a"); status != http.StatusNotFound {
		t.Errorf("the deleted function gives %d: %s", status, body)
	}
}

func TestVoterThatEtcdComesToNeedDuringItsDrainStays(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"stop", "drain"} {
		t.Run(verb, func(t *testing.T) {
			t.Parallel()
			cluster := startEcho(t, local.Config{Sites: []int{4}}, "s0-n0")
			leaving, failing := cluster.Nodes[0], cluster.Nodes[1]
			stream, err := http.Get(leaving.GatewayURL() + "/function/echo/roll-call?name=s&n=100000000") // holds the drain up
			must(t, err)
			defer stream.Body.Close()
			clustertest.Eventually(t, func() error { return forktree(t, cluster, "status").Run() })
			ended := make(chan error, 1)
			go func() {
				if api := client.New(cluster.APIToken(), leaving.ControlURL()); verb == "stop" {
					ended <- api.Stop(t.Context(), leaving.Name, false)
				} else {
					ended <- api.Drain(t.Context(), leaving.Name, 2*time.Minute)
				}
			}()
			awaitLog := func(text string) {
				t.Helper()
				clustertest.Eventually(t, func() error {
					if !strings.Contains(leaving.LogTail(200), text) {
						return errors.New("the node has not logged " + text)
					}
					return nil
				})
			}
			awaitLog("msg=draining")
			must(t, failing.Kill())
			stream.Body.Close()
			if verb == "drain" {
				mustContain(t, fmt.Sprint(<-ended), "do not stop it", failing.Name)
				return
			}
			must(t, <-ended)
			awaitLog("staying as a voter")
			clustertest.Eventually(t, func() error {
				_, err := cluster.Nodes[3].Client().Begin(t.Context(), &apiv1.BeginRequest{})
				return err
			})
			clustertest.Restart(t, failing)
			clustertest.Eventually(t, func() error {
				if leaving.Running() {
					return errors.New("the node still runs")
				}
				return nil
			})
		})
	}
}
