// Package rehearse runs `forktree rehearse` against real clusters.
package rehearse

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var module = sync.OnceValues(func() ([]byte, error) {
	return wasm.Build(context.Background(), "testdata/stall", manifest.New("stall"))
})

type shop struct {
	*local.Cluster
	t *testing.T
}

func newShop(t *testing.T, config local.Config) shop {
	t.Parallel()
	config.Sites = []int{2}
	return shop{clustertest.Start(t, config), t}
}

// deploy takes further lines of the manifest.
func (s shop) deploy(name string, settings ...string) {
	s.t.Helper()
	fn, err := manifest.Parse("forktree.yaml", fmt.Appendf(nil, "name: %s\nclone: true\ntimeout: 2m\n%s", name, strings.Join(settings, "\n")))
	if err != nil {
		s.t.Fatal(err)
	}
	code, err := module()
	if err != nil {
		s.t.Fatal(err)
	}
	clustertest.Deploy(s.t, s.Cluster, fn, code)
}

// patient has a function answer every request, however long the machine stalls.
const patient = "deadline: 1m\nconcurrency: 64\nmin: 1"

// entered asks a node how many requests have come to its gateway.
func (s shop) entered(node, function string) uint64 {
	s.t.Helper()
	status, err := client.NewNode(s.Node(node).ControlURL(), s.APIToken()).NodeStatus(s.t.Context(), &apiv1.NodeStatusRequest{})
	if err != nil {
		s.t.Fatal(err)
	}
	return status.Functions[function].GetOffered()
}

// onOneNode drains the second node, so that no stall can lose a request on its way between the two.
func (s shop) onOneNode(functions ...string) {
	s.t.Helper()
	clustertest.Eventually(s.t, func() error { return s.Client().ForceDrain(s.t.Context(), s.Nodes[1].Name, 2*time.Minute) })
	s.awaitReady(s.Nodes[:1], functions...)
}

func (s shop) environment() []string {
	return append(os.Environ(), "FORKTREE_HOME="+s.Home(), "FORKTREE_API=", "FORKTREE_API_TOKEN=")
}

// awaitReady waits until the nodes serve the functions.
func (s shop) awaitReady(nodes []*local.Node, functions ...string) {
	s.t.Helper()
	for _, node := range nodes {
		for _, function := range functions {
			clustertest.Eventually(s.t, func() error {
				if response, body := clustertest.Get(s.t, node.GatewayURL()+"/function/"+function+"/"); response.StatusCode != 200 {
					return fmt.Errorf("%s answers %s", node.Name, body)
				}
				return nil
			})
		}
	}
}

// A command is a running `forktree rehearse`.
type command struct {
	*exec.Cmd
	t        *testing.T
	report   bytes.Buffer
	progress *bufio.Reader
}

// rehearse sends requests for the paths, or the samples if there are none.
func (s shop) rehearse(args string, paths ...string) *command {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Minute)
	s.t.Cleanup(cancel)
	c := &command{t: s.t, Cmd: exec.CommandContext(ctx, clustertest.Binary(s.t), strings.Fields("rehearse --json "+args)...)}
	if len(paths) > 0 {
		var file bytes.Buffer
		for _, path := range paths {
			fmt.Fprintf(&file, "{\"path\": %q}\n", path)
		}
		c.Args, c.Stdin = append(c.Args, "--requests=-"), &file
	}
	c.Env, c.Stdout = s.environment(), &c.report
	stderr, err := c.StderrPipe()
	if err == nil {
		err = c.Start()
	}
	if err != nil {
		s.t.Fatal(err)
	}
	c.progress = bufio.NewReader(stderr)
	return c
}

// awaitProgress reads until so many lines of progress have passed a test.
func (c *command) awaitProgress(lines int, counts func(line string) bool) {
	c.t.Helper()
	for said := ""; lines > 0; {
		line, err := c.progress.ReadString('\n')
		said += line
		if err != nil {
			c.t.Fatalf("it ended early (%v):\n%s", c.Wait(), said)
		}
		if strings.Contains(line, "requests/s") && counts(line) {
			lines--
		}
	}
}

func (c *command) end(wantCode int) (report rehearsal.Report) {
	c.t.Helper()
	said, _ := io.ReadAll(c.progress)
	err := c.Wait()
	if c.ProcessState.ExitCode() != wantCode || json.Unmarshal(c.report.Bytes(), &report) != nil {
		c.t.Fatalf("it ended with %v, not %d:\n%s%s", err, wantCode, said, &c.report)
	}
	c.t.Log(&c.report)
	return report
}
