// Package room_test takes buyers through the waiting rooms of real clusters. It needs root.
package room_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, config local.Config) *local.Cluster {
	processtest.Need(t, "")
	testenv.Tool(t, "node")
	return clustertest.Start(t, config)
}

func run(t *testing.T, cluster *local.Cluster, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), args...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+cluster.Home())
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

// deploy takes the manifest's lines beyond those that start the server.
func deploy(t *testing.T, cluster *local.Cluster, name, lines string) {
	t.Helper()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/shop")))
	text := fmt.Sprintf("name: %s\nruntime: process\ncommand: [node, server.js]\nport: 8080\nready: /\n%s\n", name, lines)
	must(t, os.WriteFile(filepath.Join(dir, "forktree.yaml"), []byte(text), 0o644))
	run(t, cluster, "deploy", dir)
}

// A buyer has one jar for all gateways, since they differ only in their ports.
type buyer struct{ http.Client }

func newBuyer() *buyer {
	jar, _ := cookiejar.New(nil) // it fails only for options
	return &buyer{http.Client{Jar: jar, Timeout: time.Minute}}
}

type answer struct {
	*http.Response
	body string
}

func (a answer) waits() bool { return a.Header.Get("Forktree-Room") == "waiting" }

func (a answer) sleep() {
	seconds, _ := strconv.Atoi(a.Header.Get("Retry-After"))
	time.Sleep(time.Duration(max(1, seconds)) * time.Second)
}

func (b *buyer) try(gateway, path string) (answer, error) {
	response, err := b.Get(gateway + "/function/shop" + path)
	if err != nil {
		return answer{&http.Response{}, ""}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return answer{response, string(body)}, err
}

func (b *buyer) get(t *testing.T, gateway, path string) answer {
	t.Helper()
	a, err := b.try(gateway, path)
	must(t, err)
	return a
}

// enter waits for as long as the buyer is told to.
func (b *buyer) enter(t *testing.T, gateway, path string) (a answer) {
	t.Helper()
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); a.sleep() {
		if a = b.get(t, gateway, path); a.StatusCode == http.StatusOK {
			return a
		}
	}
	t.Fatalf("the buyer is still told %s %s", a.Status, a.body)
	return a
}
