package faults_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const childNodes, clonesEach = 4, 52

// A brood is over 200 ready lazy clones that lack most of their pages, and can
// get them only from one parent. The snapshot's other holder is cut off.
type brood struct {
	*trial.Trial
	parent, otherHolder string
	reconnect           func()
	children            []string
	clones              []*apiv1.Instance
	buyers              *trial.Load
	offered             time.Time // just before their load began
}

func hatch(t *testing.T) *brood {
	const nodes = childNodes + 3
	cluster := fleet(nodes)
	cluster.Args = []string{fmt.Sprint("--room=", clonesEach)}
	b := &brood{parent: "s0-n6", Trial: start(t, withoutStandby(cluster), trial.Function{
		Name: checkout, Quota: nodes * clonesEach, HeapMB: 128,
		// A request may wait long for its pages without its instance being killed for that.
		Adjust: func(fn *manifest.Function) { fn.Timeout = 40 * time.Second },
	})}
	stored := b.Deploy(checkout, b.parent).StoredOn
	b.otherHolder = stored[1-slices.Index(stored, b.parent)]
	b.children = slices.DeleteFunc(b.Names(), func(n string) bool { return slices.Contains(stored, n) })[:childNodes]
	b.AwaitRights(checkout)
	b.reconnect = b.Partition(false, b.otherHolder)

	// The first clones get their code and the sample's pages. For the others,
	// which need no more, the link can be so slow that the rest takes minutes.
	b.Struck(check.SlowLink, b.parent)
	for _, step := range []struct{ mbit, clones int }{{30, childNodes}, {4, childNodes * clonesEach}} {
		if err := b.Links.SetNodeRate(b.parent, float64(step.mbit)); err != nil {
			t.Fatal(err)
		}
		request := trial.Hold(checkout, step.clones, b.children...)
		request.Mode = "lazy"
		b.Scale(request, b.children[0])
	}
	b.offered = time.Now()
	b.buyers = b.Offer(checkout, 40, b.children...)
	time.Sleep(time.Second) // for requests to be inside clones, waiting for pages

	b.clones = b.Instances(checkout, b.children...)
	for _, clone := range b.clones {
		if clone.Mode != "lazy" || !clone.Ready {
			t.Fatalf("not a ready lazy clone: %v", clone)
		}
	}
	for _, child := range b.children {
		if image := b.Status(child).Images[0]; image.Whole || !image.Lazy {
			t.Fatalf("%s should still be fetching lazily: %v", child, image)
		} else {
			t.Logf("%s has %d of %d chunks", child, image.ChunksHere, image.Chunks)
		}
	}
	if len(b.clones) < 200 {
		t.Fatalf("only %d clones", len(b.clones))
	}
	return b
}

func (b *brood) survivors() (count int) {
	for _, clone := range b.clones {
		if syscall.Kill(int(clone.Pid), 0) == nil {
			count++
		}
	}
	return count
}

func TestHundredsOfOrphansAreRescuedByAnotherHolder(t *testing.T) {
	b := hatch(t)
	b.Kill(b.parent)
	killedAt := time.Since(b.offered)
	b.reconnect()

	clustertest.Eventually(t, func() error {
		for _, child := range b.children {
			if images := b.Status(child).Images; len(images) == 0 || !images[0].Whole {
				return fmt.Errorf("%s's image is not whole", child)
			}
		}
		return nil
	})
	b.buyers.AwaitGood(80)
	if alive := b.survivors(); alive != len(b.clones) || len(b.Events(event.ImageLost)) > 0 || len(b.Events(event.Rescued)) == 0 {
		t.Errorf("%d of %d clones were rescued", alive, len(b.clones))
	}
	t.Logf("the buyers' requests ended as %v", b.buyers.Stop().Endings())
	// The news of a death takes time to cross a link. A gateway has it at the latest when it passes it on to a buyer.
	knewAt := map[string]time.Duration{}
	for _, r := range b.buyers.Stop() {
		if at, knew := knewAt[r.Node]; r.Code == "node_lost" && (!knew || r.Done < at) {
			knewAt[r.Node] = r.Done
		}
	}
	for _, r := range b.buyers.Stop() {
		// The parent may have been running some of them itself.
		if r.MayHaveRun && (r.Code != "node_lost" || r.Sent > min(max(killedAt, knewAt[r.Node]), killedAt+250*time.Millisecond)) {
			t.Fatalf("a request that was in a clone failed: %+v", r)
		}
	}
	// An error does not say which node was lost, so count that it was no child.
	for _, child := range b.children {
		var answered uint64
		for _, r := range b.buyers.Stop() {
			if strings.HasPrefix(r.Instance, child+"-") {
				answered++
			}
		}
		if ran := uint64(b.Status(child).Functions[checkout].Executed); ran != answered {
			t.Errorf("%s's clones ran %d requests, but buyers got %d answers from them", child, ran, answered)
		}
	}
}

func TestHundredsOfOrphansAreKilledWhenNoHolderIsLeft(t *testing.T) {
	b := hatch(t)
	restart := b.Kill(b.parent, b.otherHolder)
	b.reconnect()

	clustertest.Eventually(t, func() error {
		if alive := b.survivors(); alive > 0 {
			return fmt.Errorf("%d of %d clones live on without their pages", alive, len(b.clones))
		}
		return nil
	})
	// The buyers entered at nodes that no fault hit, so the checker excuses none.
	endings := b.buyers.Stop().Endings()
	t.Logf("the buyers' requests ended as %v", endings)
	if endings["instance_failed"] == 0 {
		t.Error("no request was inside a clone when it was killed")
	}

	if err := b.Links.SetNodeRate(b.parent, 0); err != nil {
		t.Fatal(err)
	}
	restart()
	b.Offer(checkout, 40, b.children...).AwaitGood(40)
}
