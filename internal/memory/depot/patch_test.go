package depot

import (
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// publishAfter saves the fleet's contents as base's successor on a1. It returns what tells a node of the patch.
func (f *fleet) publishAfter(a1 *node, base snapshot.Manifest) func(*Config) {
	saved, err := a1.SaveAfter(f.t.Context(), Former{Manifest: base}, f.contents, Watch{})
	check(f.t, err)
	if saved.Forward == nil {
		f.t.Fatal("no patch was made")
	}
	f.manifest = saved.Snapshot
	return func(c *Config) {
		c.Shortcuts = func(snapshot.ID, ...snapshot.Manifest) Shortcuts {
			return Shortcuts{Patches: []Patch{{*saved.Forward, []string{"a1"}}}}
		}
	}
}

// restart moves all of the fleet's memory, and makes a fifth of each chunk new.
func (f *fleet) restart() {
	copy(f.memory, f.memory[4096:])
	random := rand.NewChaCha8([32]byte{9})
	for chunk := range slices.Chunk(f.memory, snapshot.ChunkSize) {
		_, _ = io.ReadFull(random, chunk[:len(chunk)/5])
	}
}

func patchOf(n *node) snapshot.ID { return n.config.Shortcuts(snapshot.ID{}).Patches[0].Manifest.ID() }

func TestLargePatchComesFromTheParentAndNotFromTheStore(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "b1", "b2")
	a1 := f.publisher("a1")
	base := f.manifest
	f.restart()
	patched := f.publishAfter(a1, base)
	for _, hop := range [][2]string{{"a1", "b1"}, {"b1", "b2"}} {
		n := f.start(hop[1], patched)
		n.standBy(base, "a1")
		check(t, n.FetchSuccessor(f.manifest, from(hop[0])))
		f.awaitRight(n.fetch(from()))
		if senders := n.Stats().BytesReceived[patchOf(n)]; n.received() > 0 || len(senders) != 1 || senders[hop[0]] == 0 {
			t.Errorf("%s got %d bytes of the snapshot, and the patch from %v", hop[1], n.received(), senders)
		}
	}
}

func TestLostPatchOrRottenBaseCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(t *testing.T, a1, n *node, base snapshot.ID){
		"the patch is gone":    func(t *testing.T, a1, n *node, _ snapshot.ID) { check(t, os.Remove(a1.Path(patchOf(n)))) },
		"the patch is cut off": func(t *testing.T, a1, n *node, _ snapshot.ID) { check(t, os.Truncate(a1.Path(patchOf(n)), 1<<20)) },
		"the base has rotted": func(t *testing.T, _, n *node, base snapshot.ID) {
			unpacked, release, err := n.Peek(base).Unpacked()
			check(t, err)
			defer release()
			clear(unpacked.Memory[4<<20 : 6<<20])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "a1", "a2")
			a1 := f.publisher("a1")
			base := f.manifest
			f.restart()
			n := f.start("a2", f.publishAfter(a1, base))
			n.standBy(base, "a1")
			spoil(t, a1, n, base.ID())
			check(t, n.FetchSuccessor(f.manifest, from("a1")))
			f.awaitRight(n.fetch(from()))
			if n.received() == 0 {
				t.Error("nothing was fetched, so the damage hit nothing")
			}
		})
	}
}

func TestSecondCopyIsMadeFromAStoredBaseAndIsWholeWithoutIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "b1")
	a1 := f.publisher("a1")
	base := f.manifest
	f.restart()
	n := f.start("b1", f.publishAfter(a1, base))
	patch, err := a1.StoredManifest(patchOf(n))
	check(t, err)
	for _, m := range []snapshot.Manifest{base, patch, f.manifest} {
		check(t, n.Replicate(t.Context(), m, []string{"a1"}))
	}
	a1.stop()
	check(t, n.Remove(base.ID()))
	check(t, n.Remove(patch.ID()))
	check(t, n.Verify(f.manifest.ID()))
	f.awaitRight(n.fetch(from()))
	if n.received() > 0 {
		t.Errorf("%d bytes of the snapshot travelled", n.received())
	}
}

func TestRollbackToACachedRevisionIsPatchedAndNotRacedByTheNetwork(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2")
	a1 := f.publisher("a1")
	base := f.manifest
	f.restart()
	slowDisk := beforeReads(func() { time.Sleep(50 * time.Millisecond) })
	n := f.start("a2", f.publishAfter(a1, base), withCache, slowDisk, func(c *Config) { c.CacheLimit = 64 << 20 })
	n.standBy(base, "a1")
	check(t, n.Cache(f.manifest, from("a1"), nil, func() { t.Error("it was not cached") }))
	for began := time.Now(); !n.cache.Has(f.manifest.ID()); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("it is still not cached")
		}
	}
	check(t, n.FetchSuccessor(f.manifest, from("a1")))
	f.awaitRight(n.fetch(from()))
	if n.received() > 0 {
		t.Errorf("%d bytes of the snapshot travelled", n.received())
	}
}

func TestPublisherMakesItsImageFromThePatchWithoutReadingItsCopy(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1")
	a1 := f.publisher("a1")
	base := f.manifest
	f.awaitRight(a1.fetch(from()))
	f.restart()
	f.publishAfter(a1, base)(&a1.config)
	check(t, os.Truncate(a1.Path(f.manifest.ID()), 1<<20))
	f.awaitRight(a1.fetch(from()))
	if !a1.hasCopy(f.manifest.ID()) {
		t.Error("the copy was read, and so found to be cut off")
	}
}
