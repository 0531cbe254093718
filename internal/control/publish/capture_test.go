package publish

import (
	"bytes"
	"crypto/rand"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// captureWithoutPatchBack makes a second release's snapshot. The disk takes the patch back only once thaw is called.
func (m *member) captureWithoutPatchBack(t *testing.T) (c captured, thaw func()) {
	heap := make([]byte, 50*snapshot.ChunkSize)
	rand.Read(heap)
	capture := func() captured {
		rand.Read(heap[:100])
		c, err := m.capture(t.Context(), manifest.NewCloned("shop"), catalog.Rollout{}, nil, func(runtime.Progress) (snapshot.Contents, io.Closer, error) {
			memory := io.NewSectionReader(bytes.NewReader(heap), 0, int64(len(heap)))
			return snapshot.Contents{Runtime: manifest.RuntimeWasm, Memory: memory}, io.NopCloser(nil), nil
		})
		must(t, err)
		return c
	}
	first, err := m.publishSaved(t, capture().snapshot)
	must(t, err)
	m.awaitListed(t, first.Stored...)
	var files atomic.Int32
	thawed := make(chan struct{})
	m.onDiskStep = func(label string) {
		if label == snapshot.StepCreated && files.Add(1) == 3 { // after the snapshot, and the patch to it
			<-thawed
		}
	}
	thaw = sync.OnceFunc(func() { close(thawed) })
	t.Cleanup(thaw)
	return capture(), thaw
}

func TestReleaseHasItsPatchBackThoughThatIsMadeLast(t *testing.T) {
	m := newPatientFleet(t, "a1", "b1")["a1"]
	c, thaw := m.captureWithoutPatchBack(t)
	thaw()
	published, err := m.publish(t.Context(), manifest.NewCloned("shop"), c, catalog.Rollout{}, nil)
	must(t, err)
	former, _ := published.Numbered(published.Former)
	view := catalog.ViewOf(map[string]catalog.Function{"shop": published})
	if ways := Shortcuts(view, "b1", former.Snapshot.ID(), nil); len(ways.Patches) != 1 {
		t.Errorf("%d patches lead to the revision before", len(ways.Patches))
	}
}

func TestDiskThatHangsOverThePatchBackHoldsUpNoRelease(t *testing.T) {
	m := newPatientFleet(t, "a1", "b1")["a1"]
	m.probeDisk = func() { <-t.Context().Done() }
	c, _ := m.captureWithoutPatchBack(t)
	m.onStep = func(label string) {
		if label == StepReplicated {
			m.timing.hung = 300 * time.Millisecond
		}
	}
	published, err := m.publish(t.Context(), manifest.NewCloned("shop"), c, catalog.Rollout{}, nil)
	must(t, err)
	if published.Snapshot.ID() != c.snapshot.ID() || published.Patch.Back != nil {
		t.Errorf("snapshot %s is published, with a patch back of %d bytes", published.Snapshot.ID().Short(), len(published.Patch.Back))
	}
}
