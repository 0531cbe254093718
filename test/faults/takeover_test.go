package faults_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A releaseRig is a cluster with one checkout, whose releases are watched node by node.
type releaseRig struct {
	*local.Cluster
	t      *testing.T
	fn     manifest.Function
	module []byte
}

func newReleaseRig(t *testing.T, config local.Config, heapMB int) *releaseRig {
	t.Parallel()
	r := &releaseRig{Cluster: clustertest.Start(t, config), t: t}
	r.fn, r.module = wasmtest.Checkout(t, heapMB)
	r.fn.Quota, r.fn.Deadline, r.fn.DirtyBudgetBytes = 8, 5*time.Second, 16<<20
	return r
}

func (r *releaseRig) deploy() *apiv1.Function {
	return clustertest.Deploy(r.t, r.Cluster, r.fn, r.module, "s0-n0")
}

// hold keeps one instance on each of the nodes.
func (r *releaseRig) hold(function string, nodes ...string) {
	r.t.Helper()
	result, err := r.Client().Scale(r.t.Context(), trial.Hold(function, len(nodes), nodes...))
	if err != nil || result.Outcome != apiv1.OutcomeReady {
		r.t.Fatal(result, err)
	}
}

// answer returns the snapshot that answers a buyer at a node, or "".
func (r *releaseRig) answer(node string) string {
	response, err := (&http.Client{Timeout: time.Minute}).Get(r.Node(node).GatewayURL() + "/function/checkout/?key=7")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return response.Header.Get("Forktree-Snapshot")
}

func (r *releaseRig) awaitAnswer(node string, revision *apiv1.Function) {
	r.t.Helper()
	clustertest.Eventually(r.t, func() error {
		if got := r.answer(node); got != revision.Snapshot {
			return fmt.Errorf("%s answers from %.8q, not from revision %d", node, got, revision.Revision)
		}
		return nil
	})
}

func (r *releaseRig) status(node string) *apiv1.NodeStatusResponse {
	status, _ := r.Node(node).Client().NodeStatus(r.t.Context(), &apiv1.NodeStatusRequest{})
	return status
}

// awaitOwnInstances waits until the node runs the revision itself, and no other.
func (r *releaseRig) awaitOwnInstances(node string, revision *apiv1.Function) {
	r.t.Helper()
	clustertest.Eventually(r.t, func() error {
		var runs []string
		for _, in := range r.status(node).GetInstances() {
			if in.Function == checkout && in.Ready {
				runs = append(runs, in.Snapshot)
			}
		}
		if !slices.Equal(slices.Compact(runs), []string{revision.Snapshot}) {
			return fmt.Errorf("%s runs %.8q, not revision %d", node, runs, revision.Revision)
		}
		return nil
	})
}

// endedFor reports whether the node has ended an instance for that reason.
func (r *releaseRig) endedFor(node, reason string) bool {
	log, _ := r.Node(node).Client().Events(r.t.Context(), &apiv1.EventsRequest{Kinds: []string{string(event.InstanceGone)}})
	return slices.ContainsFunc(log.GetEvents(), func(e *apiv1.Event) bool { return strings.Contains(e.Reason, reason) })
}

func (r *releaseRig) command(args ...string) (said string, err error) {
	cmd := exec.Command(clustertest.Binary(r.t), args...)
	cmd.Env = append(os.Environ(), "FORKTREE_API="+r.Node("s0-n0").ControlURL(), "FORKTREE_API_TOKEN="+r.APIToken())
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (r *releaseRig) links() *linkmodel.Model {
	links, err := linkmodel.Open(r.LinkModelPath())
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { links.Close() })
	return links
}

// Of three such nodes one stores the snapshot, at least, and one does not.
func TestOldImageMakesWayOnNodesWithMemoryForOne(t *testing.T) {
	small := []string{"s0-n1", "s0-n2", "s0-n3"}
	r := newReleaseRig(t, local.Config{Sites: []int{4}, Customize: func(spec *local.NodeSpec) {
		if slices.Contains(small, spec.Name) {
			spec.Args = append(spec.Args, "--memory-limit-mb=240")
		}
	}}, 100)
	r.deploy()
	r.hold(checkout, small...)
	release := r.deploy()
	for _, node := range small {
		r.awaitOwnInstances(node, release)
		if !r.endedFor(node, "no memory for its image") {
			t.Errorf("%s did not end the old revision for its memory", node)
		}
	}
}

// Ending the small old revision would not help here, so it serves until the memory is free.
func TestStoredReleaseIsLoadedOnceMemoryIsFree(t *testing.T) {
	const node = "s0-n1"
	r := newReleaseRig(t, local.Config{Sites: []int{2}, Customize: func(spec *local.NodeSpec) {
		if spec.Name == node {
			spec.Args = append(spec.Args, "--memory-limit-mb=280", "--reserve-mb=0")
		}
	}}, 8)
	r.deploy()
	r.hold(checkout, node)
	large, _ := wasmtest.Checkout(t, 100)
	r.fn.Env = large.Env
	other := r.fn
	other.Name = "other"
	clustertest.Deploy(t, r.Cluster, other, r.module, "s0-n0")
	r.hold(other.Name, node)

	release := r.deploy()
	time.Sleep(3 * time.Second) // for the node to try in vain
	if _, err := r.Client().DeleteFunction(t.Context(), other.Name); err != nil {
		t.Fatal(err)
	}
	r.awaitOwnInstances(node, release)
	if r.endedFor(node, "was replaced") || r.endedFor(node, "no memory for its image") {
		t.Error("the old revision stopped before the new one ran")
	}
}

func TestSmallerSideOfASplitIsLoadedAgainAfterEachPause(t *testing.T) {
	r := newReleaseRig(t, local.Config{Sites: []int{2}, Args: []string{"--standby-mb=100"}}, 40) // for one image of the two
	r.fn.Idle = 2 * time.Second
	r.deploy()
	canary, err := r.Client().DeployShare(t.Context(), r.fn, r.module, new(int32(40)), nil)
	if err != nil {
		t.Fatal(err)
	}
	for burst := range 3 { // each of the two nodes could load it once
		clustertest.Eventually(t, func() error {
			for _, node := range r.Nodes {
				if burst > 0 && slices.ContainsFunc(r.status(node.Name).GetImages(), func(i *apiv1.Image) bool { return i.Snapshot == canary.Snapshot }) {
					return fmt.Errorf("%s keeps the second image of an idle function", node.Name)
				}
			}
			return nil
		})
		r.awaitAnswer("s0-n0", canary)
	}
}

// releaseSlowly deploys a revision that takes a node with the first at least so long to copy.
// Only what is new travels, so the link's rate goes by the data that the revision adds.
func (r *releaseRig) releaseSlowly(slow string, first *apiv1.Function, copySeconds float64) *apiv1.Function {
	links := r.links()
	setRate := func(bytes int64) {
		if err := links.SetNodeRate(slow, float64(bytes)*8/1e6/copySeconds); err != nil {
			r.t.Fatal(err)
		}
	}
	setRate(first.WireBytes)
	r.fn.Env["DATA_SEED"], r.fn.Env["HEAP_MB"] = "2", "32"
	second := r.deploy()
	setRate(second.WireBytes - first.WireBytes)
	return second
}

// The slow node is in the site of the first copy, and the second goes to another site.
func TestNodeThatRefreshesOutpaceIsNamedAndThenForwards(t *testing.T) {
	const slow = "s0-n2"
	r := newReleaseRig(t, fleet(3, 1), 8)
	first := r.deploy()
	r.hold(checkout, "s0-n0", slow)
	r.releaseSlowly(slow, first, 300)
	r.deploy() // so the first is not even kept for a rollback
	var newest *apiv1.Function
	for price := range 3 {
		var err error
		if newest, err = r.Client("s0-n0").Refresh(t.Context(), &apiv1.RefreshRequest{Function: checkout, Input: fmt.Appendln(nil, 7, 1000+price)}, nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, args := range [][]string{{"snapshot", checkout, "--wait", "3s"}, {"status"}} {
		// On a crowded machine the limit may have passed by now.
		if said, _ := r.command(args...); !strings.Contains(said, slow) && r.answer(slow) == first.Snapshot {
			t.Errorf("%v does not name %s, which still sells revision 1:\n%s", args, slow, said)
		}
	}
	clustertest.Eventually(t, func() error {
		if got := r.answer(slow); got == "" || got == first.Snapshot {
			return fmt.Errorf("%s answers from %.8q, after revision %d", slow, got, newest.Revision)
		}
		return nil
	})
}

// outpace has a node with a slow link begin to copy a second revision, and returns both.
func (r *releaseRig) outpace(slow string, copySeconds float64) (first, second *apiv1.Function) {
	first = r.deploy()
	r.hold(checkout, "s0-n0", slow)
	second = r.releaseSlowly(slow, first, copySeconds)
	clustertest.Eventually(r.t, func() error {
		if !r.hasImage(slow, second) {
			return fmt.Errorf("%s is not copying revision 2", slow)
		}
		return nil
	})
	time.Sleep(3 * time.Second) // a copy that has only just begun is given up
	return first, second
}

func (r *releaseRig) hasImage(node string, revision *apiv1.Function) bool {
	return slices.ContainsFunc(r.status(node).GetImages(), func(i *apiv1.Image) bool { return i.Snapshot == revision.Snapshot })
}

func (r *releaseRig) refresh(price int) *apiv1.Function {
	r.t.Helper()
	request := &apiv1.RefreshRequest{Function: checkout, Input: fmt.Appendln(nil, 7, price)}
	revision, err := r.Client("s0-n0").Refresh(r.t.Context(), request, nil)
	if err != nil {
		r.t.Fatal(err)
	}
	return revision
}

func TestNodeThatRefreshesOutpaceFinishesItsCopy(t *testing.T) {
	const slow = "s0-n2"
	r := newReleaseRig(t, fleet(3, 1), 8)
	first, second := r.outpace(slow, 12)
	numbers := map[string]int32{first.Snapshot: first.Revision, second.Snapshot: second.Revision}
	var newest *apiv1.Function
	for price, runs := 1000, first.Revision; runs == first.Revision; price++ {
		newest = r.refresh(price)
		numbers[newest.Snapshot] = newest.Revision
		time.Sleep(time.Second)
		if r.endedFor(slow, "was replaced") {
			t.Fatalf("%s stopped selling at revision %d", slow, newest.Revision)
		}
		for _, in := range r.status(slow).GetInstances() {
			if in.Ready {
				runs = max(runs, numbers[in.Snapshot])
			}
		}
	}
	// The node runs a replaced revision now, so the command must wait for one more copy.
	if said, err := r.command("traffic", checkout, fmt.Sprint(newest.Revision, "=100"), "--wait", "90s"); err != nil {
		t.Fatalf("traffic ended with %v:\n%s", err, said)
	}
	if got := r.answer(slow); got != newest.Snapshot {
		t.Errorf("%s answers from revision %d, after %d was confirmed", slow, numbers[got], newest.Revision)
	}
}

func TestCopyInHandIsNamedAndEndsWithARollback(t *testing.T) {
	const slow = "s0-n2"
	r := newReleaseRig(t, fleet(3, 1), 8)
	first, second := r.outpace(slow, 25)
	r.refresh(1000)
	clustertest.Eventually(t, func() error {
		if said, _ := r.command("status"); !strings.Contains(said, slow+" still serves revision 1 and revision 2") {
			return fmt.Errorf("status does not name the copy in hand:\n%s", said)
		}
		return nil
	})
	if said, err := r.command("rollback", checkout); err != nil {
		t.Fatalf("rollback ended with %v:\n%s", err, said)
	}
	r.links().SetNodeRate(slow, 10000) // a copy that went on would now be whole at once
	clustertest.Eventually(t, func() error {
		if got := r.answer(slow); got != first.Snapshot {
			t.Fatalf("%s answers from %.8q after the rollback", slow, got)
		}
		if r.hasImage(slow, second) {
			return fmt.Errorf("%s keeps the withdrawn image", slow)
		}
		return nil
	})
}

func TestCommandsNameASilentNodeThatMayStillSell(t *testing.T) {
	const away = "s1-n0"
	r := newReleaseRig(t, fleet(3, 1), 8)
	good, bad := r.deploy(), r.deploy()
	r.hold(checkout, "s0-n0", away)
	r.awaitOwnInstances(away, bad)
	if err := r.Node(away).Pause(); err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, func() error { // etcd may need a new leader
		_, err := r.Client("s0-n0").SetTraffic(t.Context(), checkout, map[int32]int32{bad.Revision: 100})
		return err
	})
	if said, err := r.command("rollback", checkout, "--wait", "5s"); err == nil || !strings.Contains(said, "is recorded") || !strings.Contains(said, away+" does not answer") {
		t.Errorf("rollback ended with %v:\n%s", err, said)
	}
	if said, err := r.command("snapshot", checkout); err != nil || !strings.Contains(said, "may still answer on") || !strings.Contains(said, away+" does not answer") {
		t.Errorf("snapshot ended with %v:\n%s", err, said)
	}
	if err := r.Node(away).Resume(); err != nil {
		t.Fatal(err)
	}
	if said, err := r.command("traffic", checkout, "1=100", "--wait", "90s"); err != nil {
		t.Fatalf("traffic ended with %v:\n%s", err, said)
	}
	if got := r.answer(away); got != good.Snapshot && got != "" {
		t.Errorf("%s answers from %.8q after the command succeeded", away, got)
	}
}
