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

	"github.com/forktree/forktree/internal/api/client"
	"github.com/forktree/forktree/internal/clustertest"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/linkmodel"
	"github.com/forktree/forktree/internal/local"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
)

func TestRequestThatOutlastsAStopGetsAnError(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{4}, Args: []string{noImages, "--drain-timeout=2s", "--drain-delay=0s"}})
	entry, runner := cluster.Node("s0-n3"), cluster.Node("s0-n0")
	entry.Args = append([]string{"--room=0"}, entry.Args...)
	clustertest.Restart(t, entry)
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Quota, fn.Deadline, fn.Timeout = "echo", 1, 10*time.Second, time.Minute
	clustertest.Deploy(t, cluster, fn, module, runner.Name)
	_, err := cluster.Client().Scale(t.Context(), trial.Hold(fn.Name, 1, runner.Name))
	must(t, err)
	askEcho(t, entry)()
	before := statusOf(t, entry).Functions[fn.Name].Spilled

	var buyer sync.WaitGroup
	buyer.Go(func() {
		response, err := http.Post(entry.GatewayURL()+"/function/echo/sleep?ms=55000", "", nil)
		if err != nil {
			t.Error(err)
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		mustContain(t, string(body), `"node_lost"`, `"may_have_run":true`)
	})
	defer buyer.Wait()
	clustertest.Eventually(t, func() error {
		if statusOf(t, entry).Functions[fn.Name].Spilled == before {
			return errors.New("the request has not been passed on")
		}
		return nil
	})
	must(t, entry.Stop(patience))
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
	published, err := client.New(cluster.APIToken(), leaving.ControlURL()).Deploy(t.Context(), fn, module, func(string, int64, int64) { signal() })
	must(t, err)
	awaitGone(t, leaving)
	status, err := cluster.Client().Status(t.Context())
	must(t, err)
	for _, rights := range status.Stranded {
		if rights.Node == leaving.Name {
			t.Errorf("the deploy was confirmed, and its node left with %d rights", rights.Count)
		}
	}
	for _, node := range published.StoredOn {
		if node == leaving.Name {
			t.Errorf("the snapshot was published on %v", published.StoredOn)
		}
	}
}
