package ops

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// noImages keeps standby memory from standing in for a stored copy.
const noImages = "--reserve-mb=0"

// deployEchoVia publishes one revision through each of the nodes. Each has a snapshot of its own.
func deployEchoVia(t *testing.T, cluster *local.Cluster, nodes ...string) (revisions []*apiv1.Function) {
	for i, node := range nodes {
		fn, module := wasmtest.Unruly(t)
		fn.Name, fn.Deadline, fn.Env = "echo", 5*time.Second, map[string]string{"RELEASE": strconv.Itoa(i)}
		revisions = append(revisions, clustertest.Deploy(t, cluster, fn, module, node))
	}
	return revisions
}

// mustServeEach gives each revision of echo the traffic in turn, and waits for an answer from it.
func mustServeEach(t *testing.T, cluster *local.Cluster, revisions []*apiv1.Function, ask func() *http.Response) {
	for _, r := range revisions {
		run(t, forktree(t, cluster, "traffic", r.Name, fmt.Sprint(r.Revision, "=100")))
		awaitAnswerFrom(t, r, ask)
	}
}

func awaitAnswerFrom(t *testing.T, r *apiv1.Function, ask func() *http.Response) {
	clustertest.Eventually(t, func() error {
		if response := ask(); response.StatusCode != http.StatusOK || response.Header.Get("Forktree-Snapshot") != r.Snapshot {
			return fmt.Errorf("revision %d has the traffic, and the answer is %s from %q", r.Revision, response.Status, response.Header.Get("Forktree-Snapshot"))
		}
		return nil
	})
}

// cluster describes one that uses this etcd, and so can spare any node.
func (e etcd) cluster(sites []int, args ...string) local.Config {
	return local.Config{
		Sites: sites, Customize: func(node *local.NodeSpec) { node.Voter = false },
		Args: append(args, "--etcd", e.url, "--etcd-ca", e.cert, "--etcd-cert", e.cert, "--etcd-key", e.key),
	}
}

func askEcho(t *testing.T, node *local.Node) func() *http.Response {
	return func() *http.Response {
		response, _ := clustertest.Get(t, node.GatewayURL()+"/function/echo/")
		return response
	}
}

func awaitGone(t *testing.T, node *local.Node) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		if node.Running() {
			return errors.New(node.Name + " still runs")
		}
		return nil
	})
}

func mustBeRefused(t *testing.T, cluster *local.Cluster, saying string, args ...string) {
	t.Helper()
	out, err := forktree(t, cluster, args...).CombinedOutput()
	if mustContain(t, string(out), saying); err == nil {
		t.Errorf("%v succeeded", args)
	}
}

func TestEveryNodeIsRetiredAndReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	tr := trial.Start(t, trial.Config{
		Config:    local.Config{Sites: []int{2, 2, 3}, Args: []string{"--drain-delay=3s", noImages}},
		Functions: []trial.Function{{Name: checkout, Quota: 8, HeapMB: *heapMB, Deadline: *deadline, Service: 5 * time.Millisecond, Unrecorded: true}},
	})
	var voters, others []*local.Node
	for _, node := range tr.Nodes {
		if node.Voter {
			voters = append(voters, node)
		} else {
			others = append(others, node)
		}
	}
	var kept []*apiv1.Function
	for _, via := range others[:3] {
		kept = append(kept, tr.Deploy(checkout, via.Name))
	}
	tr.Scale(trial.Hold(checkout, 4))
	buyers := startBalancer(t, tr.Nodes, 50)

	// etcd can spare only one voter at a time.
	for _, batch := range [][]*local.Node{others[:2], {others[2], voters[0]}, {others[3], voters[1]}, voters[2:]} {
		var draining sync.WaitGroup
		for _, node := range batch {
			clustertest.Eventually(t, func() error { // the last voter may still be catching up
				if out, err := forktree(t, tr.Cluster, "status").CombinedOutput(); err != nil {
					return fmt.Errorf("%w: %s", err, out)
				}
				return nil
			})
			draining.Go(func() {
				for began := time.Now(); ; time.Sleep(time.Second) {
					out, err := forktree(t, tr.Cluster, "node", "drain", node.Name).CombinedOutput()
					if err == nil {
						return
					} else if !strings.Contains(string(out), "could not spare") || time.Since(began) > patience {
						t.Errorf("%v: %s", err, out)
						return
					}
				}
			})
		}
		draining.Wait()
		for _, r := range kept {
			left := slices.DeleteFunc(clustertest.SoundCopies(tr.Cluster, r.Snapshot), func(name string) bool { return slices.Contains(batch, tr.Node(name)) })
			if len(left) < 2 {
				t.Fatalf("the drained nodes may be stopped, but of the others only %v store revision %d", left, r.Revision)
			}
		}
		for _, node := range batch {
			must(t, node.Stop(patience))
		}
		for _, node := range batch {
			run(t, forktree(t, tr.Cluster, "node", "remove", node.Name))
			must(t, os.RemoveAll(node.Dir()))
		}
		clustertest.Restart(t, batch...)
		for _, node := range batch {
			buyers.awaitHealthy(node)
		}
	}
	buyers.stopLossless()
	for _, r := range kept {
		tr.SetTraffic(checkout, map[int32]int32{r.Revision: 100})
		awaitAnswerFrom(t, r, func() *http.Response {
			response, err := http.Post(others[0].GatewayURL()+"/function/checkout/", "application/json", strings.NewReader(`{"key": 42}`))
			must(t, err)
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); response.StatusCode == http.StatusOK {
				mustContain(t, string(body), `"order"`)
			}
			return response
		})
	}
}

func TestDrainOutlivesASuccessorThatCrashesAtAnyStep(t *testing.T) {
	t.Parallel()
	store := newEtcd(t)
	store.start(t.TempDir())
	cluster := clustertest.Start(t, store.cluster([]int{2, 2}, noImages))
	leaving, successor := cluster.Node("s0-n0"), cluster.Node("s0-n1") // the other copy is in s1
	clustertest.WithHooks(t, &successor.NodeSpec)
	for _, step := range []string{publish.StepAsked, snapshot.StepCreated, snapshot.StepSynced, snapshot.StepRenamed, publish.StepStored} {
		successor.Env = []string{"FORKTREE_LAB_CRASH_AT=" + step}
		clustertest.Restart(t, successor)
		echo := deployEchoVia(t, cluster, leaving.Name)[0]
		must(t, cluster.Client(leaving.Name).Drain(t.Context(), leaving.Name, patience))
		awaitGone(t, successor)
		if copies := clustertest.SoundCopies(cluster, echo.Snapshot); !slices.Contains(copies, "s1-n0") || !slices.Contains(copies, "s1-n1") {
			t.Errorf("after a crash at %s the drain has ended, with copies on %v", step, copies)
		}
		successor.Env = nil
		clustertest.Restart(t, successor)
		_, err := cluster.Client().DeleteFunction(t.Context(), echo.Name)
		must(t, errors.Join(err, cluster.Client().Resume(t.Context(), leaving.Name)))
		clustertest.Eventually(t, func() error {
			if copies := clustertest.SoundCopies(cluster, echo.Snapshot); len(copies) > 0 {
				return fmt.Errorf("the deleted function is still on %v", copies)
			}
			return nil
		})
	}
}

func TestLastHolderIsNotRemovedAndALostRevisionGetsNoTraffic(t *testing.T) {
	t.Parallel()
	store := newEtcd(t)
	store.start(t.TempDir())
	cluster := clustertest.Start(t, store.cluster([]int{2, 2}, noImages))
	old := deployEchoVia(t, cluster, "s0-n0")[0]
	var holders, others []*local.Node
	for _, node := range cluster.Nodes {
		if slices.Contains(old.StoredOn, node.Name) {
			holders = append(holders, node)
		} else {
			others = append(others, node)
		}
	}
	for _, node := range holders {
		must(t, node.Pause()) // or one would make up for the other
	}
	for _, node := range holders {
		must(t, node.Kill())
	}
	current := deployEchoVia(t, cluster, others[0].Name)[0]

	mustBeRefused(t, cluster, "revision 1 of echo cannot be given traffic", "status")
	mustBeRefused(t, cluster, "the traffic stays as it is", "rollback", "echo")
	mustBeRefused(t, cluster, "the traffic stays as it is", "traffic", "echo", "1=10", "2=90")
	for _, node := range holders {
		mustBeRefused(t, cluster, "--disk-lost", "node", "remove", node.Name)
	}
	for _, node := range holders {
		run(t, forktree(t, cluster, "node", "remove", "--disk-lost", node.Name))
	}
	mustBeRefused(t, cluster, "revision 1 of echo cannot be given traffic", "status")
	mustServeEach(t, cluster, []*apiv1.Function{current}, askEcho(t, others[0]))

	// Two nodes cannot spare either's disk.
	mustBeRefused(t, cluster, "its disk is still needed", "node", "drain", others[0].Name)
	mustContain(t, run(t, forktree(t, cluster, "node", "drain", "--force", others[0].Name)), "keep its disk")
}

func TestStoppingNodeMovesItsStoredCopies(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, local.Config{Sites: []int{4}, Args: []string{noImages}})
	leaving, id := cluster.Node("s0-n3"), deployEchoVia(t, cluster, "s0-n3")[0].Snapshot
	run(t, forktree(t, cluster, "node", "stop", leaving.Name))
	awaitGone(t, leaving)
	if copies := clustertest.SoundCopies(cluster, id); len(copies) < 3 {
		t.Errorf("%s has stopped, and only %v store the snapshot", leaving.Name, copies)
	}
}
