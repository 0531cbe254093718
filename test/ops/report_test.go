package ops

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/losses"
	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func asJSON[T any](t *testing.T, cluster *local.Cluster, args ...string) (value T) {
	t.Helper()
	cmd := forktree(t, cluster, append(args, "--json")...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	must(t, err)
	must(t, json.Unmarshal(out, &value))
	return value
}

type loggedRequest struct {
	Node, Outcome, Code, Cause, Instance string
	Status                               int
	WaitMS                               float64 `json:"wait_ms"`
	HandlerMS                            float64 `json:"handler_ms"`
}

// A till keeps the ids of the answers that buyers got, by their status.
type till struct {
	mu  sync.Mutex
	ids map[int][]string
	all int64
}

func (b *till) buy(t *testing.T, node *local.Node, path string) (id string) {
	response, err := http.Get(node.GatewayURL() + "/function/shop/" + path)
	if err != nil {
		t.Error(err)
		return ""
	}
	response.Body.Close()
	b.mu.Lock()
	defer b.mu.Unlock()
	id = response.Header.Get("Forktree-Request-Id")
	b.ids[response.StatusCode], b.all = append(b.ids[response.StatusCode], id), b.all+1
	return id
}

func TestReportAndRequestLogTellOfARealSale(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	config := withTemporary([]int{4}, "--reserve-mb=0", "--drain-delay=0s")
	guest := config.Customize
	config.Customize = func(node *local.NodeSpec) {
		if guest(node); node.Name != "s0-n0" {
			node.Args = append(node.Args, "--room=0") // so that its buyers are served elsewhere
		}
	}
	cluster := clustertest.Start(t, config)
	voters, guests := byVote(cluster.Nodes)
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.Quota, fn.Concurrency, fn.Deadline, fn.Timeout = "shop", 1, 1, time.Second, time.Minute
	clustertest.Deploy(t, cluster, fn, module, "s0-n0")
	_, err := cluster.Client().Scale(t.Context(), trial.Hold("shop", 1, "s0-n0"))
	must(t, err)
	buyers := &till{ids: map[int][]string{}}
	for _, node := range cluster.Nodes {
		clustertest.Eventually(t, func() error {
			if id := buyers.buy(t, node, ""); !slices.Contains(buyers.ids[http.StatusOK], id) {
				return fmt.Errorf("%s does not serve yet", node.Name)
			}
			return nil
		})
	}

	const secret = "a-buyers-password"
	var sale sync.WaitGroup
	for i := range 200 { // 50 a second, of which the instance can take 10
		sale.Go(func() { buyers.buy(t, voters[i%2], "sleep?ms=100&say="+secret) })
		time.Sleep(20 * time.Millisecond)
	}
	sale.Wait()
	refused := buyers.ids[http.StatusTooManyRequests]
	first := asJSON[losses.Report](t, cluster, "report", "shop", "--since=1h")
	buyers.all -= int64(len(buyers.ids[http.StatusNotFound])) // from nodes that had yet to hear of it
	if first.Offered != buyers.all || first.Refused != int64(len(refused)) || first.RanOut != rehearsal.Quota || !first.Complete || first.MeanHandlerMS < 50 {
		t.Fatalf("of %d buyers, %d were refused, but:\n%s", buyers.all, len(refused), first.Text())
	}

	t.Run("the dashboard has the cause, and no refusal in its latencies", func(t *testing.T) {
		link, err := cluster.Client("s0-n0").DashboardLink(t.Context())
		must(t, err)
		b := openBrowser(t, cluster.Nodes[0].ControlURL(), link)
		b.awaitText("findings", "Ran out first: quota")
		b.awaitText("findings", "forktree set shop --quota")
		b.await(fmt.Sprintf("sum([...past.steps.values()], (step) => sum(step.latencies, Number)) === %d", len(buyers.ids[http.StatusOK])))
		b.screenshot("causes")
	})

	var late string
	clustertest.Eventually(t, func() error {
		if late = buyers.buy(t, voters[1], "sleep?ms=1200"); !slices.Contains(buyers.ids[http.StatusOK], late) {
			return fmt.Errorf("%s was refused", late)
		}
		return nil
	})
	t.Run("metrics have the handler's time from another node", func(t *testing.T) {
		_, page := fetch(t, http.DefaultClient, voters[1].ControlURL()+"/metrics", "Authorization", "Bearer "+cluster.APIToken())
		found := regexp.MustCompile(`forktree_request_handler_seconds_sum\{.*\} (.*)`).FindStringSubmatch(page)
		if seconds, _ := strconv.ParseFloat(found[1], 64); seconds < 1.2 {
			t.Errorf("the metrics have %s", found[0])
		}
		mustContain(t, page, "forktree_request_wait_seconds_bucket")
	})
	var crashed string
	clustertest.Eventually(t, func() error {
		if crashed = buyers.buy(t, voters[1], "exit"); !slices.Contains(buyers.ids[http.StatusBadGateway], crashed) {
			return fmt.Errorf("%s was refused", crashed)
		}
		return nil
	})
	_ = forktree(t, cluster, "rehearse", "shop", "--from=20", "--to=20", "--for=1s").Run() // which may lose some

	// One node restarts in good order, and one after it was killed.
	must(t, voters[1].Stop(patience))
	clustertest.Restart(t, voters[1])
	awaitWell(t, cluster)
	must(t, voters[0].Kill())
	without := asJSON[losses.Report](t, cluster, "report", "shop")
	if without.Complete || without.Missing[0].Node != voters[0].Name || without.Missing[0].Reason != losses.Unreachable {
		t.Errorf("with %s dead:\n%s", voters[0].Name, without.Text())
	}
	clustertest.Restart(t, voters[0])
	awaitWell(t, cluster)
	if r := asJSON[losses.Report](t, cluster, "report", "shop"); r.Offered != buyers.all || r.Causes[rehearsal.Quota] < first.Causes[rehearsal.Quota] ||
		r.Causes[rehearsal.Errors] != first.Failed+1 || r.Rehearsed == 0 || !slices.ContainsFunc(r.Missing, func(m losses.Missing) bool { return m.Node == voters[0].Name && m.Reason == "down" }) {
		t.Errorf("after the restarts, of %d buyers:\n%s", buyers.all, r.Text())
	}

	if r := asJSON[loggedRequest](t, cluster, "request", refused[len(refused)/2]); r.Code != "overloaded" || r.Cause != "quota" || r.HandlerMS != 0 {
		t.Errorf("a refusal is %+v", r)
	}
	if r := asJSON[loggedRequest](t, cluster, "request", late); r.Outcome != "late" || r.HandlerMS < 1200 || r.WaitMS <= 0 || r.Node != voters[1].Name {
		t.Errorf("a late answer is %+v", r)
	}
	if r := asJSON[loggedRequest](t, cluster, "request", crashed); r.Cause != "instance_failed" || r.Status != http.StatusBadGateway || !strings.HasPrefix(r.Instance, "s0-n0-") {
		t.Errorf("a crash is %+v", r)
	}
	t.Log(run(t, forktree(t, cluster, "request", refused[len(refused)/2])), run(t, forktree(t, cluster, "request", crashed)))
	must(t, filepath.WalkDir(filepath.Join(voters[1].Dir(), "requests"), func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), secret) {
			t.Errorf("%s has a buyer's query", path)
		}
		return err
	}))

	must(t, guests[0].Stop(patience))
	clustertest.Eventually(t, func() error {
		if text := run(t, forktree(t, cluster, "report", "shop")); !strings.Contains(text, "all that entered at "+guests[0].Name+", which left the cluster") {
			return fmt.Errorf("after a node has left:\n%s", text)
		}
		return nil
	})
	t.Log(run(t, forktree(t, cluster, "report", "shop")))

	for says, args := range map[string][]string{
		"a duration such as": {"report", "shop", "--since=yesterday"}, "before --until": {"report", "shop", "--since=1m", "--until=1h"},
		"nothing": {"report", "nothing"}, "not a request's id": {"request", "42"}, "no node that answers": {"request", "5c0ffee15bad5eed-1"},
	} {
		if out, err := forktree(t, cluster, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), says) {
			t.Errorf("%v: %v: %s", args, err, out)
		}
	}
}

func TestAnImageThatAPatchCompletesHasAParent(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{2, 2}, Args: []string{"--room=2"}})
	fn, module := wasmtest.Checkout(t, 16)
	fn.Quota = 8
	for _, idle := range []time.Duration{time.Hour, 2 * time.Hour} {
		fn.Idle = idle
		published := clustertest.Deploy(t, cluster, fn, module)
		run(t, forktree(t, cluster, "scale", fn.Name, "8"))
		clustertest.Eventually(t, func() error {
			tree, err := cluster.Client().Tree(t.Context(), fn.Name)
			forks := 0
			for _, image := range tree.GetImages() {
				if image.Snapshot == published.Snapshot && image.Whole && (image.Source != "" || slices.Contains(published.StoredOn, image.Node)) {
					forks++
				}
			}
			if forks < len(cluster.Nodes) {
				return fmt.Errorf("with copies on %v, the images are %v (%v)", published.StoredOn, tree.GetImages(), err)
			}
			return nil
		})
	}
}

func TestAWaitingRoomShowsInTheDashboardTheReportAndTheLog(t *testing.T) {
	t.Parallel()
	needTool(t, "chromium", "chromium")
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	fn, module := wasmtest.Unruly(t)
	fn.Name, fn.WaitingRoom = "shop", manifest.DefaultWaitingRoom
	fn.WaitingRoom.Opens = time.Now().Add(time.Hour)
	clustertest.Deploy(t, cluster, fn, module, "s0-n0")
	buyers := &till{ids: map[int][]string{}}
	for range 7 { // in the room's first moment, before its planner knows it
		buyers.buy(t, cluster.Nodes[0], "")
	}
	link, err := cluster.Client("s0-n0").DashboardLink(t.Context())
	must(t, err)
	b := openBrowser(t, cluster.Nodes[0].ControlURL(), link)
	b.await(`byId("queue")`)
	b.awaitText("queue", "7in the waiting room, 0 let in; it is not open yet")
	if r := asJSON[losses.Report](t, cluster, "report", "shop"); r.Queued != 7 || r.Offered != 0 {
		t.Error(r.Text())
	}
	if r := asJSON[loggedRequest](t, cluster, "request", buyers.ids[http.StatusTooManyRequests][0]); r.Outcome != "waiting" || r.Cause != "waiting" {
		t.Errorf("a buyer in the queue is %+v", r)
	}
}
