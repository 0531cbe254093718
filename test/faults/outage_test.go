package faults_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

var etcdOutage = flag.Duration("etcd-outage", 12*time.Second, "the least time for which etcd stays down")

// stopEtcd keeps every etcd process of the cluster stopped, new ones too.
func stopEtcd(t *testing.T, tr *trial.Trial) (resume func()) {
	signal := func(s syscall.Signal) (count int) {
		paths, _ := filepath.Glob("/proc/[0-9]*")
		for _, path := range paths {
			pid, _ := strconv.Atoi(filepath.Base(path))
			group, _ := syscall.Getpgid(pid)
			if !slices.ContainsFunc(tr.Names(), func(n string) bool { return tr.Node(n).PID() == group }) {
				continue
			}
			if argv, _ := os.ReadFile(path + "/cmdline"); bytes.HasPrefix(argv, []byte("forktree-etcd\x00")) && syscall.Kill(pid, s) == nil {
				count++
			}
		}
		return count
	}
	if stopped := signal(syscall.SIGSTOP); stopped != 3 {
		t.Fatalf("found %d etcd processes; want 3", stopped)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var stopping sync.WaitGroup
	stopping.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			signal(syscall.SIGSTOP)
		}
	})
	return func() {
		cancel()
		stopping.Wait()
		signal(syscall.SIGCONT)
	}
}

func TestSalesAndScaleOutGoOnWhileEtcdIsDown(t *testing.T) {
	const quota = 24
	tr := start(t, withoutStandby(fleet(2, 2, 2)), trial.Function{Name: checkout, Quota: quota})
	tr.Deploy(checkout)
	steady := tr.Offer(checkout, 20, "s0-n0")
	steady.AwaitGood(20)
	tr.AwaitRights(checkout)

	resume := stopEtcd(t, tr)
	stopped := time.Now()
	spike := tr.Offer(checkout, 400)
	clustertest.Eventually(t, func() error {
		for _, site := range []string{"s0", "s1", "s2"} {
			rights := 0
			for _, node := range tr.Names(site) {
				rights += int(tr.Status(node).Functions[checkout].Rights)
			}
			if count := len(tr.Instances(checkout, tr.Names(site)...)); count < min(2, rights) {
				return fmt.Errorf("%s has not scaled out: it has %d instances and %d rights", site, count, rights)
			}
		}
		// What a site without rights cannot run, the others must.
		if count := len(tr.Instances(checkout)); count < 6 {
			return fmt.Errorf("the fleet has not scaled out: it has %d instances", count)
		}
		return nil
	})
	tr.Scale(trial.Hold(checkout, quota-4))
	// Only etcd can say that there is no such request.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := tr.Nodes[0].Client().GetScaleOut(ctx, &apiv1.GetScaleOutRequest{Id: "none"}); err == nil || strings.Contains(err.Error(), "on record") {
		t.Fatalf("etcd seems to be up: %v", err)
	}
	time.Sleep(time.Until(stopped.Add(*etcdOutage)))
	spike.AwaitGood(400)

	resume()
	awaitSnapshot(t, tr, tr.Deploy(checkout).Snapshot, quota-4)
	steady.StopLossless()
	t.Logf("%d requests in the spike", len(spike.StopLossless()))
}

// At rest the rights lie with the two nodes that hold the image. The planners
// would rather spread the instances, and must notice that they cannot.
func TestScaleUsesRightsWhereTheyLieWhileEtcdIsDown(t *testing.T) {
	const quota = 16
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: quota})
	tr.Deploy(checkout)
	buyers := tr.Offer(checkout, 50)
	buyers.AwaitGood(20)
	tr.AwaitRights(checkout)
	defer stopEtcd(t, tr)()
	tr.Scale(trial.Hold(checkout, 12))
	tr.Scale(trial.Hold(checkout, quota))
	buyers.StopLossless()
}

func TestSiteThatIsCutOffServesItsOwnBuyers(t *testing.T) {
	tr := start(t, withoutStandby(fleet(2, 2, 3)), trial.Function{Name: checkout, Quota: 28})
	tr.Deploy(checkout, "s0-n0")
	site := tr.Names("s2")
	tr.Scale(trial.Hold(checkout, 1, "s2-n1"))
	tr.AwaitRights(checkout)
	elsewhere := tr.Offer(checkout, 50, tr.Names("s0")...)

	heal := tr.Partition(false, site...)
	// Routes to other sites are given up within two seconds of silence.
	time.Sleep(2 * time.Second)
	own := tr.Offer(checkout, 250, site...) // more than its one instance can serve
	own.AwaitGood(500)
	newer := tr.Deploy(checkout, "s0-n0")
	own.AwaitGood(250)
	for _, r := range own.StopLossless() {
		if r.Instance != "" && !strings.HasPrefix(r.Instance, "s2-") {
			t.Fatalf("an answer came through the partition: %+v", r)
		}
	}

	own = tr.Offer(checkout, 50, site...)
	heal()
	clustertest.Eventually(t, func() error {
		if slices.ContainsFunc(tr.Instances(checkout), func(i *apiv1.Instance) bool { return i.Snapshot != newer.Snapshot }) {
			return fmt.Errorf("the old snapshot still runs")
		}
		return nil
	})
	own.StopLossless()
	elsewhere.AwaitGood(50)
}

func TestWholeClusterRestartsUnderLoad(t *testing.T) {
	const quota = 8
	tr, buyers := saturated(t, fleet(2, 2, 1), quota)
	for range 2 {
		published := tr.Deploy(checkout)
		tr.Kill(tr.Names()...)()
		buyers.AwaitGood(100)
		awaitSnapshot(t, tr, published.Snapshot, quota)
	}
}

func TestScaleRequestEndsWhenItsNodeAndItsPlannerDie(t *testing.T) {
	tr := start(t, fleet(3, 2, 2), trial.Function{Name: checkout, Quota: 42})
	tr.Deploy(checkout, "s1-n1")
	tr.AwaitRights(checkout)
	buyers := tr.Offer(checkout, 50)

	// The request cannot end before the freeze does.
	resume := tr.Pause("s2-n1")
	request := trial.Hold(checkout, 4, "s2-n1", "s0-n1")
	request.Id = "orphaned"
	results := make(chan *apiv1.ScaleOut, 1)
	go func() { results <- tr.TryScale(request, "s0-n2") }()
	clustertest.Eventually(t, func() error {
		_, err := tr.Node("s1-n0").Client().GetScaleOut(t.Context(), &apiv1.GetScaleOutRequest{Id: request.Id})
		return err
	})
	tr.Kill("s0-n2", "s0-n0")
	resume()
	if result := <-results; result.Outcome != apiv1.OutcomeReady {
		t.Errorf("the request ended as %v", result)
	}
	buyers.AwaitGood(50)
}

// Every node's disk fills up, etcd's included, and later has room again.
func TestFullDisksStopDeploysButNotSales(t *testing.T) {
	if t.Parallel(); !testenv.Isolated(t) {
		return
	}
	tr := trial.Start(t, trial.Config{Config: fleet(2, 2), Standby: standby(t), Functions: []trial.Function{{Name: checkout, Quota: 16}}})
	restart := tr.Kill(tr.Names()...)
	for _, n := range tr.Nodes {
		if err := syscall.Mount("tmpfs", n.Dir(), "tmpfs", 0, "size=256m,mode=700"); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { syscall.Unmount(n.Dir(), syscall.MNT_DETACH) })
	}
	restart()
	defer tr.Verdict() // while the disks are mounted
	first := tr.Deploy(checkout)
	tr.AwaitRights(checkout)
	buyers := tr.Offer(checkout, 100)
	buyers.AwaitGood(50)

	filler := func(node string) string { return filepath.Join(tr.Node(node).Dir(), "filler") }
	fill := func(nodes ...string) {
		for _, node := range nodes {
			if err := os.WriteFile(filler(node), make([]byte, 257<<20), 0o600); err == nil {
				t.Fatalf("%s's disk is not full", node)
			}
		}
	}
	// With room on one disk, the first copy can be made but not the second.
	for _, full := range [][]string{{"s0-n1", "s1-n0", "s1-n1"}, {"s0-n0"}} {
		fill(full...)
		if _, err := tr.TryDeploy(checkout, "s0-n0"); err == nil || !strings.Contains(err.Error(), "disk") {
			t.Errorf("a deploy with the disks of %v full: %v", full, err)
		}
	}
	// The request's own record may be the write that stops etcd. Rights that are
	// changing hands just then are nobody's, but all the others must be used.
	result, usable := tr.TryScale(trial.Hold(checkout, 12)), 0
	for _, node := range tr.Names() {
		state := tr.Status(node).Functions[checkout]
		usable += int(state.Rights - state.RightsLeaving)
	}
	t.Logf("%d rights were usable; the request ended as %v", usable, result)
	if int(result.Ready) < min(usable, 12) {
		t.Error("usable rights were left idle")
	}
	if slices.ContainsFunc(tr.Instances(checkout), func(i *apiv1.Instance) bool { return i.Snapshot != first.Snapshot }) {
		t.Error("a deploy that failed took effect")
	}

	for _, node := range tr.Names() {
		os.Remove(filler(node))
	}
	awaitSnapshot(t, tr, tr.Deploy(checkout).Snapshot, 12)
	buyers.StopLossless()
}
