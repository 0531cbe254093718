package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/sys/version"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var buyer = http.Client{Timeout: time.Minute}

func get(url string) (status int, body string, err error) {
	response, err := buyer.Get(url)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// sell has buyers check their answers at one gateway until stop is called, as when a balancer takes it out.
func sell(t *testing.T, gateway string, answers *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var buyers sync.WaitGroup
	for id := range 4 {
		buyers.Go(func() {
			for n := 0; poll.Sleep(ctx, 10*time.Millisecond); n++ {
				name := fmt.Sprint(id, "-", n)
				status, body, err := get(gateway + "/function/greeter/?name=" + name)
				if err != nil || status != http.StatusOK || body != "Hello "+name+" sesame" {
					t.Errorf("%s answered buyer %s with %d %q, %v", gateway, name, status, body, err)
					return
				}
				answers.Add(1)
			}
		})
	}
	stop = func() { cancel(); buyers.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestRollingUpgradeUnderLoadLosesNoRequest(t *testing.T) { upgradeUnderLoad(t, "a219218a") }

// The first node plans the site and the last leads, so each kind of planning message passes between the versions.
func TestRollingUpgradeFromTheLastReleaseLosesNoRequest(t *testing.T) {
	upgradeUnderLoad(t, "c03f4e22")
}

func upgradeUnderLoad(t *testing.T, commit string) {
	old := startRelease(t, commit)
	current := old.upgraded()
	old.setSecret("key", "sesame")
	old.deployGreeter("greeter", "min: 3", "Hello")

	var answers atomic.Int64
	sellMore := func() {
		t.Helper()
		want := answers.Load() + 1000
		clustertest.Eventually(t, func() error {
			if got := answers.Load(); got < want && !t.Failed() {
				return fmt.Errorf("%d of %d answers", got, want)
			}
			return nil
		})
	}
	var stops []func()
	for _, gateway := range old.cluster.Gateways() {
		stops = append(stops, sell(t, gateway, &answers))
	}
	for i, node := range old.cluster.Nodes {
		sellMore()
		stops[i]()
		current.check(node.Stop(2 * time.Minute))
		node.Binary = current.program
		clustertest.Restart(t, node)
		clustertest.Eventually(t, func() error {
			if status, body, err := get(node.GatewayURL() + "/readyz"); status != http.StatusOK {
				return fmt.Errorf("%s is not ready: %s, %v", node.Name, body, err)
			}
			return nil
		})
		sell(t, node.GatewayURL(), &answers)
		if i == 0 { // which the commands ask
			current.run("token", "create", "midway", "--role", "viewer")
			if report := current.run("report", "greeter"); !strings.Contains(report, "keeps no record") {
				t.Errorf("beside old nodes the report is:\n%s", report)
			}
		}
	}
	sellMore()
	current.deployGreeter("greeter", "min: 3\nclone: true", "Hello")
	sellMore()
	t.Logf("%d requests were answered", answers.Load())

	for _, node := range current.cluster.Nodes {
		if log, _ := os.ReadFile(node.LogPath()); bytes.Contains(log, []byte("dropped a planning message")) {
			t.Errorf("%s could not read a planning message", node.Name)
		}
	}
	if status := current.run("status"); strings.Count(status, " "+version.String()+" ") != len(current.cluster.Nodes) {
		t.Errorf("not every node is of version %s:\n%s", version.String(), status)
	}
}

// A rollback adds to a record that the old release wrote, and which it would write back without that.
func TestNodeThatGoesBackToTheOldReleaseCannotRewriteANewerRecord(t *testing.T) {
	for _, commit := range []string{"a219218a", "c03f4e22"} {
		t.Run(commit, func(t *testing.T) { goBackAfterARollback(t, commit) })
	}
}

func goBackAfterARollback(t *testing.T, commit string) {
	old := startRelease(t, commit)
	current := old.upgraded()
	old.setSecret("key", "sesame")
	old.deployGreeter("greeter", "", "Hello", "Howdy")
	for _, node := range old.cluster.Nodes {
		old.check(node.Kill())
		node.Binary = current.program
	}
	clustertest.Restart(t, old.cluster.Nodes...)
	// Until a node has registered, its record has the old format, and a rollback spares it.
	for _, node := range old.cluster.Nodes {
		clustertest.Eventually(t, func() error {
			status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
			if err == nil && status.Unconfirmed {
				return fmt.Errorf("%s has not registered", node.Name)
			}
			return err
		})
	}
	current.run("rollback", "greeter")

	back := old.cluster.Nodes[2]
	back.Binary = old.program
	old.check(back.Restart())
	clustertest.Eventually(t, func() error {
		if said := back.LogTail(5); back.Running() || !strings.Contains(said, "upgrade this node") {
			return fmt.Errorf("the old node has not refused the catalog:\n%s", said)
		}
		return nil
	})
	back.Binary = current.program
	clustertest.Restart(t, back)
	current.expect("greeter", "Hello Al sesame")
}
