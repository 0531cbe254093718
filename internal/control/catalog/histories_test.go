package catalog

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// startAlone starts a voter's node with no voters named, and so as a lone voter.
func (p *process) startAlone() {
	voters := p.config.Voters
	p.config.Voters = nil
	p.start()
	p.config.Voters = voters
}

// runAlone has a voter run by itself, twice so that its term is high. It returns its catalog's epoch.
func (c *cluster) runAlone(p *process, publishes bool) (epoch string) {
	for i := range 2 {
		p.startAlone()
		p.await("open")
		if publishes && i == 1 {
			node := c.join("stray", p.config.Addr)
			node.publish(c.t, 1)
			epoch = node.View().Epoch
			node.stop()
		}
		p.kill()
	}
	return epoch
}

// release publishes through a node that then leaves, and returns a check that a catalog has that release.
func (c *cluster) release() (mustBeThere func()) {
	writer := c.join("writer")
	want := writer.publish(c.t, 1).Snapshot.ID()
	writer.stop()
	return func() {
		c.t.Helper()
		reader := c.join("writer")
		defer reader.stop()
		r, err := reader.read(patient(c.t), functionKey("f"))
		must(c.t, err)
		if f, _ := r.function("f"); f.Snapshot.ID() != want {
			c.t.Fatalf("the snapshot is %s, want %s", f.Snapshot.ID(), want)
		}
	}
}

// restartEach leaves all that was confirmed on every voter's disk.
func (c *cluster) restartEach() {
	for _, p := range c.voters {
		p.kill()
		c.start()
	}
}

// setAside lists the catalogs that a voter has set aside.
func (p *process) setAside() []string {
	folders, err := filepath.Glob(filepath.Join(p.config.Dir, "replaced/*"))
	must(p.t, err)
	return folders
}

// goBackTo puts a folder in the place of every voter's.
func (c *cluster) goBackTo(folder string) {
	c.killAll()
	for _, p := range c.voters {
		own := filepath.Join(p.config.Dir, "etcd")
		must(c.t, os.RemoveAll(own))
		must(c.t, os.CopyFS(own, os.DirFS(folder)))
	}
}

// movedTo returns a copy of from's disk for another voter.
func (d disk) movedTo(from, to *process) disk {
	moved := disk{}
	for path, content := range d {
		moved[to.config.Dir+strings.TrimPrefix(path, from.config.Dir)] = content
	}
	return moved
}

func TestFormerLoneVoterThatRanAloneAgainOutranksNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	founder := c.voters[0]
	c.runAlone(founder, false)
	old := founder.saveDisk()
	mustBeThere := c.start().release()
	c.killAll()
	founder.restoreDisk(old)
	c.runAlone(founder, true)
	c.start()
	mustBeThere()
	if len(founder.setAside()) != 1 {
		t.Error("what the voter confirmed by itself was not set aside")
	}
}

func TestDiskFromBeforeARestoreUndoesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0, "a").start()
	c.release()
	c.killAll()
	backup := c.voters[0].saveDisk()
	for range 4 { // each raises the term
		c.start().release()
		c.killAll()
	}
	a := c.start().resident("a")
	a.mustStart().stop()
	c.killAll()
	abandoned := c.voters[2].saveDisk()
	for _, p := range c.voters {
		p.restoreDisk(backup.movedTo(c.voters[0], p))
	}
	c.start()
	a.AcceptLoss = recall(a.PeersFile).Epochs.current()
	a.mustStart().stop()
	mustBeThere := c.release()
	c.killAll()
	c.voters[2].restoreDisk(abandoned)
	c.start()
	mustBeThere()
}

func TestVotersThatOnceRanAloneBecomeThreeWithTheOneThatWasUsed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	for i, p := range c.voters {
		c.runAlone(p, i == 1)
	}
	if got := c.start().join("reader").generation(t); got != 1 {
		t.Fatalf("generation %d, want 1", got)
	}
}

func TestTwoVotersWithAnotherCatalogReplaceTheThirdsOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	firstIsThere := c.release()
	node := c.join("node")
	epoch := node.View().Epoch
	node.stop()
	c.restartEach()
	c.killAll()
	third := c.voters[2]
	volume := third.saveDisk()
	for _, p := range c.voters {
		if len(p.setAside()) > 0 {
			t.Error("a plain restart set a catalog aside")
		}
		p.restoreDisk(nil)
	}
	secondIsThere := c.start().release()
	third.kill()
	third.restoreDisk(volume)
	third.start()
	third.await("v2 holds catalog " + epoch)

	third.kill()
	third.config.AcceptLoss = epoch
	c.start()
	secondIsThere()
	third.config.AcceptLoss = ""
	c.goBackTo(third.setAside()[0])
	c.start()
	firstIsThere()
}

func TestForcedLoneVoterKeepsWhatIsReadable(t *testing.T) {
	for name, readable := range map[string]bool{"from the database": true, "or else the files": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 0).start()
			lone, mustBeThere := c.voters[0], c.release()
			lone.kill()
			if lone.corrupt("checkpoint"); !readable {
				lone.corrupt("/db")
				lone.corrupt(".wal")
			}
			lone.config.Recover = true
			if c.start(); readable {
				mustBeThere()
			}
			if len(lone.setAside()) != 1 {
				t.Error("the damaged files are gone")
			}
		})
	}
}

func TestRunningNodePassesOverAVoterThatCameBackAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	stray := c.voters[0]
	node := c.join("node")
	stray.kill()
	want := node.publish(t, 1).Generation
	stray.restoreDisk(nil)
	stray.startAlone()
	stray.await("open")
	c.voters[1].kill()
	for range 3 * len(c.voters) { // so it has tried each server
		_, next := node.current.get()
		select {
		case <-next:
		case <-node.Done():
			t.Fatal(node.Err())
		}
	}
	stray.kill()
	c.start()
	if got := node.generation(t); got != want {
		t.Fatalf("generation %d, want %d", got, want)
	}
}

func TestNodeThatKnowsOnlyTheFirstVoterGoesOnWhenThereAreThree(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	first := c.voters[0]
	first.startAlone()
	first.await("open")
	for name := range first.config.Voters {
		if name != first.config.Name {
			c.join(name, first.config.Addr).stop()
		}
	}
	node := c.join("node", first.config.Addr)
	node.publish(t, 1)
	first.kill()
	c.start()
	node.publish(t, 1)
}

func TestVoterThatCannotWriteLetsTheOthersStart(t *testing.T) {
	t.Parallel()
	if !testenv.Isolated(t) {
		return
	}
	c := newCluster(t, 3, 0).start()
	mustBeThere, stuck := c.release(), c.voters[2]
	c.killAll()
	must(t, syscall.Mount(stuck.config.Dir, stuck.config.Dir, "", syscall.MS_BIND, ""))
	defer syscall.Unmount(stuck.config.Dir, syscall.MNT_DETACH)
	must(t, syscall.Mount("", stuck.config.Dir, "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY, ""))
	for _, p := range c.voters {
		p.start()
	}
	mustBeThere()
	stuck.await("open")
}

func TestLoneVoterStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	if !testenv.Isolated(t) {
		return
	}
	c := newCluster(t, 1, 0)
	voter := c.voters[0]
	must(t, os.MkdirAll(voter.config.Dir, 0o700))
	must(t, syscall.Mount("tmpfs", voter.config.Dir, "tmpfs", 0, "size=64m,mode=700"))
	defer syscall.Unmount(voter.config.Dir, syscall.MNT_DETACH)
	mustBeThere := c.start().release()
	c.killAll()
	filler := filepath.Join(voter.config.Dir, "filler")
	if os.WriteFile(filler, make([]byte, 64<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	bug := testenv.KnownBug(t, "J2049")
	voter.start()
	if voter.awaitAny("\nopen", "no space left"); !voter.isOpen() {
		bug.Errorf("the voter waits for room on its disk")
	}
	must(t, os.Remove(filler))
	mustBeThere()
}
