package depot

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func (n *node) path() string { return n.store.Path(n.fleet.manifest.ID()) }

func (n *node) flipStoredBit() {
	b, err := os.ReadFile(n.path())
	check(n.fleet.t, err)
	b[len(b)/2] ^= 1
	check(n.fleet.t, os.WriteFile(n.path(), b, 0o600))
}

func (n *node) expectGoodCopy() {
	t := n.fleet.t
	t.Helper()
	_, err := snapshot.VerifyFile(n.path())
	check(t, err)
	info, err := os.Stat(n.path())
	check(t, err)
	if got := n.Stored(); info.Mode() != 0o600 || !slices.Equal(got, []snapshot.ID{n.fleet.manifest.ID()}) {
		t.Errorf("mode %v, Stored() = %v", info.Mode(), got)
	}
}

func files(dir string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, "snapshots", "*"))
	return names
}

func TestReplicate(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a1", "a2", "a3", "a4", "dead")
	f.publisher("a1")
	overNetwork, fromMemory, alone := f.start("a2"), f.start("a3"), f.start("a4")
	check(t, overNetwork.Replicate(t.Context(), f.manifest, []string{"dead", "a1"}))
	overNetwork.expectGoodCopy()

	f.awaitWhole(fromMemory.fetch(from("a2")))
	check(t, fromMemory.Replicate(t.Context(), f.manifest, nil))
	fromMemory.expectGoodCopy()
	check(t, fromMemory.Remove(f.manifest.ID()))

	if err := alone.Replicate(t.Context(), f.manifest, []string{"dead"}); !errors.Is(err, link.ErrNoHolder) {
		t.Errorf("with no holder: %v", err)
	}
	for _, n := range []*node{fromMemory, alone} {
		if left := files(n.config.Dir); len(left)+len(n.Stored()) > 0 {
			t.Errorf("%s still has %v", n.config.Node, left)
		}
	}
}

func TestRottenCopyIsNotServedAndIsRebuilt(t *testing.T) {
	f := newFleet(t, "a1", "a2", "a3")
	rotten := f.publisher("a1")
	f.publisher("a2")
	rotten.flipStoredBit()
	f.awaitRight(f.start("a3").fetch(from("a1 a2")))
	eventually(t, "the copy to be disowned", func() bool { return len(rotten.Stored()) == 0 })
	check(t, rotten.Replicate(t.Context(), f.manifest, []string{"a3"}))
	rotten.expectGoodCopy()

	rotten.flipStoredBit()
	f.awaitRight(rotten.fetch(from("a2"))) // begins on its own disk, and ends on the network
	rotten.awaitEvent(event.FetchDone, "a2", "")
	if len(rotten.Stored()) > 0 {
		t.Error("a copy that failed to load still counts")
	}
}

func TestRestartTrustsOnlyWhatVerifies(t *testing.T) {
	f := newFleet(t, "a1")
	n := f.publisher("a1")
	restart := func() {
		n.stop()
		n = f.start("a1")
		eventually(t, "the check", func() bool { return len(n.Unverified()) == 0 })
	}
	restart()
	n.expectGoodCopy()
	n.flipStoredBit()
	restart()
	if len(n.Stored()) > 0 {
		t.Error("a corrupt copy counts after a restart")
	}
}

func TestCopyThatCannotBeOpenedAfterARestartStopsCounting(t *testing.T) {
	f := newFleet(t, "a1")
	n := f.publisher("a1")
	n.stop()
	// Root may read any file, but nobody can open a link to itself.
	if err := errors.Join(os.Remove(n.path()), os.Symlink(n.path(), n.path())); err != nil {
		t.Fatal(err)
	}
	n = f.start("a1")
	eventually(t, "the check", func() bool { return len(n.Verifying()) == 0 })
	if _, err := os.Lstat(n.path()); err != nil || len(n.Stored()) > 0 {
		t.Errorf("the copy counts, or is gone: %v", err)
	}
}

func TestCrashAtEachStepOfStoring(t *testing.T) {
	copiesAfter := map[string]int{
		snapshot.StepCreated: 0, snapshot.StepWritten: 0, snapshot.StepSynced: 0,
		snapshot.StepRenamed: 1, snapshot.StepDirSynced: 1,
	}
	for step, want := range copiesAfter {
		t.Run(step, func(t *testing.T) {
			dir := t.TempDir()
			cmd := part{Do: "crash", Dir: dir, CrashAt: step}.command(t)
			out, _ := cmd.CombinedOutput()
			if !cmd.ProcessState.Sys().(syscall.WaitStatus).Signaled() {
				t.Fatalf("it did not crash: %s", out)
			}
			d, err := Open(Config{Dir: dir})
			check(t, err)
			defer d.Close()
			eventually(t, "the check", func() bool { return len(d.Unverified()) == 0 })
			if len(d.Stored()) != want || len(files(dir)) != want {
				t.Errorf("stored %v in files %v; want %d", d.Stored(), files(dir), want)
			}
		})
	}
}

func crashAt(step string) Hooks {
	return Hooks{AtStep: func(label string) {
		if label == step {
			syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
	}}
}

func saveAndCrash(dir, step string) error {
	d, err := Open(Config{Dir: dir, Hooks: crashAt(step)})
	if err != nil {
		return err
	}
	contents, _ := imagetest.Synthetic(1, 1<<20, 0.5)
	_, err = d.Save(context.Background(), contents, nil)
	return err
}

const cannotMount = 3 // an exit status

func TestFullDisk(t *testing.T) {
	cmd := part{Do: "fill-disk", Dir: t.TempDir()}.command(t)
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	out, err := cmd.CombinedOutput()
	testenv.Need(t, cmd.ProcessState != nil && cmd.ProcessState.ExitCode() != cannotMount, "user namespaces, to mount a small disk")
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func saveOnSmallDisk(dir string) error {
	if syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=3m") != nil {
		os.Exit(cannotMount)
	}
	d, err := Open(Config{Dir: dir})
	if err != nil {
		return err
	}
	save := func(seed byte, size int) error {
		contents, _ := imagetest.Synthetic(seed, size, 1)
		_, err := d.Save(context.Background(), contents, nil)
		return err
	}
	if err := save(1, 1<<20); err != nil {
		return err
	}
	if err := save(2, 2<<20); !errors.Is(err, snapshot.ErrDiskFull) {
		return fmt.Errorf("want a full disk, got %v", err)
	}
	if len(files(dir)) != 1 || len(d.Stored()) != 1 {
		return fmt.Errorf("after the failure: files %v, stored %v", files(dir), d.Stored())
	}
	return errors.Join(d.Verify(d.Stored()[0]), save(3, 1<<20))
}
