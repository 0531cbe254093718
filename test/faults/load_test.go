package faults_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// memoryMB is the memory of the node's own process, images left out.
func memoryMB(t *testing.T, n *local.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	found := regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		t.Errorf("the memory of %s cannot be read: %v", n.Name, err)
		return 0
	}
	kB, _ := strconv.Atoi(string(found[1]))
	return kB >> 10
}

func nodesMemoryMB(t *testing.T, tr *trial.Trial) (sum int) {
	for _, n := range tr.Nodes {
		sum += memoryMB(t, n)
	}
	return sum
}

// A slow machine makes each request hold its instance longer, so times are read from
// a pace, which a like function keeps meanwhile. What would slow both functions
// alike is for requireFullPace and TestThreeTimesTheLoadOnAPerfectMachine to find.
// Requests are large, so that any that were kept would show.
func TestThreeTimesTheLoadThatTheQuotaCanServe(t *testing.T) {
	const (
		quota, service, deadline = 8, 200 * time.Millisecond, 2 * time.Second
		capacity                 = quota * float64(time.Second) / float64(service)
		from, to                 = 5 * time.Second, 15 * time.Second
		requestKB                = 200
	)
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: quota, Service: service, Deadline: deadline, RequestKB: requestKB},
		trial.Function{Name: "pace", Quota: 1, Service: service, Deadline: 10 * time.Second, Unrecorded: true})
	tr.Deploy("pace")
	tr.Scale(trial.Hold("pace", 1, "s1-n1"))
	tr.Deploy(checkout)
	tr.Scale(trial.Hold(checkout, quota))
	paceURL := tr.Node("s1-n1").GatewayURL() + "/function/pace/"
	stopPace := keepPace(t, paceURL, service)
	buyers := tr.Offer(checkout, 3*capacity)
	time.Sleep(from)
	least := nodesMemoryMB(t, tr) // the deploys' garbage is still being returned, which could hide a leak
	for range (to - from) / time.Second {
		time.Sleep(time.Second)
		least = min(least, nodesMemoryMB(t, tr))
	}
	grownMB := nodesMemoryMB(t, tr) - least

	records, machine := buyers.Stop(), stopPace()
	between := func(from, to time.Duration) time.Duration {
		return machine.between(buyers.Start.Add(from), buyers.Start.Add(to))
	}
	var good float64
	var refusals []time.Duration
	for _, r := range records {
		switch {
		case r.Verdict != load.Correct && r.Code != "overloaded":
			t.Fatalf("overload must end in an answer or a refusal: %+v", r)
		case r.Done < from || r.Done >= to:
		case r.Verdict != load.Correct:
			refusals = append(refusals, between(r.Sent, r.Done))
		case between(r.Due, r.Done) <= deadline:
			good++
		}
	}
	// Below half speed it is more likely the pace that is broken.
	speed := float64(between(from, to)) / float64(to-from)
	if speed < 0.5 || len(refusals) == 0 {
		t.Fatalf("nothing can be judged at %.0f%% of full speed, with %d refusals", 100*speed, len(refusals))
	}
	slices.Sort(refusals)
	share, refusedIn := good/between(from, to).Seconds()/capacity, refusals[len(refusals)*9/10]
	refusedMB := len(refusals) * requestKB >> 10
	t.Logf("at %.1f%% of full speed: good answers at %.1f%% of capacity; nine in ten refusals within %v; memory grew by %d MB while %d MB were refused", 100*speed, 100*share, refusedIn, grownMB, refusedMB)
	if share <= 0.9 {
		t.Error("good answers should stay above 90% of capacity")
	}
	if refusedIn > deadline/4 {
		t.Error("the excess should be refused early")
	}
	if grownMB > refusedMB/2 {
		t.Error("memory should stay bounded")
	}
	requireFullPace(t, paceURL, service)
}

// Each node has memory for two of the four images, and the fleet has room for
// under half of the quotas' sum.
func TestFunctionsShareRoomAndEvictIdleImages(t *testing.T) {
	const room, limitMB = 3, 200
	cluster := fleet(3)
	cluster.Args = []string{fmt.Sprint("--room=", room), fmt.Sprint("--memory-limit-mb=", limitMB)}
	names := []string{"north", "east", "south", "west"}
	var functions []trial.Function
	for _, name := range names {
		functions = append(functions, trial.Function{Name: name, Quota: 6, HeapMB: 48, Adjust: func(fn *manifest.Function) {
			fn.Idle, fn.DirtyBudgetBytes = time.Second, 8<<20
		}})
	}
	tr := start(t, cluster, functions...)
	for _, name := range names {
		tr.Deploy(name)
	}
	withinLimits := func() {
		for _, node := range tr.Names() {
			if status := tr.Status(node); len(status.Instances) > room || status.Depot.ImageBytes > limitMB<<20 {
				t.Fatalf("%s has %d instances and %d MB of images", node, len(status.Instances), status.Depot.ImageBytes>>20)
			}
		}
	}
	// Two are busy at a time. The older gives way to the next, and the first comes back.
	older := tr.Offer(names[0], 100)
	for _, name := range append(names[1:], names[0]) {
		newer := tr.Offer(name, 100)
		for range 4 {
			newer.AwaitGood(50)
			withinLimits()
		}
		older.AwaitGood(50)
		t.Log(older.Stop().Endings())
		older = newer
	}
	if len(tr.Events(event.Evicted)) == 0 {
		t.Error("no image was evicted")
	}
}

func TestScalesInToMinAndToZeroAndBackUnderCurlAndWrk(t *testing.T) {
	curl, wrk := testenv.Tool(t, "curl"), testenv.Tool(t, "wrk")
	const order = `{"key": 42, "quantity": 2}`
	least := 2
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: 16, Unrecorded: true, Adjust: func(fn *manifest.Function) {
		fn.Min, fn.Idle = least, 2*time.Second
	}})
	url := tr.Node("s1-n1").GatewayURL() + "/function/checkout/"
	script := filepath.Join(t.TempDir(), "order.lua")
	if err := os.WriteFile(script, []byte("wrk.method = 'POST'\nwrk.body = '"+order+"'\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	run := func(program string, args ...string) string {
		out, err := exec.Command(program, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", program, err, out)
		}
		return string(out)
	}
	var rushes []time.Time
	for _, least = range []int{2, 0} {
		snapshot := tr.Deploy(checkout).Snapshot
		clustertest.Eventually(t, func() error { // as `forktree deploy` waits, since an idle node may clone the old image until then
			list, err := tr.Client().Revisions(t.Context(), checkout)
			if err != nil || len(list.Laggards) > 0 || len(list.Revisions) == 0 || list.Revisions[0].Snapshot != snapshot {
				return fmt.Errorf("the nodes have not followed the deploy: %v (%v)", list, err)
			}
			return nil
		})
		tr.AwaitInstances(checkout, least)
		for range 2 {
			if out := run(curl, "--silent", "--include", "--noproxy", "*", "--data", order, url); !strings.Contains(out, "Forktree-Snapshot: "+snapshot) {
				t.Errorf("with %d instances, curl got:\n%s", least, out)
			}
			rushes = append(rushes, time.Now())
			if out := run(wrk, "-t1", "-c12", "-d2s", "--timeout=20s", "-s", script, url); strings.Contains(out, "Non-2xx") || strings.Contains(out, "Socket errors") {
				t.Errorf("wrk saw errors:\n%s", out)
			}
			tr.AwaitInstances(checkout, least)
		}
	}
	census := tr.Verdict().Instances[checkout]
	for _, began := range rushes {
		if peak := census.Peak(began, began.Add(3*time.Second)); peak <= 2 {
			t.Errorf("wrk's twelve connections brought only %d instances", peak)
		}
	}
}

// The sample makes every fork slow here, as a starved machine would.
func TestBuyersWaitForASlowFirstInstance(t *testing.T) {
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: 32, Service: 400 * time.Millisecond})
	tr.Deploy(checkout)
	buyers := tr.Offer(checkout, 30)
	buyers.AwaitGood(60)
	buyers.StopLossless()
}
