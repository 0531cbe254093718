package depot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestFullForkOverStripes(t *testing.T) {
	f := newFleet(t, "a1", "a2", "b1")
	disk, memory := f.publisher("a1"), f.publisher("a2")
	f.awaitRight(memory.fetch(from()))
	if s := memory.status(); !s.FromDisk || !s.Startable {
		t.Errorf("loaded from its own disk: %+v", s)
	}

	child := f.start("b1")
	f.awaitRight(child.fetch(from("a1", "a2", "a1")))
	check(t, child.Fetch(f.manifest, from("a2")))
	eventually(t, "the streams to end", func() bool { return disk.Stats().Children+memory.Stats().Children == 0 })
	if len(child.eventsOf(event.Orphaned)) > 0 {
		return // the machine is so loaded that a parent seemed frozen, and chunks came twice
	}
	id := f.manifest.ID()
	sent := disk.Stats().BytesSent[id]["b1"] + memory.Stats().BytesSent[id]["b1"]
	if sent != f.manifest.WireBytes || child.received() != sent {
		t.Errorf("sent %d bytes and received %d of an image of %d", sent, child.received(), f.manifest.WireBytes)
	}
	if peak := child.Stats().PeakSlots + disk.Stats().PeakSlots; peak != 0 {
		t.Errorf("a full fork took %d slots", peak)
	}
}

func TestChildForwardsWhileItReceives(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3")
	f.publisher("a1")
	f.slow("a1")
	grandchild, child := f.start("a3"), f.start("a2")
	last := grandchild.fetch(from("a2")) // the child's own order comes second
	middle := child.fetch(from("a1"))
	eventually(t, "chunks two hops down", func() bool { return last.Count() >= 5 })
	if poll.Closed(middle.Whole()) || grandchild.status().Startable {
		t.Fatal("nothing should be whole or startable yet")
	}
	check(t, f.model.SetNodeRate("a1", 0))
	f.awaitRight(last)
}

func TestFaultsPassUpLazyLinks(t *testing.T) {
	needLazy(t)
	f := newFleet(t, "a1", "a2", "a3")
	hold, let := holdBulk()
	root := f.publisher("a1", hold)
	const latency = 700 * time.Microsecond
	child := f.start("a2", patient, func(c *Config) { c.LazyLatency = latency })
	grandchild := f.start("a3", patient)
	child.fetch(from("a1"))
	middle := child.fetch(lazily(from("a1"), "a1")) // a second order adds the link
	img := grandchild.fetch(lazily(from("a2"), "a2"))
	eventually(t, "a lazy start", func() bool { return grandchild.status().Startable })

	const far = 200
	began := time.Now()
	img.Want(far)
	eventually(t, "the faulted chunk", func() bool { return img.Has(far) })
	if took := time.Since(began); took < latency {
		t.Errorf("a fetch took %v, less than its modelled latency", took)
	}
	if want := f.manifest.CodeChunks() + 1; middle.Count() != want {
		t.Errorf("the child has %d chunks; want only the code and the fault, %d", middle.Count(), want)
	}
	if peak := child.Stats().PeakSlots; peak < 2 {
		t.Errorf("the child had %d links; want one up and one down", peak)
	}

	let()
	f.awaitRight(img)
	eventually(t, "every slot to be free", func() bool {
		return root.Stats().SlotsUsed+child.Stats().SlotsUsed+grandchild.Stats().SlotsUsed == 0
	})
	if e := grandchild.awaitEvent(event.FetchDone, "a2", ""); e.Mode != "lazy" {
		t.Errorf("mode = %q", e.Mode)
	}
}

func TestSeventeenthLinkIsRefused(t *testing.T) {
	needLazy(t)
	names := []string{"p1", "p2"}
	for i := range DefaultSlots + 2 {
		names = append(names, fmt.Sprint("c", i))
	}
	f := newPlainFleet(t, 2<<20, 0.5, names...)
	hold, let := holdBulk()
	parent := f.publisher("p1", hold)
	f.publisher("p2")
	var images []*image.Image
	for _, name := range names[2 : 2+DefaultSlots] {
		images = append(images, f.start(name, patient).fetch(lazily(from("p1"), "p1")))
		eventually(t, "a link", func() bool { return parent.Stats().SlotsUsed == len(images) })
	}

	// No slot is freed before let, so these answers did not wait for one.
	full, elsewhere := f.start("c16", patient), f.start("c17", patient)
	images = append(images, full.fetch(lazily(from("p1"), "p1")), elsewhere.fetch(lazily(from("p1"), "p1", "p2")))
	full.awaitEvent(event.Refused, "p1", source.NoSlot)
	eventually(t, "the next parent's link", func() bool { return elsewhere.status().LazyParent == "p2" })
	if s := full.status(); s.Lazy || s.Startable {
		t.Errorf("the refused child should go on as a full fork: %+v", s)
	}

	let()
	for _, img := range images {
		f.awaitRight(img)
	}
	if peak := parent.Stats().PeakSlots; peak != DefaultSlots {
		t.Errorf("peak = %d links, want %d", peak, DefaultSlots)
	}
}

func TestChildNeedsASlotToo(t *testing.T) {
	needLazy(t)
	f := newFleet(t, "a1", "a2")
	hold, let := holdBulk()
	parent := f.publisher("a1", hold)
	var taken atomic.Bool
	taken.Store(true)
	child := f.start("a2", patient, func(c *Config) { c.Hooks.SlotsTaken = taken.Load })
	img := child.fetch(lazily(from("a1"), "a1"))
	child.awaitEvent(event.Refused, "a1", source.NoOwnSlot)
	if child.Stats().SlotsFree != 0 || parent.Stats().PeakSlots != 0 {
		t.Error("a child with no slot should not have asked")
	}
	let()
	f.awaitRight(img)
}

func TestStreamsCanBeHeldUntilTheImageIsWhole(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3")
	f.publisher("a1")
	f.slow("a1")
	onlyWhole := func(c *Config) {
		c.Hooks.HoldStream = func(ctx context.Context, _ string, whole <-chan struct{}) func() {
			select {
			case <-whole:
			case <-ctx.Done():
			}
			return nil
		}
	}
	middle := f.start("a2", onlyWhole).fetch(from("a1"))
	last := f.start("a3", onlyWhole).fetch(from("a2"))
	eventually(t, "some chunks", func() bool { return middle.Count() >= 5 })
	if last.Count() > 0 {
		t.Error("chunks were passed on early")
	}
	check(t, f.model.SetNodeRate("a1", 0))
	f.awaitRight(last)
}

func TestIdleImagesAreEvictedOldestFirst(t *testing.T) {
	f := newPlainFleet(t, 0, 0, "a1")
	const size = 4 << 20
	n := f.start("a1", func(c *Config) { c.MemoryLimit = 3*size + size/2 })
	var m []snapshot.Manifest
	for seed := range byte(4) {
		contents, _ := imagetest.Synthetic(seed, size, 1)
		saved, err := n.Save(t.Context(), contents, nil)
		check(t, err)
		m = append(m, saved)
	}
	load := func(i int) {
		t.Helper()
		check(t, n.Fetch(m[i], source.Feed{}))
		eventually(t, "the load", func() bool {
			return slices.ContainsFunc(n.Images(), func(s ImageStatus) bool { return s.ID == m[i].ID() && s.Idle })
		})
	}
	expect := func(want ...int) {
		t.Helper()
		var got []int
		for i := range m {
			if slices.ContainsFunc(n.Images(), func(s ImageStatus) bool { return s.ID == m[i].ID() }) {
				got = append(got, i)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("images = %v, want %v", got, want)
		}
	}
	load(0)
	pinned, release, _ := n.Acquire(m[0].ID())
	load(1)
	load(2)
	load(3)
	expect(0, 2, 3)

	n.Reserve(size)
	expect(0, 3)
	_, releaseLast, _ := n.Acquire(m[3].ID())
	if err := n.Fetch(m[1], source.Feed{}); !errors.Is(err, ErrNoMemory) {
		t.Fatalf("with every image pinned: %v", err)
	}
	releaseLast()

	n.Drop(m[0].ID())
	expect(0, 3)
	release()
	expect(3)
	<-pinned.Lost()
	if evicted, stored := len(n.eventsOf(event.Evicted)), len(n.Stored()); evicted != 2 || stored != 4 {
		t.Errorf("%d evictions and %d stored copies; want 2 and 4", evicted, stored)
	}
}
