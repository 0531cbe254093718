package netns_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

const checkout = "checkout"

func (n *network) awaitWholeImages(snapshot string, nodes ...string) {
	n.t.Helper()
	clustertest.Eventually(n.t, func() error {
		for _, node := range nodes {
			whole := false
			for _, image := range n.Status(node).Images {
				whole = whole || image.Whole && image.Snapshot == snapshot
			}
			if !whole {
				return fmt.Errorf("%s lacks the image", node)
			}
		}
		return nil
	})
}

func TestImageEntersASiteOnce(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	n := start(t, []int{4, 4, 4}, trial.Function{Name: checkout, Quota: 48, HeapMB: 96})
	published := n.Deploy(checkout, "s0-n0")
	site := "s1"
	if slices.ContainsFunc(published.StoredOn, func(node string) bool { return n.Node(node).Site == site }) {
		site = "s2"
	}
	n.AwaitRights(checkout)

	before := n.bytesInto(site)
	buyers := n.Offer(checkout, 100)
	n.Scale(trial.Hold(checkout, len(n.Nodes), n.Names()...))
	n.awaitWholeImages(published.Snapshot, n.Names()...)
	images := float64(n.bytesInto(site)-before) / float64(published.WireBytes)
	buyers.AwaitGood(100) // by which time the nodes' events have come in

	// A child that leaves its parent for another site brings its stripe in again.
	moves := 0
	for _, e := range n.Events(event.Rescued) {
		if n.Node(e.Node).Site == site && n.Node(e.Event.Parent).Site != site {
			moves++
		}
	}
	t.Logf("%.3f images' worth of bytes entered a site for its four nodes, which turned to another site %d times", images, moves)
	if images < 1 || images > 1.25 {
		t.Error("the image should enter about once")
	}
	buyers.StopLossless()
}

func TestPromisesHoldThroughKernelPartitions(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	const quota = 14
	n := start(t, []int{3, 2, 2}, trial.Function{Name: checkout, Quota: quota, Service: 100 * time.Millisecond, Deadline: time.Second})
	snapshot := n.Deploy(checkout).Snapshot
	n.Scale(trial.Hold(checkout, quota, n.Names()...))
	n.awaitWholeImages(snapshot, n.Names()...)
	buyers := n.Offer(checkout, 200) // above what the quota can serve
	s0, s1, s2 := n.Names("s0"), n.Names("s1"), n.Names("s2")

	heal := n.cut(s2, slices.Concat(s0, s1))
	own := n.Offer(checkout, 10, s2...)
	newer := n.Deploy(checkout, "s0-n1").Snapshot
	own.AwaitGood(10)
	for _, r := range own.Stop() {
		if r.Instance != "" && (!strings.HasPrefix(r.Instance, "s2-") || r.Snapshot != snapshot) {
			t.Fatalf("an answer came through the partition: %+v", r)
		}
	}
	heal()

	for _, partition := range []func() (heal func()){
		// A site has two planners, and both reach every other site.
		func() func() { return n.cut(s0[:1], s0[1:]) },
		// One way, and so without acknowledgements either.
		func() func() { return n.drop(s0, slices.Concat(s1, s2)) },
		// Two sites see each other only through the third.
		func() func() { return n.cut(s0, s1) },
	} {
		heal := partition()
		var asking sync.WaitGroup
		for _, node := range []string{"s0-n0", "s0-n2", "s1-n1"} {
			asking.Go(func() { n.TryScale(trial.Hold(checkout, quota), node) })
		}
		asking.Wait()
		buyers.AwaitGood(300)
		heal()
	}

	restart := n.Kill("s0-n0")
	buyers.AwaitGood(100)
	restart()
	n.Scale(trial.Hold(checkout, quota))
	clustertest.Eventually(t, func() error {
		for _, instance := range n.Instances(checkout) {
			if instance.Snapshot != newer {
				return fmt.Errorf("%s still runs the old snapshot", instance.Node)
			}
		}
		return nil
	})
}
