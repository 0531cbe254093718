package depot

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestGrandchildCompletesAfterTheRootIsKilled(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3", "b1")
	f.holders = []string{"a3", "a1", "b1"} // the child must not settle for its own descendant
	root := f.process("a1")
	f.publisher("b1")
	f.slow("a1")
	child, grandchild := f.start("a2", patient), f.start("a3", patient)
	middle, last := child.fetch(from("a1", "a1")), grandchild.fetch(from("a2"))
	eventually(t, "chunks two hops down", func() bool { return last.Count() >= 10 })

	check(t, root.Kill())
	f.awaitRight(last)
	f.awaitRight(middle)
	child.awaitEvent(event.Orphaned, "a1", "")
	child.awaitEvent(event.Rescued, "b1", "")
	if resent := child.received() - f.manifest.WireBytes; resent > f.manifest.WireBytes/2 {
		t.Errorf("%d bytes came twice; the fetch should have resumed", resent)
	}
}

// A stopped process still accepts connections, and a partition swallows them.
func TestSilentParentsAreLeft(t *testing.T) {
	needLazy(t)
	for _, how := range []string{"stopped", "cut off", "cut off one way"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "a1", "a2", "a3", "a4")
			parent := f.process("a1")
			hold, let := holdBulk()
			f.publisher("a2", hold)
			f.slow("a1")
			early, late := f.start("a3", patient), f.start("a4", patient)
			feed := lazily(from("a1 a2", "a1 a2"), "a1", "a2")
			img := early.fetch(feed)
			eventually(t, "a lazy start", func() bool { return early.status().Startable })

			if how == "stopped" {
				check(t, parent.Signal(syscall.SIGSTOP))
			} else {
				_, err := f.model.Partition([]string{"a1"}, how == "cut off one way")
				check(t, err)
			}
			const far = 200
			img.Want(far) // asked of the silent parent, so it must be asked again
			dialledLate := late.fetch(feed)
			early.awaitEvent(event.Orphaned, "a1", source.Frozen)
			eventually(t, "the fault's answer", func() bool { return img.Has(far) })
			eventually(t, "a link past the hanging dial", func() bool { return late.status().LazyParent == "a2" })
			let()
			f.awaitRight(img)
			f.awaitRight(dialledLate)
		})
	}
}

func TestCrawlingParentIsLeft(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2", "a3")
	f.publisher("a1")
	f.publisher("a2")
	f.slow("a1")
	child := f.start("a3")
	f.awaitRight(child.fetch(from("a1 a2")))
	child.awaitEvent(event.Orphaned, "a1", "")
	child.awaitEvent(event.FetchDone, "a2", "")
}

func TestFrozenChildLosesItsSlot(t *testing.T) {
	t.Parallel()
	needLazy(t)
	f := newFleet(t, "a1", "a2")
	hold, _ := holdBulk()
	parent, child := f.publisher("a1", hold), f.start("a2", patient)
	child.fetch(lazily(from("a1"), "a1"))
	eventually(t, "a lazy start", func() bool { return child.status().Startable })
	_, err := f.model.Partition([]string{"a2"}, false)
	check(t, err)
	eventually(t, "the slot", func() bool { s := parent.Stats(); return s.SlotsUsed+s.Children == 0 })
}

func TestNoHolderLosesTheWholeSubtree(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2", "a3", "a4")
	f.holders = []string{"a4", "a3", "a2", "a1"}
	for i := range 300 {
		f.holders = append(f.holders, fmt.Sprint("gone", i))
	}
	root := f.process("a1")
	f.slow("a1")
	nodes := []*node{f.start("a2"), f.start("a3"), f.start("a4")}
	images := []*image.Image{
		nodes[0].fetch(lazily(from("a1", "a1"), "a1")),
		nodes[1].fetch(lazily(from("a2 a1", "a2 a1"), "a2")),
		nodes[2].fetch(from("a3")),
	}
	eventually(t, "chunks three hops down", func() bool { return images[2].Count() >= 5 })

	check(t, root.Kill())
	for i, n := range nodes {
		n.awaitEvent(event.ImageLost, "", "")
		if err := images[i].Err(); !errors.Is(err, link.ErrNoHolder) {
			t.Errorf("Err() = %v", err)
		}
		if s := n.Stats(); len(n.Images()) > 0 || s.Orphans.Killed != 1 {
			t.Errorf("images %v and orphans %+v after the loss", n.Images(), s.Orphans)
		}
	}

	check(t, f.model.SetNodeRate("a1", 0))
	f.start("a1")
	f.awaitRight(nodes[2].fetch(from())) // afresh, and by the search alone
}

// Each is told to take everything from the other, which has nothing.
func TestCycleIsBroken(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2", "a3")
	f.holders = []string{"a2", "a3", "a1"}
	f.publisher("a1")
	one, other := f.start("a2").fetch(from("a3")), f.start("a3").fetch(from("a2"))
	f.awaitRight(one)
	f.awaitRight(other)
}

// No node has the whole image, but together they do.
func TestPartialHoldersCompleteEachOther(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2", "a3")
	f.holders = []string{"a2", "a3"}
	publisher := f.publisher("a1")
	whole := publisher.fetch(from())
	f.awaitWhole(whole)
	halves := []*image.Image{f.start("a2").fetch(from()), f.start("a3").fetch(from())}
	for i := range f.manifest.Chunks() {
		check(t, whole.WithChunk(i, func(seal, payload []byte) error {
			return halves[i%2].Put(append(append([]byte(nil), seal...), payload...))
		}))
	}
	f.awaitRight(halves[0])
	f.awaitRight(halves[1])
}

// The only other node has the code and little more, as an orphan would.
func TestNoCloneStartsOnAPartOfAnImageThatWasLostBefore(t *testing.T) {
	t.Parallel()
	needLazy(t)
	f := newFleet(t, "a1", "a2", "a3")
	whole := f.publisher("a1").fetch(from())
	f.awaitWhole(whole)
	partial, orphan := f.start("a2", patient), f.start("a3")
	_, err := f.model.Partition([]string{"a1"}, false)
	check(t, err)
	var part *image.Image
	add := func(chunks int) {
		if part == nil || part.Err() != nil {
			part = partial.fetch(from())
		}
		for i := range chunks {
			check(t, whole.WithChunk(i, func(seal, payload []byte) error { return part.Put(slices.Concat(seal, payload)) }))
		}
	}
	some, feed := f.manifest.CodeChunks()+8, lazily(from("a2"), "a2")
	add(some)
	first := orphan.fetch(feed)
	eventually(t, "a lazy start", func() bool { return orphan.status().Startable })
	eventually(t, "the loss", func() bool { return errors.Is(first.Err(), link.ErrNoHolder) && len(partial.Images()) == 0 })

	add(some)
	second := orphan.fetch(feed)
	eventually(t, "the same part", func() bool { return second.Count() == some && !orphan.status().LazyPending })
	if orphan.status().Startable {
		t.Error("clones may start again on a part that cannot be finished")
	}
	add(f.manifest.Chunks())
	f.awaitRight(second)

	// Once it has been whole, the next copy may be lazy again.
	eventually(t, "the loss to be forgotten", func() bool { return orphan.refuseLazy(f.manifest.ID()) == nil })
}
