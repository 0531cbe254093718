package exchanges

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The serving node freezes, and the entry node has no processor from half a second before the bound until just after it.
func TestNodeLostComesInTimeOnAStarvedEntryNode(t *testing.T) {
	t.Parallel()
	pack, l := buildServer(t), newLedger(t)
	bug := testenv.KnownBug(t, "K19")
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{"--reserve-mb=0"}, Customize: func(n *local.NodeSpec) {
		n.Args = slices.Concat(n.Args, map[string][]string{"s0-n0": {"--room=0"}}[n.Name])
	}})
	entry, serving := cluster.Nodes[0], cluster.Nodes[1]
	fn := l.manifest(t, http1Server, asServer("witness", "http1")+"ready: /, min: 1, quota: 1, deadline: 250ms, timeout: 1s")
	clustertest.Deploy(t, cluster, fn, pack(fn), serving.Name)
	bound, url := fn.Deadline+fn.Timeout+time.Second, entry.GatewayURL()+"/function/"+fn.Name
	clustertest.Get(t, url)

	var faults sync.WaitGroup
	defer faults.Wait()
	var began time.Time
	l.mu.Lock()
	l.onRun = func() {
		failure, ran := serving.Pause(), time.Now()
		faults.Go(func() {
			time.Sleep(bound - time.Second/2)
			failure = errors.Join(failure, entry.Pause())
			time.Sleep(time.Until(ran.Add(bound)))
			if err := errors.Join(failure, entry.Resume()); err != nil {
				t.Error(err)
			}
		})
	}
	l.mu.Unlock()
	defer serving.Resume()
	var text []byte
	clustertest.Eventually(t, func() error {
		began = time.Now()
		response, err := http.Post(url+"?id=late", "", nil)
		must(t, err)
		defer response.Body.Close()
		if text, _ = io.ReadAll(response.Body); response.StatusCode == http.StatusTooManyRequests {
			return errNoRoom
		}
		return nil
	})
	if late := time.Since(began) - bound; !strings.Contains(string(text), "node_lost") {
		t.Errorf("got %q", text)
	} else if late > 0 {
		bug.Errorf("it came %v late", late)
	}
}
