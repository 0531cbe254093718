package publish

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// setDraining returns once every node has heard.
func (f fleet) setDraining(t *testing.T, names ...string) {
	for _, name := range names {
		must(t, f[name].config.Catalog.SetDraining(t.Context(), true))
		for _, node := range f {
			eventually(t, func() error {
				if m, _ := node.config.Catalog.View().Member(name); !m.Draining {
					return errors.New("not heard of yet")
				}
				return nil
			})
		}
	}
}

func (m *member) damage(t *testing.T, id snapshot.ID, chunk int) {
	path := m.config.Depot.Path(id)
	b, err := os.ReadFile(path)
	must(t, err)
	file, err := snapshot.OpenFile(path)
	must(t, err)
	defer file.Close()
	b[slices.Index(file.Order(), chunk)*snapshot.ChunkSize+snapshot.ChunkSize/2] ^= 1
	must(t, os.WriteFile(path, b, 0o600))
}

func (f fleet) awaitHolders(t *testing.T, m snapshot.Manifest, want ...string) {
	t.Helper()
	eventually(t, func() error {
		if got := f.holders(m); !slices.Equal(got, want) {
			return fmt.Errorf("stored on %v; want %v", got, want)
		}
		return nil
	})
}

func TestBothHoldersHandOverAtOnce(t *testing.T) {
	f := newFleet(t, "a1", "b1", "c1", "c2", "d1")
	for _, name := range []string{"c1", "c2", "d1"} {
		f[name].frozen.Store(true)
	}
	kept := []snapshot.Manifest{f["a1"].deploy(t).Snapshot, f["a1"].deploy(t).Snapshot}
	for _, node := range f {
		node.frozen.Store(false)
		node.timing.probe, node.timing.unreachable = defaultTiming.probe, defaultTiming.unreachable
	}
	f.setDraining(t, "a1", "b1", "c2")
	var both sync.WaitGroup
	for _, name := range []string{"a1", "b1"} {
		both.Go(func() {
			if err := f[name].HandOver(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	both.Wait()
	for _, m := range kept {
		r, _ := f["a1"].config.Catalog.View().Functions["shop"].RevisionOf(m.ID())
		if got := f.holders(m); !slices.Equal(r.Stored, []string{"c1", "d1"}) || !slices.Equal(got, []string{"a1", "b1", "c1", "d1"}) {
			t.Errorf("revision %d is listed on %v, and stored on %v", r.Number, r.Stored, got)
		}
	}

	f.setDraining(t, "c1")
	if err := f["c1"].HandOver(t.Context()); !errors.Is(err, errNoSuccessor) {
		t.Errorf("with one node left in service: %v", err)
	}
}

func TestDeployCountsADrainedNodeOnlyForWantOfOthers(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3", "b1")
	f["a1"].timing.probe, f["a1"].timing.unreachable = defaultTiming.probe, defaultTiming.unreachable
	f.setDraining(t, "a1", "b1")
	if got := f["a1"].deploy(t).Stored; !slices.Equal(got, []string{"a2", "a3"}) {
		t.Errorf("listed on %v", got)
	}
	f.setDraining(t, "a2")
	if got := f["a1"].deploy(t).Stored; len(got) != 2 || !slices.Contains(got, "a3") {
		t.Errorf("with one node in service, listed on %v", got)
	}
}

func TestDeployThatSleptThroughADrainChoosesAgain(t *testing.T) {
	f := newFleet(t, "a1", "b1")
	f["a1"].onStep = func(label string) {
		if label == StepReplicated {
			f.setDraining(t, "b1")
			must(t, f["b1"].HandOver(t.Context()))
		}
	}
	if _, err := f["a1"].publishSaved(t, f["a1"].save(t)); !errors.Is(err, catalog.ErrFenced) {
		t.Errorf("publishing on a node that had been drained meanwhile: %v", err)
	}
}

func TestCopyMovesToASecondSiteOnceThatAnswers(t *testing.T) {
	f := newFleet(t, "a1", "a2", "b1")
	f["b1"].frozen.Store(true)
	m := f["a1"].deploy(t).Snapshot
	f["a1"].awaitListed(t, "a1", "a2")
	f["a1"].run(t)
	f["a2"].run(t)
	f["b1"].frozen.Store(false)
	eventually(t, func() error {
		if got := f["a1"].config.Catalog.View().Functions["shop"].Stored; !slices.Contains(got, "b1") || !slices.Contains(f.holders(m), "b1") {
			return fmt.Errorf("listed on %v", got)
		}
		return nil
	})
}

func TestCopiesThatAreDamagedInDifferentChunksMakeAWholeOne(t *testing.T) {
	f := newFleet(t, "a1", "b1")
	m := f["a1"].deploy(t).Snapshot
	must(t, os.Truncate(f["a1"].config.Depot.Path(m.ID()), 3*snapshot.ChunkSize)) // which leaves the first two
	f["b1"].damage(t, m.ID(), 1)
	f["a1"].run(t)
	f["b1"].run(t)
	f.awaitHolders(t, m, "a1", "b1")
}

func TestCopiesThatAreDamagedAlikeAreRebuiltFromAThirdHolder(t *testing.T) {
	f := newFleet(t, "a1", "a2", "b1")
	m := f["a1"].deploy(t).Snapshot
	f["a2"].load(t, m)
	for _, name := range []string{"a1", "b1"} {
		f[name].damage(t, m.ID(), 2)
		f[name].run(t)
	}
	f.awaitHolders(t, m, "a1", "b1")
}

// The draining node dies while its successor is at a step, and its disk goes with it.
func TestDrainingNodeThatDiesAtAnyStepLeavesTwoCopiesInTheEnd(t *testing.T) {
	for _, step := range []string{StepMoving, StepAsked, StepStored} {
		t.Run(step, func(t *testing.T) {
			f := newFleet(t, "a1", "a2", "b1")
			f["a1"].timing.probe, f["a1"].timing.unreachable = defaultTiming.probe, defaultTiming.unreachable
			m := f["a1"].deploy(t).Snapshot
			f.setDraining(t, "a1")
			life, die := context.WithCancel(t.Context())
			defer die()
			f["a2"].onStep = func(label string) {
				if label == step {
					die()
				}
			}
			if f["a1"].HandOver(life) == nil {
				t.Fatal("the hand-over outlived its node")
			}
			f["a1"].frozen.Store(true)
			must(t, os.Remove(f["a1"].config.Depot.Path(m.ID())))
			f["a2"].run(t)
			f["b1"].run(t)
			f["b1"].awaitListed(t, "a2", "b1")
			f.awaitHolders(t, m, "a2", "b1")
		})
	}
}

func TestCopyThatCannotBeOpenedStopsCounting(t *testing.T) {
	t.Parallel()
	m := newFleet(t, "a1", "b1")["a1"]
	stored := m.deploy(t).Snapshot
	id := stored.ID()
	// Like a file on a failed disk, a socket can be described but not opened.
	path := m.config.Depot.Path(id)
	must(t, os.Remove(path))
	must(t, unix.Mknod(path, unix.S_IFSOCK|0o600, 0))
	m.shelf.adopt(id)
	if damage, err := m.shelf.ensure(t.Context(), stored, []string{"b1"}); damage == nil || err != nil {
		t.Fatalf("the keeper's look found %v, and ended with %v", damage, err)
	}
	must(t, m.config.Depot.Verify(id))
	must(t, os.Remove(path))
	must(t, unix.Mknod(path, unix.S_IFSOCK|0o600, 0))
	if err := m.shelf.verify(id); err == nil || len(m.config.Depot.Stored()) > 0 {
		t.Errorf("it counts after its check, which gave %v", err)
	}
}

func TestUnlistedCopyThatCannotBeOpenedStopsCounting(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2", "b1")
	stored, spare := f["a1"].deploy(t).Snapshot, f["a2"]
	must(t, spare.Store(t.Context(), stored, []string{"a1"}))
	path := spare.config.Depot.Path(stored.ID())
	must(t, os.Remove(path))
	must(t, unix.Mknod(path, unix.S_IFSOCK|0o600, 0))
	spare.shelf.adopt(stored.ID())
	spare.run(t)
	eventually(t, func() error {
		if spare.HasCopy(stored.ID()) || len(spare.Copies()) > 0 {
			return errors.New("it still counts")
		}
		return nil
	})
}

func TestPatchGoesToANodeThatHasItsBaseInMemory(t *testing.T) {
	f := newFleet(t, "a1", "b1", "b2", "b3", "b4")
	base := f["a1"].deploy(t).Revisions()[0]
	if got := f["a1"].quickestToPatch(t.Context(), "shop", base.Snapshot.ID()); !slices.Equal(got, base.Stored) {
		t.Errorf("with the base on disks alone it prefers %v; want %v", got, base.Stored)
	}
	other := "b1"
	if slices.Contains(base.Stored, other) {
		other = "b2"
	}
	unpin, err := f[other].Pin(t.Context(), base)
	must(t, err)
	defer unpin()
	if got := f["a1"].quickestToPatch(t.Context(), "shop", base.Snapshot.ID()); !slices.Equal(got, []string{other}) {
		t.Errorf("it prefers %v; want %s", got, other)
	}
}
