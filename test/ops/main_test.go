// Package ops tests what an operator relies on, with real nodes and real tools.
package ops

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// patience only matters to a test that is going to fail.
const patience = time.Minute

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustContain(t testing.TB, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("no %q in:\n%s", part, text)
		}
	}
}

func needTool(t *testing.T, tool, debianPackage string) {
	_, err := exec.LookPath(tool)
	testenv.Need(t, err == nil, tool+", from the package "+debianPackage)
}

func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

// forktree prepares a command for the cluster.
func forktree(t *testing.T, cluster *local.Cluster, args ...string) *exec.Cmd {
	cmd := exec.Command(clustertest.Binary(t), args...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+cluster.Home(), "FORKTREE_API=", "FORKTREE_API_TOKEN=")
	return cmd
}

func deployFile(t *testing.T, name string) string {
	return filepath.Join(clustertest.Root(t), "deploy", name)
}

// startEcho brings up a cluster with the function "echo", whose instances are on one node.
func startEcho(t *testing.T, config local.Config, on string) *local.Cluster {
	config.Args = append(config.Args, "--reserve-mb=0")
	cluster := clustertest.Start(t, config)
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Deadline, fn.Timeout = "echo", 5*time.Second, 10*time.Second
	clustertest.Deploy(t, cluster, fn, module, on)
	_, err := cluster.Client().Scale(t.Context(), trial.Hold("echo", 1, on))
	must(t, err)
	status, err := cluster.Node(on).Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{})
	must(t, err)
	for _, in := range status.Instances {
		if in.Mode == event.ModeCold {
			t.Fatalf("instance %s is no clone", in.Id)
		}
	}
	return cluster
}

// fetch returns a status and a body. header holds names and values in turn.
func fetch(t *testing.T, client *http.Client, url string, header ...string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := client.Do(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(body)
}
