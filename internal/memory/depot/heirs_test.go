package depot

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// foresee waits until the node has touched memory for a snapshot's successor.
func (n *node) foresee(base snapshot.Manifest, wait time.Duration) {
	t := n.fleet.t
	t.Helper()
	// An image is whole a moment before its fetch has ended, and nothing is to be touched until then.
	eventually(t, "the fetch to end", func() bool { return len(n.eventsOf(event.FetchDone)) > 0 })
	n.Foresee(map[snapshot.ID]time.Duration{base.ID(): wait})
	eventually(t, "touched memory", func() bool { return n.Stats().ReserveMissingBytes == 0 })
	testenv.Need(t, n.Stats().ReserveBytes == base.MemoryBytes, "a kernel that can touch memory ahead")
}

func TestSuccessorTakesTheMemoryThatWasTouchedForIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "b1")
	a1 := f.publisher("a1")
	base := f.manifest
	f.restart()
	n := f.start("b1", f.publishAfter(a1, base))
	check(t, n.Fetch(base, from("a1")))
	n.foresee(base, time.Minute)
	n.Foresee(nil) // it has been published
	check(t, n.FetchSuccessor(f.manifest, from("a1")))
	if s := n.Stats(); s.ReserveBytes+s.ReserveMissingBytes != 0 {
		t.Errorf("the node still holds %d bytes, and means to touch %d", s.ReserveBytes, s.ReserveMissingBytes)
	}
	f.awaitRight(n.fetch(from()))
}

func TestMemoryForASuccessorGivesWayAndLapses(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "b1")
	f.publisher("a1")
	limit := 2*image.Footprint(f.manifest) + f.manifest.PackedBytes
	n := f.start("b1", func(c *Config) { c.MemoryLimit = limit })
	held := func() int64 { s := n.Stats(); return s.ReserveBytes + s.ReserveMissingBytes }
	if n.Foresee(map[snapshot.ID]time.Duration{f.manifest.ID(): time.Minute}); held() != 0 {
		t.Errorf("a node without the image holds %d bytes for its successor", held())
	}
	f.awaitRight(n.fetch(from("a1")))
	n.foresee(f.manifest, time.Minute)
	if n.Reserve(limit - image.Footprint(f.manifest)); held() != 0 || !n.status().Whole {
		t.Errorf("beside instances that take the rest it holds %d bytes, and has the image: %v", held(), n.status().Whole)
	}
	n.Reserve(0)
	n.foresee(f.manifest, time.Minute)
	n.Foresee(map[snapshot.ID]time.Duration{f.manifest.ID(): time.Millisecond})
	eventually(t, "the notice to lapse", func() bool { return held() == 0 })
}

func TestMemoryForASuccessorIsTouchedOnlyOnIdleCores(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "b1")
	f.publisher("a1")
	var idle, asked atomic.Int64
	n := f.start("b1", func(c *Config) { c.IdleCores = func() float64 { asked.Add(1); return float64(idle.Load()) } })
	f.awaitRight(n.fetch(from("a1")))
	n.Foresee(map[snapshot.ID]time.Duration{f.manifest.ID(): time.Minute})
	eventually(t, "a few looks at the cores", func() bool { return asked.Load() > 2 })
	if held := n.Stats().ReserveBytes; held != 0 {
		t.Errorf("it has touched %d bytes", held)
	}
	idle.Store(1024)
	n.foresee(f.manifest, time.Minute)
}

func TestSecondCopyIsMadeWhileTheFirstIsWritten(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "b1")
	b1, replicated := f.start("b1"), make(chan struct{})
	a1 := f.start("a1", func(c *Config) {
		c.Hooks.AtStep = func(label string) {
			if label == snapshot.StepWritten {
				<-replicated
			}
		}
	})
	saved, err := a1.SaveAfter(t.Context(), Former{}, f.contents, Watch{Offered: func(s Saved) {
		defer close(replicated)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if err := b1.Replicate(ctx, s.Snapshot, []string{"a1"}); err != nil || len(a1.Stored()) > 0 {
			t.Errorf("the second copy: %v; the first node stores %v", err, a1.Stored())
		}
	}})
	check(t, err)
	if id := saved.Snapshot.ID(); !slices.Contains(a1.Stored(), id) || b1.Verify(id) != nil {
		t.Error("the snapshot is not stored twice")
	}
}

func TestBasisOfAnOvertakenSnapshotIsNotUsedAndHoldsNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1")
	a1 := f.publisher("a1")
	free := a1.Available()
	for _, overtaken := range []bool{false, true} {
		prepared := Former{Manifest: f.manifest}
		basis, release := a1.Prepare(prepared, 0)
		if f.restart(); overtaken {
			f.publishAfter(a1, f.manifest)
			f.restart()
		}
		saved, err := a1.SaveAfter(t.Context(), Former{Manifest: f.manifest, Basis: basis}, f.contents, Watch{})
		check(t, err)
		release()
		if base, _, _ := saved.Forward.PatchEnds(); base != f.manifest.ID() {
			t.Errorf("overtaken %v: the patch is from %s", overtaken, base.Short())
		}
		f.manifest = saved.Snapshot
		eventually(t, "the base to be given back", func() bool { return a1.Available() == free })
	}
}
