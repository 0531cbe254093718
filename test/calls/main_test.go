// Package calls_test runs clusters whose functions call each other. It needs root and CRIU.
package calls_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// patience only matters to a test that is going to fail.
const patience = 90 * time.Second

var client = &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// A link is the answer of a function in testdata, or one of the platform's errors.
type link struct {
	Name, Error   string
	Header        map[string]string
	Status        int
	Next, AtStart *link

	Code       string
	MayHaveRun bool `json:"may_have_run"`
}

func (l *link) String() string {
	text, _ := json.Marshal(l)
	return string(text)
}

// path is who answered, in order, and then the error if there was one.
func (l *link) path() string {
	var names []string
	for ; l != nil; l = l.Next {
		names = append(names, l.Name+l.Code)
		if l.Error != "" {
			names = append(names, "error")
		}
	}
	return strings.Join(names, " ")
}

// A shop is a cluster, and a host that its functions can be told to wait for.
type shop struct {
	*local.Cluster
	t        testing.TB
	language string
	host     *httptest.Server
	paths    *http.ServeMux
}

func inBothRuntimes(t *testing.T, sites []int, test func(t *testing.T, s *shop)) {
	t.Parallel()
	for _, language := range []string{"go", "node"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, newShop(t, language, sites))
		})
	}
}

func newShop(t testing.TB, language string, sites []int, nodeArgs ...string) *shop {
	if language == "node" {
		processtest.Need(t, "shop-node")
	}
	s := &shop{t: t, language: language, paths: http.NewServeMux()}
	s.host = httptest.NewServer(s.paths)
	t.Cleanup(s.host.Close)
	s.Cluster = clustertest.Start(t, local.Config{Sites: sites, Args: nodeArgs})
	return s
}

var artifacts = struct {
	sync.Mutex
	byFolder map[string][]byte
}{byFolder: map[string][]byte{}}

func (s *shop) function(name string, calls ...string) manifest.Function {
	fn, err := manifest.Load("testdata/link-" + s.language)
	if err != nil {
		s.t.Fatal(err)
	}
	fn.Name, fn.Calls, fn.Env = name, calls, map[string]string{"NAME": name}
	fn.Deadline, fn.Timeout, fn.Concurrency, fn.Min = 30*time.Second, time.Minute, 1, 0
	fn.AllowHosts = []string{s.host.Listener.Addr().String()}
	return fn
}

func (s *shop) artifact(fn manifest.Function) []byte {
	artifacts.Lock()
	defer artifacts.Unlock()
	folder, build := "testdata/link-"+s.language, process.Build
	if fn.Runtime == manifest.RuntimeWasm {
		build = func(ctx context.Context, dir string, fn manifest.Function) ([]byte, error) {
			return wasm.Build(ctx, dir, fn)
		}
	}
	if artifacts.byFolder[folder] == nil {
		built, err := build(s.t.Context(), folder, fn)
		if err != nil {
			s.t.Fatal(err)
		}
		artifacts.byFolder[folder] = built
	}
	return artifacts.byFolder[folder]
}

func (s *shop) deploy(fn manifest.Function) {
	s.t.Helper()
	clustertest.Deploy(s.t, s.Cluster, fn, s.artifact(fn))
}

func (s *shop) tryDeploy(fn manifest.Function) error {
	_, err := s.Client().Deploy(s.t.Context(), fn, s.artifact(fn), nil)
	return err
}

// place gives a function one instance on each of the nodes.
func (s *shop) place(function string, nodes ...string) {
	s.t.Helper()
	result, err := s.Client().Scale(s.t.Context(), trial.Hold(function, len(nodes), nodes...))
	if err != nil || result.Outcome != apiv1.OutcomeReady {
		s.t.Fatalf("placing %s: %v, %v", function, result, err)
	}
}

func (s *shop) send(node, function, query string, header http.Header) (*link, error) {
	request, _ := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.Node(node).GatewayURL()+"/function/"+function+"/?"+query, nil)
	if header != nil {
		request.Header, request.Host = header, header.Get("Host")
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	var l link
	if err != nil || json.Unmarshal(body, &l) != nil {
		return nil, fmt.Errorf("status %d: %q, %v", response.StatusCode, body, err)
	}
	return &l, nil
}

// ask may be called from any goroutine.
func (s *shop) ask(function, query string, header http.Header) *link {
	l, err := s.send("s0-n0", function, query, header)
	if err != nil {
		return &link{Error: err.Error()}
	}
	return l
}

func (s *shop) expect(l *link, path string) *link {
	s.t.Helper()
	if l.path() != path {
		s.t.Fatalf("the request went %q, not %q: %v", l.path(), path, l)
	}
	return l
}

// A stop is an address at which requests wait until it is opened.
type stop struct {
	url             string // escaped, for a query
	arrived, gaveUp chan struct{}
	open            func()
}

func (s *shop) newStop(name string) *stop {
	opened := make(chan struct{})
	st := &stop{
		url: url.QueryEscape(s.host.URL + "/" + name), open: sync.OnceFunc(func() { close(opened) }),
		arrived: make(chan struct{}, 1000), gaveUp: make(chan struct{}, 1000),
	}
	s.paths.HandleFunc("/"+name, func(_ http.ResponseWriter, r *http.Request) {
		st.arrived <- struct{}{}
		select {
		case <-opened:
		case <-r.Context().Done():
			st.gaveUp <- struct{}{}
		}
	})
	s.t.Cleanup(st.open)
	return st
}

func await[T any](t *testing.T, what string, c <-chan T) T {
	t.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(patience):
		t.Fatalf("still waiting for %s", what)
		panic("unreachable")
	}
}

func (s *shop) askLater(function, query string, header http.Header) <-chan *link {
	answer := make(chan *link, 1)
	go func() { answer <- s.ask(function, query, header) }()
	return answer
}

func (s *shop) check(function, query, path string) error {
	if l := s.ask(function, query, nil); l.path() != path {
		return fmt.Errorf("the request went %q, not %q: %v", l.path(), path, l)
	}
	return nil
}

func (s *shop) run(command string) string {
	s.t.Helper()
	cmd := exec.Command(clustertest.Binary(s.t), strings.Fields(command)...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+s.Home())
	said, err := cmd.CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v: %s", command, err, said)
	}
	return string(said)
}
