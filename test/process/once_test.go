package process_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/serve/gateway"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// charging gives the Python server the path /charge of wasmtest.Unruly.
const charging = `import urllib.request
def serve(self):
    self.rfile.read(int(self.headers["Content-Length"] or 0))
    _, charge, id = self.path.partition("/charge?id=")
    body = urllib.request.urlopen(os.environ["TILL"] + id).read() if charge else b""
    self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
Handler.do_GET = Handler.do_POST = serve`

// A tally has both ends of a sale: what each buyer was told, and each execution of its request.
type tally struct {
	mu      sync.Mutex
	runs    map[string][]bool // by request: whether each revision that ran it was idempotent
	told    map[string]string // by request: one of the endings below, or what else happened
	sellers map[string]bool   // instances that have answered
	latest  string            // the release that last ran a request
}

const sold, notRun, mayHaveRun = "sold", "not run", "may have run"

// ServeHTTP is the till, which the function calls. It is slow, so that faults find requests under way.
func (y *tally) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id := r.FormValue("id")
	y.mu.Lock()
	y.runs[id], y.latest = append(y.runs[id], r.FormValue("idempotent") == "true"), r.FormValue("release")
	y.mu.Unlock()
	time.Sleep(50 * time.Millisecond)
	io.WriteString(w, id)
}

// buy sends a request once, on a connection of its own.
func (y *tally) buy(node *local.Node, id string) (ending string) {
	var instance string
	defer func() {
		y.mu.Lock()
		defer y.mu.Unlock()
		y.told[id], y.sellers[instance] = ending, true
	}()
	client := http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Post(node.GatewayURL()+"/function/shop/charge?id="+id, "", nil)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return notRun
	} else if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	switch text := string(body); {
	case response.StatusCode == http.StatusOK && text == id:
		instance = response.Header.Get(gateway.InstanceHeader)
		return sold
	case strings.Contains(text, `"may_have_run":false`):
		return notRun
	case strings.Contains(text, `"may_have_run":true`):
		return mayHaveRun
	}
	return fmt.Sprintf("%s %q", response.Status, body)
}

func (y *tally) judge(t *testing.T) {
	y.mu.Lock()
	defer y.mu.Unlock()
	endings, repeated := map[string]int{}, 0
	for id, ending := range y.told {
		runs := y.runs[id]
		if endings[ending]++; len(runs) > 1 {
			repeated++
		}
		if len(runs) > 1 && slices.Contains(runs, false) {
			t.Errorf("request %s ran %d times, in revisions that were idempotent: %v", id, len(runs), runs)
		}
		if sound := ending == mayHaveRun || ending == sold && len(runs) > 0 || ending == notRun && len(runs) == 0; !sound {
			t.Errorf("request %s ran %d times, and its buyer was told: %s", id, len(runs), ending)
		}
	}
	t.Logf("%v; idempotent revisions ran %d again", endings, repeated)
}

func TestEveryRequestIsAnsweredAndRunsOnceThroughFaultsAndReleases(t *testing.T) {
	t.Run("wasm", func(t *testing.T) {
		t.Parallel()
		fn, module := wasmtest.Unruly(t)
		sellThroughFaults(t, fn, module)
	})
	t.Run("process", func(t *testing.T) {
		t.Parallel()
		fn, artifact := processtest.Unruly(t)
		fn.Env["BEFORE"], fn.Concurrency = charging, 2
		sellThroughFaults(t, fn, artifact)
	})
}

func sellThroughFaults(t *testing.T, fn manifest.Function, artifact []byte) {
	const quota, buyers = 4, 16
	y := &tally{runs: map[string][]bool{}, told: map[string]string{}, sellers: map[string]bool{}}
	till := httptest.NewServer(y)
	t.Cleanup(till.Close)
	cluster := clustertest.Start(t, local.Config{Sites: []int{3}, Args: []string{"--reserve-mb=0"}})
	fn.Name, fn.AllowHosts = "shop", []string{till.Listener.Addr().String()}
	fn.Quota, fn.Min, fn.Deadline, fn.Timeout, fn.Grace = quota, quota, 5*time.Second, 5*time.Second, 0
	release := func(number int) {
		env := map[string]string{}
		maps.Copy(env, fn.Env)
		fn.Env, fn.Idempotent = env, number%2 == 1
		env["TILL"] = fmt.Sprintf("%s/?release=%d&idempotent=%v&id=", till.URL, number, fn.Idempotent)
		clustertest.Deploy(t, cluster, fn, artifact)
	}
	release(0)

	var crowd sync.WaitGroup
	var over atomic.Bool
	var ids atomic.Int64
	var stopping atomic.Pointer[local.Node] // a balancer would send it nobody
	leave := func() { over.Store(true); crowd.Wait() }
	defer leave()
	for range buyers {
		crowd.Go(func() {
			for !over.Load() {
				id := ids.Add(1)
				if node := cluster.Nodes[id%3]; node != stopping.Load() && y.buy(node, fmt.Sprint(id)) != sold {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	instances := func() (all []*apiv1.Instance) {
		for _, node := range cluster.Nodes {
			if status, err := node.Client().NodeStatus(t.Context(), &apiv1.NodeStatusRequest{}); err == nil {
				all = append(all, status.Instances...)
			}
		}
		return all
	}
	// awaitAllSelling waits until the quota is full, and each instance that a status counts has sold since the call.
	awaitAllSelling := func(release int) {
		y.mu.Lock()
		clear(y.sellers)
		y.mu.Unlock()
		clustertest.Eventually(t, func() error {
			all := instances()
			y.mu.Lock()
			defer y.mu.Unlock()
			if len(all) != quota || y.latest != fmt.Sprint(release) || slices.ContainsFunc(all, func(in *apiv1.Instance) bool { return !y.sellers[in.Id] }) {
				return fmt.Errorf("release %s runs, %v have sold, and the nodes count %v", y.latest, y.sellers, all)
			}
			return nil
		})
	}
	strike := func(signals ...syscall.Signal) {
		for _, in := range instances() {
			if len(signals) > 0 && in.Ready && in.Pid > 0 {
				syscall.Kill(int(in.Pid), signals[0])
				signals = signals[1:]
			}
		}
	}

	awaitAllSelling(0)
	for number := 1; number <= 2; number++ { // to idempotent, and back
		release(number)
		strike(syscall.SIGKILL, syscall.SIGSTOP) // while the revisions change places
		awaitAllSelling(number)
		node := cluster.Nodes[number]
		strike(syscall.SIGSTOP, syscall.SIGKILL)
		stopping.Store(node)
		check(t, node.Stop(90*time.Second))
		clustertest.Restart(t, node)
		stopping.Store(nil)
		awaitAllSelling(number)
	}
	leave()
	y.judge(t)
}
