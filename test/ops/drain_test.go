package ops

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const checkout = "checkout"

// The defaults suit a busy machine. journal/decisions/draining.md has runs with others.
var (
	heapMB   = flag.Int("heap-mb", 8, "the checkout's heap")
	deadline = flag.Duration("deadline", 5*time.Second, "the checkout's deadline")
)

// startShop's trial checks the quota and the stored copies; the balancer checks the answers.
func startShop(t *testing.T, sites []int, quota int) *trial.Trial {
	t.Parallel()
	links := &linkmodel.Spec{SiteMbit: 1000, SiteRTT: func(_, _ string) time.Duration { return 60 * time.Millisecond }}
	tr := trial.Start(t, trial.Config{
		Config:    local.Config{Sites: sites, Links: links, Args: []string{"--drain-delay=3s"}},
		Functions: []trial.Function{{Name: checkout, Quota: quota, HeapMB: *heapMB, Deadline: *deadline, Service: 5 * time.Millisecond, Unrecorded: true}},
	})
	tr.Deploy(checkout)
	tr.Scale(trial.Hold(checkout, min(quota, 4)))
	return tr
}

func TestRollingRestartLosesNoRequest(t *testing.T) {
	for name, c := range map[string]struct {
		sites       []int
		quota, rate int
	}{
		"two sites":                    {[]int{3, 2}, 12, 300},
		"a full quota of one":          {[]int{3}, 1, 50},
		"sites that are a single node": {[]int{1, 1, 1}, 4, 100},
	} {
		t.Run(name, func(t *testing.T) {
			tr := startShop(t, c.sites, c.quota)
			buyers := startBalancer(t, tr.Nodes, c.rate)
			for _, node := range tr.Nodes {
				buyers.awaitAnswers(int64(c.rate / 2))
				must(t, node.Stop(patience))
				mustContain(t, node.LogTail(20), "drained")
				clustertest.Restart(t, node)
				buyers.awaitHealthy(node)
			}
			buyers.awaitAnswers(int64(c.rate / 2))
			buyers.stopLossless()
		})
	}
}

func statusOf(t *testing.T, node *local.Node) *apiv1.NodeStatusResponse {
	status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
	must(t, err)
	return status
}

func TestDrainedNodeKeepsNothingAndCanResume(t *testing.T) {
	tr := startShop(t, []int{2, 2}, 8)
	buyers := startBalancer(t, tr.Nodes, 100)
	for _, node := range tr.Nodes { // so each role is given up at least once
		run(t, forktree(t, tr.Cluster, "node", "drain", node.Name))
		s := statusOf(t, node)
		if !s.Draining || len(s.Instances) > 0 || s.Functions[checkout].Rights > 0 || s.Planner == s.Name || s.LeadsEtcd {
			t.Errorf("a drained node is left with: %v", s)
		}
		clustertest.Eventually(t, func() error {
			if statusOf(t, node).LeadsPlanners {
				return fmt.Errorf("%s still leads", node.Name)
			}
			return nil
		})
		for path, want := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
			if got, body := fetch(t, http.DefaultClient, node.GatewayURL()+path); got != want {
				t.Errorf("%s gives %d, want %d: %s", path, got, want, body)
			}
		}
		buyers.order(node) // from a balancer that has not noticed
		mustContain(t, run(t, forktree(t, tr.Cluster, "status")), "draining")

		run(t, forktree(t, tr.Cluster, "node", "resume", node.Name))
		buyers.awaitHealthy(node)
	}
	buyers.stopLossless()
	tr.Scale(trial.Hold(checkout, 8, "s0-n0", "s0-n1", "s1-n0", "s1-n1"))
}

func TestRemovingANodeLosesNoRequestAndNoQuota(t *testing.T) {
	tr := startShop(t, []int{4}, 8)
	leaving := tr.Node("s0-n3") // it is no voter
	published := tr.Deploy(checkout, leaving.Name)
	tr.Scale(trial.Hold(checkout, 8))
	buyers := startBalancer(t, tr.Nodes, 100)

	if out, err := forktree(t, tr.Cluster, "node", "remove", leaving.Name).CombinedOutput(); err == nil {
		t.Fatalf("a running node was removed: %s", out)
	}
	must(t, leaving.Stop(patience))
	tr.Scale(trial.Hold(checkout, 8)) // the node has stranded no right
	run(t, forktree(t, tr.Cluster, "node", "remove", leaving.Name))
	clustertest.Eventually(t, func() error {
		copies := clustertest.SoundCopies(tr.Cluster, published.Snapshot)
		if copies = slices.DeleteFunc(copies, func(name string) bool { return name == leaving.Name }); len(copies) < 2 {
			return fmt.Errorf("only %v store the snapshot", copies)
		}
		return nil
	})
	buyers.awaitAnswers(50)
	buyers.stopLossless()
	clustertest.Restart(t, leaving) // it may join again
}

func TestNodesThatAllStopAtOnceDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{2, 2}, Args: []string{"--drain-timeout=1h"}}, "s0-n0")
	for _, node := range cluster.Nodes {
		must(t, syscall.Kill(node.PID(), syscall.SIGTERM))
	}
	clustertest.Eventually(t, func() error {
		if slices.ContainsFunc(cluster.Nodes, (*local.Node).Running) {
			return errors.New("a node still runs")
		}
		return nil
	})
}

func TestStoppingNodeFinishesALongRequest(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{2}}, "s0-n1")
	node := cluster.Node("s0-n1")
	stopped := make(chan error, 1)
	go func() {
		for t.Context().Err() == nil {
			if s, _ := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{}); s.GetFunctions()["echo"].GetOffered() > 0 {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		stopped <- node.Stop(patience)
	}()
	if status, body := fetch(t, http.DefaultClient, node.GatewayURL()+"/function/echo/sleep?ms=6000"); status != http.StatusOK {
		t.Errorf("%d: %s", status, body)
	}
	must(t, <-stopped)
}

// Commands go to the first node that answers. If a stopping node took them, each
// would keep it up a little longer, and the last would be cut off at its limit.
func TestCommandsPassOverAStoppingNode(t *testing.T) {
	t.Parallel()
	cluster := startEcho(t, local.Config{Sites: []int{4}, Args: []string{"--drain-delay=1h", "--drain-timeout=1h"}}, "s0-n0")
	node := cluster.Node("s0-n3") // it is no voter
	awaitReadyz := func(want int) {
		clustertest.Eventually(t, func() error {
			if got, body := fetch(t, http.DefaultClient, node.GatewayURL()+"/readyz"); got != want {
				return fmt.Errorf("%d: %s", got, body)
			}
			return nil
		})
	}
	awaitReadyz(http.StatusOK) // as a balancer would, so that it stays for its delay
	must(t, syscall.Kill(node.PID(), syscall.SIGTERM))
	awaitReadyz(http.StatusServiceUnavailable)

	members, err := cluster.Client(node.Name).Members(t.Context())
	if must(t, err); members.AnsweredBy == node.Name {
		t.Error("a command went to the stopping node")
	}
	_, err = client.New(cluster.APIToken(), node.ControlURL()).Members(t.Context())
	must(t, err) // it will do for a client that knows no other
	must(t, node.Kill())
}

func TestLastNodeInServiceIsNotDrained(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	run(t, forktree(t, cluster, "node", "drain", "s0-n0"))
	out, err := forktree(t, cluster, "node", "drain", "s0-n1").CombinedOutput()
	if mustContain(t, string(out), "no other node"); err == nil {
		t.Error("the command succeeded")
	}
}
