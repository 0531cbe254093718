package ops

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestRequestThatOutlastsAStopGetsAnError(t *testing.T) {
	for name, c := range map[string]struct{ runner, room, code string }{
		"passed on": {"s0-n0", "0", "node_lost"},
		"run there": {"s0-n3", "1", "instance_failed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, local.Config{Sites: []int{4}, Args: []string{noImages, "--drain-timeout=1s", "--drain-delay=0s"}})
			entry := cluster.Node("s0-n3")
			entry.Args = append([]string{"--room=" + c.room}, entry.Args...)
			clustertest.Restart(t, entry)
			fn, module := wasmtest.Unruly(t)
			fn.Name, fn.Quota, fn.Deadline, fn.Timeout = "echo", 1, 10*time.Second, 2*time.Minute
			clustertest.Deploy(t, cluster, fn, module, c.runner)
			_, err := cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, 1, c.runner))
			must(t, err)
			askEcho(t, entry)()
			before := statusOf(t, entry).Functions[fn.Name].Offered

			var buyer sync.WaitGroup
			buyer.Go(func() {
				response, err := http.Post(entry.GatewayURL()+"/function/echo/sleep?ms=100000", "", nil)
				if err != nil {
					t.Error(err)
					return
				}
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				mustContain(t, string(body), c.code, `"may_have_run":true`)
			})
			defer buyer.Wait()
			clustertest.Eventually(t, func() error {
				if statusOf(t, entry).Functions[fn.Name].Offered == before {
					return errors.New("the request has not arrived")
				}
				return nil
			})
			must(t, entry.Stop(patience))
		})
	}
}

func TestStoredCopiesThatMoveSlowlyCostAStopNoRequest(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{3, 1}, Args: []string{noImages, "--drain-timeout=20s", "--drain-delay=0s"}})
	leaving, successor := cluster.Node("s0-n2"), cluster.Node("s0-n0") // the other copy is in s1
	for _, node := range []*local.Node{successor, cluster.Node("s0-n1")} {
		clustertest.WithHooks(t, &node.NodeSpec)
		node.Env = []string{"FORKTREE_LAB_CRASH_AT=never", "FORKTREE_LAB_STALL_AT=" + publish.StepMoving}
		clustertest.Restart(t, node)
	}
	leaving.Args = append([]string{"--room=0"}, leaving.Args...)
	clustertest.Restart(t, leaving)
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Quota, fn.Deadline, fn.Timeout = "echo", 8, 10*time.Second, 15*time.Second
	clustertest.Deploy(t, cluster, fn, module, leaving.Name)
	_, err := cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, fn.Quota))
	must(t, err)
	askEcho(t, leaving)()

	// Buyers that no balancer steers keep coming for as long as the port is open.
	var buyers sync.WaitGroup
	must(t, syscall.Kill(leaving.PID(), syscall.SIGTERM))
	for began := time.Now(); leaving.Running() && time.Since(began) < patience; time.Sleep(time.Second) {
		buyers.Go(func() {
			response, err := http.Post(leaving.GatewayURL()+"/function/echo/sleep?ms=5000", "", nil)
			if err != nil {
				return
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); response.StatusCode >= http.StatusInternalServerError {
				t.Errorf("a request that is far shorter than --drain-timeout got %d: %s", response.StatusCode, body)
			}
		})
	}
	buyers.Wait()
	mustContain(t, leaving.LogTail(50), "stopping with stored copies that may be needed")
}

func TestNodeWithNoHeirWarnsItsBalancerBeforeItStops(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{1}, Args: []string{"--drain-delay=1h", "--drain-timeout=1h"}})
	node := cluster.Nodes[0]
	fetch(t, http.DefaultClient, node.GatewayURL()+"/readyz") // as a balancer would
	must(t, syscall.Kill(node.PID(), syscall.SIGTERM))
	clustertest.Eventually(t, func() error {
		if got, body := fetch(t, http.DefaultClient, node.GatewayURL()+"/readyz"); got != http.StatusServiceUnavailable {
			return fmt.Errorf("%d: %s", got, body)
		}
		return nil
	})
	time.Sleep(time.Second)
	if got, body := fetch(t, http.DefaultClient, node.GatewayURL()+"/healthz"); got != http.StatusOK {
		t.Errorf("within its delay the node gives %d: %s", got, body)
	}
	must(t, node.Kill())
}

func TestStoppingNodePassesOnTheQuotaOfItsLastDeploy(t *testing.T) {
	t.Parallel()
	links := &linkmodel.Spec{SiteMbit: 1000, SiteRTT: func(_, _ string) time.Duration { return 60 * time.Millisecond }}
	cluster := clustertest.Start(t, local.Config{Sites: []int{1, 1, 1, 2}, Links: links, Args: []string{noImages, "--drain-timeout=5m"}})
	leaving := cluster.Node("s3-n1") // it is no voter
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Deadline = "echo", 5*time.Second
	signal := sync.OnceFunc(func() { syscall.Kill(leaving.PID(), syscall.SIGTERM) })
	_, err := client.New(cluster.APIToken(), leaving.ControlURL()).Deploy(t.Context(), fn, module, func(string, int64, int64) { signal() })
	must(t, err)
	awaitGone(t, leaving)
	status, err := cluster.Client().Status(t.Context())
	must(t, err)
	for _, rights := range status.Stranded {
		if rights.Node == leaving.Name {
			t.Errorf("the deploy was confirmed, and its node left with %d rights", rights.Count)
		}
	}
}
