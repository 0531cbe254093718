package upgrade

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// tooOld is 0.2, which this version does not work beside.
const tooOld = "c10dbb62"

// A node that ran beside them could take permits and rights which it would not give back as a node of 0.2.
func TestNodeRefusesToStartBesideNodesThatAreTooOldAndCanGoBack(t *testing.T) {
	processtest.Need(t, "shop-python")
	old := startRelease(t, tooOld)
	old.run("deploy", "testdata/server")

	node := old.cluster.Nodes[2]
	node.Binary = old.upgraded().program
	old.check(node.Restart())
	clustertest.Eventually(t, func() error {
		if said := node.LogTail(5); node.Running() || !strings.Contains(said, "from before 0.3") {
			return fmt.Errorf("the upgraded node has not refused to start:\n%s", said)
		}
		return nil
	})
	node.Binary = old.program
	old.check(node.Restart())
	old.awaitWhole()
	old.expect("server", "seats")
}

// 0.2 cloned every server, and started no clone whose reload had failed. This version no longer judges reloads.
func TestServerThatWasClonedUnaskedNeverServesItsDeploysPriceAgain(t *testing.T) {
	processtest.Need(t, "shop-python")
	var price atomic.Value // nothing while the host is down
	price.Store("100")
	prices := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if price.Load() == "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, price.Load())
	}))
	defer prices.Close()
	const manifest = "name: shop\nruntime: process\ncommand: [/usr/bin/python3, server.py]\nport: 8080\nready: /\nmin: 1\ndeadline: 5s\n" +
		"warmup_requests: 20\nenv: {HOST: 'http://%s'}\nallow_hosts: ['%[1]s']\nbackground_hosts: ['%[1]s']\n"
	old, dir := startRelease(t, tooOld), t.TempDir()
	old.check(os.CopyFS(dir, os.DirFS("testdata/reloader")))
	old.check(os.WriteFile(filepath.Join(dir, "forktree.yaml"), fmt.Appendf(nil, manifest, prices.Listener.Addr()), 0o644))
	old.run("deploy", dir)

	price.Store("")
	current := old.upgraded()
	for _, node := range current.cluster.Nodes {
		current.check(node.Kill())
		node.Binary = current.program
	}
	clustertest.Restart(t, current.cluster.Nodes...)
	url := current.cluster.Nodes[0].GatewayURL() + "/function/shop/"
	clustertest.Eventually(t, func() error {
		if status, body, _ := get(url); status == http.StatusOK {
			t.Fatalf("while its host is down it sells at %q", body)
		}
		if events := current.run("events", "shop"); !strings.Contains(events, "instance-gone") {
			return fmt.Errorf("no start has failed:\n%s", events)
		}
		return nil
	})
	price.Store("200")
	clustertest.Eventually(t, func() error {
		status, body, err := get(url)
		if status != http.StatusOK {
			return fmt.Errorf("the answer is %d, %v", status, err)
		} else if body != "200" {
			t.Errorf("it sells at %q", body)
		}
		return nil
	})
}
