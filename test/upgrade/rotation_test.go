package upgrade

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// deployReader deploys a server that calls a host as it starts.
func (o operator) deployReader(name, host string) {
	o.t.Helper()
	const manifest = "name: %s\nruntime: process\ncommand: [/usr/bin/python3, server.py]\nport: 8080\nready: /\ndeadline: 30s\ntimeout: 30s\n" +
		"sample: {path: /}\nsecret_env: {KEY: key}\nenv: {HOST: 'http://%s'}\nallow_hosts: ['%[2]s']\n"
	dir := o.t.TempDir()
	o.check(os.CopyFS(dir, os.DirFS("testdata/reader")))
	o.check(os.WriteFile(filepath.Join(dir, "forktree.yaml"), fmt.Appendf(nil, manifest, name, host), 0o644))
	o.run("deploy", dir)
}

// refusingHost holds a port without listening on it, so that nobody else does.
func refusingHost(o operator) string {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	o.check(err)
	o.t.Cleanup(func() { syscall.Close(fd) })
	o.check(syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := syscall.Getsockname(fd)
	o.check(err)
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}

func TestUpgradedReplicasGetANewSecretUnlessTheyWouldLoseTheirData(t *testing.T) {
	processtest.Need(t, "shop-python")
	var down atomic.Bool
	prices := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "5000")
	}))
	defer prices.Close()
	old := startRelease(t, "a219218a")
	old.setSecret("key", "first")
	old.deployReader("optional", refusingHost(old))
	old.deployReader("needed", prices.Listener.Addr().String())

	current := old.upgraded()
	for _, node := range current.cluster.Nodes {
		current.check(node.Kill())
		node.Binary = current.program
	}
	clustertest.Restart(t, current.cluster.Nodes...)
	current.expect("optional", "first nothing")
	current.expect("needed", "first 5000")

	down.Store(true)
	current.setSecret("key", "second")
	clustertest.Eventually(t, func() error {
		if _, got := clustertest.Get(t, current.cluster.Nodes[0].GatewayURL()+"/function/optional/"); string(got) != "second nothing" {
			return fmt.Errorf("the answer is %q", got)
		}
		if events := current.run("events", "needed"); !strings.Contains(events, "status 503") {
			return fmt.Errorf("no start has been refused:\n%s", events)
		}
		return nil
	})
	if revisions := current.json("revisions needed").(map[string]any)["revisions"].([]any); len(revisions) != 1 {
		t.Errorf("a start without the data was published: %v", revisions)
	}
}
