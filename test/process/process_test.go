// Package process_test runs clusters whose functions are ordinary servers. It
// needs root and CRIU.
package process_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestPromisesHoldWhileNodesDie(t *testing.T) {
	example, artifact := processtest.Example(t, "checkout-node")
	const quota = 6
	tr := trial.Start(t, trial.Config{Config: local.Config{Sites: []int{2, 2}}, Functions: []trial.Function{{
		Name: "checkout", Quota: quota, Module: artifact,
		Adjust: func(fn *manifest.Function) {
			fn.Runtime, fn.Server, fn.Sample = example.Runtime, example.Server, example.Sample
		},
	}}})
	tr.Deploy("checkout", "s0-n0")
	buyers := tr.Offer("checkout", 100)
	tr.Scale(trial.Hold("checkout", quota, tr.Names()...))
	buyers.AwaitGood(100)

	restart := tr.Kill("s0-n0")
	buyers.AwaitGood(100)
	restart()
	resume := tr.Pause("s1-n0")
	buyers.AwaitGood(100)
	resume()

	newer := tr.Deploy("checkout", "s1-n1").Snapshot
	clustertest.Eventually(t, func() error {
		if slices.ContainsFunc(tr.Instances("checkout"), func(in *apiv1.Instance) bool { return in.Snapshot != newer }) {
			return fmt.Errorf("the old snapshot still runs")
		}
		return nil
	})
	buyers.AwaitGood(100)
	buyers.Stop()
	expectClones(t, tr.Instances("checkout"))
	if seen := tr.Verdict().Instances["checkout"].Peak(time.Time{}, time.Now()); seen < len(tr.Nodes) {
		t.Errorf("the checker counted at most %d instances", seen)
	}
}

// startWithOtherPython starts three nodes. The Python of those named differs by one byte at its end.
func startWithOtherPython(t *testing.T, unfit ...string) (cluster *local.Cluster, python string) {
	python, _ = filepath.EvalSymlinks("/usr/bin/python3")
	other := filepath.Join(t.TempDir(), "python")
	program, _ := os.ReadFile(python)
	if err := os.WriteFile(other, append(program, 0), 0o755); err != nil {
		t.Fatal(err)
	}
	cluster = clustertest.Start(t, local.Config{Sites: []int{3}, Args: []string{"--room=2"}, Customize: func(spec *local.NodeSpec) {
		if slices.Contains(unfit, spec.Name) {
			spec.Prefix = []string{testenv.Tool(t, "unshare"), "--mount", "sh", "-c", `mount --bind "$0" ` + python + ` && exec "$@"`, other}
		}
	}})
	return cluster, python
}

func TestUnfitNodeIsNeverChosen(t *testing.T) {
	fn, artifact := processtest.Unruly(t)
	const unfit = "s0-n2"
	cluster, python := startWithOtherPython(t, unfit)
	warnings := strings.Join(clustertest.Deploy(t, cluster, fn, artifact, "s0-n0").Warnings, "\n")
	if !strings.Contains(warnings, "1 of 3 nodes, with 33% of the fleet's room") || !strings.Contains(warnings, unfit+": this node's "+python) {
		t.Errorf("the deploy warns: %s", warnings)
	}
	clustertest.Eventually(t, func() error {
		if said := run(t, cluster, "explain", fn.Name, unfit); !strings.Contains(said, python+" is not the one") {
			return fmt.Errorf("explain says: %s", said)
		}
		return nil
	})
	if result := scale(t, cluster, fn.Name, 4); result.Outcome != apiv1.OutcomeReady {
		t.Errorf("the other nodes have room for 4: %v", result)
	}
	if response, _ := clustertest.Get(t, cluster.Node(unfit).GatewayURL()+"/function/unruly/"); response.StatusCode != 200 {
		t.Errorf("the unfit node's gateway answers %d", response.StatusCode)
	}
	if result := scale(t, cluster, fn.Name, 5); result.Outcome == apiv1.OutcomeReady {
		t.Errorf("the other nodes have no room for 5: %v", result)
	}
	if said := run(t, cluster, "explain", fn.Name, unfit); strings.Contains(said, "goes to") {
		t.Errorf("explain says: %s", said)
	}
}

func TestClonesOwnMemoryLimitsANode(t *testing.T) {
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"], fn.DirtyBudgetBytes, fn.CopyMemory = `ballast = b"x" * (80 << 20)`, 1<<20, true
	// The image and each clone take between 90 and 110 MB.
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}, Args: []string{"--room=8", "--memory-limit-mb=340"}})
	clustertest.Deploy(t, cluster, fn, artifact)
	if result := scale(t, cluster, fn.Name, 4); result.Outcome != apiv1.OutcomeReady {
		t.Errorf("each node has memory for 2: %v", result)
	}
	if result := scale(t, cluster, fn.Name, 5); result.Outcome == apiv1.OutcomeReady || result.Ready != 4 {
		t.Errorf("no node has memory for 3: %v", result)
	}
}

func TestOneInstanceTakesSeveralRequests(t *testing.T) {
	fn, artifact := processtest.Unruly(t)
	fn.Quota, fn.Sample.Path = 1, "/sample"
	fn.Env["BEFORE"] = `import threading
barrier, answer = threading.Barrier(4), Handler.do_GET
Handler.do_GET = lambda self: (self.path == "/meet" and barrier.wait(), answer(self))`
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	scale(t, cluster, fn.Name, 1)
	var buyers sync.WaitGroup
	for range 3 * fn.Lanes() { // none is answered until four are inside
		buyers.Go(func() {
			if response, body := clustertest.Get(t, cluster.Gateways()[0]+"/function/unruly/meet"); response.StatusCode != 200 {
				t.Errorf("%d: %s", response.StatusCode, body)
			}
		})
	}
	buyers.Wait()
}

func scale(t *testing.T, cluster *local.Cluster, function string, instances int) *apiv1.ScaleOut {
	t.Helper()
	result, err := cluster.Client().Scale(t.Context(), trial.Hold(function, instances))
	if err != nil {
		t.Fatal(err)
	}
	tree, err := cluster.Client().Tree(t.Context(), function)
	check(t, err)
	expectClones(t, tree.Instances)
	return result
}

func expectClones(t *testing.T, all []*apiv1.Instance) {
	t.Helper()
	if slices.ContainsFunc(all, func(in *apiv1.Instance) bool { return in.Mode == event.ModeCold }) {
		t.Errorf("not all of these are clones: %v", all)
	}
}

func run(t *testing.T, cluster *local.Cluster, args ...string) string {
	t.Helper()
	cmd := exec.Command(clustertest.Binary(t), args...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+cluster.Home())
	said, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v: %s", args, err, said)
	}
	return string(said)
}

// Many servers hang up on some request that anybody can send.
func TestRequestThatAServerHangsUpOnCostsNoInstance(t *testing.T) {
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = `Handler.do_DELETE = lambda self: setattr(self, "close_connection", True)`
	fn.Quota = 1 // so one of the gateways hands its requests over
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	if result := scale(t, cluster, fn.Name, 1); result.Outcome != apiv1.OutcomeReady {
		t.Fatal(result)
	}
	instances := map[string]bool{}
	for _, gateway := range cluster.Gateways() {
		url := gateway + "/function/" + fn.Name + "/"
		noteInstance := func() {
			response, _ := clustertest.Get(t, url)
			instances[response.Header.Get("Forktree-Instance")] = true
		}
		noteInstance()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodDelete, url, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if !strings.Contains(string(body), `"code":"bad_response"`) || !strings.Contains(string(body), `"may_have_run":true`) {
			t.Errorf("DELETE got %s: %s", response.Status, body)
		}
		noteInstance()
	}
	if len(instances) != 1 {
		t.Errorf("the requests around it were answered by %v", instances)
	}
}

func TestCloneWhoseSampleFailsIsNeverAdmitted(t *testing.T) {
	fn, artifact := processtest.Unruly(t)
	fn.Min, fn.AfterClone = 1, "/hook" // trial clones are called warm-up
	fn.Env["BEFORE"] = `serve = Handler.do_GET
def hook(self):
    if self.headers["Forktree-Instance"] != "warm-up":
        Handler.do_GET = lambda self: self.send_error(500)
    serve(self)
Handler.do_POST = hook`
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	clustertest.Eventually(t, func() error {
		tree, _ := cluster.Client().Tree(t.Context(), fn.Name)
		if slices.ContainsFunc(tree.GetInstances(), (*apiv1.Instance).GetReady) {
			t.Fatal("one is ready: ", tree)
		}
		if failed := strings.Count(cluster.Nodes[0].LogTail(100)+cluster.Nodes[1].LogTail(100), "code 500"); failed < 15 {
			return fmt.Errorf("only %d samples have failed", failed)
		}
		return nil
	})
}
