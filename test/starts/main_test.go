// Package starts tests how instances come about on a running cluster: as replicas, or as clones of a snapshot that is renewed.
package starts

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var module = sync.OnceValues(func() ([]byte, error) {
	return wasm.Build(context.Background(), "testdata/function", manifest.New("shop"))
})

// A shop is a cluster, the host that its function reads a price from, and that function's folder.
type shop struct {
	*testing.T
	cluster       *local.Cluster
	prices, other *httptest.Server
	answer        atomic.Value // of prices
	status        atomic.Int32 // unless it is 0, prices answers with this and no price
	dir, preamble string
	lines         string // as write was last given them
}

// inBothRuntimes runs a test on a Go function and on a server.
func inBothRuntimes(t *testing.T, test func(*shop)) {
	t.Parallel()
	for _, runtime := range []string{manifest.RuntimeWasm, manifest.RuntimeProcess} {
		t.Run(runtime, func(t *testing.T) { test(newShop(t, runtime)) })
	}
}

func newShop(t *testing.T, runtime string, nodeArgs ...string) *shop {
	s := &shop{T: t, dir: t.TempDir()}
	if runtime == manifest.RuntimeProcess {
		processtest.Need(t, "shop-node")
		s.must(os.CopyFS(s.dir, os.DirFS("testdata/server")))
		s.preamble = "runtime: process\ncommand: [node, server.js]\nport: 8080\nready: /\nconcurrency: 1\nwarmup_requests: 20\n"
	} else {
		built, err := module()
		s.must(err)
		s.must(os.WriteFile(filepath.Join(s.dir, "module.wasm"), built, 0o644))
		s.preamble = "module: module.wasm\n"
	}
	s.answer.Store("5000")
	s.prices = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if status := s.status.Load(); status != 0 {
			http.Error(w, "nothing", int(status))
			return
		}
		fmt.Fprint(w, s.answer.Load())
	}))
	s.other = httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(s.prices.Close)
	t.Cleanup(s.other.Close)
	s.cluster = clustertest.Start(t, local.Config{Sites: []int{3}, Args: append(nodeArgs, "--standby-mb=256")})
	return s
}

func (s *shop) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// write makes the manifest, with further lines.
func (s *shop) write(lines string) {
	s.lines = lines
	text := fmt.Sprintf("name: shop\ndeadline: 2s\n%senv: {PRICES: %q, CODE: first}\nallow_hosts: [%q, %q]\n%s\n",
		s.preamble, s.prices.URL, s.prices.Listener.Addr(), s.other.Listener.Addr(), lines)
	s.must(os.WriteFile(filepath.Join(s.dir, manifest.FileName), []byte(text), 0o644))
}

// cloned returns the lines that ask for clones.
func (s *shop) cloned(maxAge string) string {
	return fmt.Sprintf("clone: {warmup_hosts: [%q], max_age: %s}\n", s.prices.Listener.Addr(), maxAge)
}

func (s *shop) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), clustertest.Binary(s), args...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+s.cluster.Home(), "FORKTREE_API=", "FORKTREE_API_TOKEN=")
	return cmd
}

func (s *shop) run(args ...string) string {
	s.Helper()
	said, err := s.command(args...).CombinedOutput()
	if err != nil {
		s.Fatalf("forktree %v: %v\n%s", args, err, said)
	}
	return string(said)
}

// failsWith returns nil if the command fails, and says all of those things.
func (s *shop) failsWith(args []string, parts ...string) error {
	said, err := s.command(args...).CombinedOutput()
	for _, part := range parts {
		if err == nil || !strings.Contains(string(said), part) {
			return fmt.Errorf("forktree %v should fail with %q, and ended with %v:\n%s", args, part, err, said)
		}
	}
	return nil
}

func (s *shop) says(text string, parts ...string) {
	s.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			s.Errorf("no %q in:\n%s", part, text)
		}
	}
}

// url is at the last node, which no test kills.
func (s *shop) url() string { return s.cluster.Nodes[2].GatewayURL() + "/function/shop/" }

func (s *shop) quote() string {
	_, body := clustertest.Get(s, s.url())
	return string(body)
}

func (s *shop) awaitQuote(want string) {
	s.Helper()
	clustertest.Eventually(s, func() error {
		if got := s.quote(); got != want {
			return fmt.Errorf("the quote is %q, and not %q", got, want)
		}
		return nil
	})
}

// modes counts the ready replicas and clones.
func (s *shop) modes() (replicas, clones int) {
	tree, err := s.cluster.Client().Tree(s.Context(), "shop")
	s.must(err)
	for _, instance := range tree.Instances {
		if instance.Ready && instance.Mode == "cold" {
			replicas++
		} else if instance.Ready {
			clones++
		}
	}
	return replicas, clones
}

func (s *shop) revisions() []*apiv1.Revision {
	list, err := s.cluster.Client().Revisions(s.Context(), "shop")
	s.must(err)
	return list.Revisions
}

// buy sends requests, one at a time, until stop is called. Each must be answered.
func (s *shop) buy() (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var buyer sync.WaitGroup
	buyer.Go(func() {
		for poll.Sleep(ctx, 20*time.Millisecond) {
			response, err := http.Get(s.url())
			if err != nil {
				s.Error(err)
				return
			}
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode != http.StatusOK {
				s.Errorf("a buyer got %d: %s", response.StatusCode, body)
				return
			}
		}
	})
	return func() {
		cancel()
		buyer.Wait()
	}
}
