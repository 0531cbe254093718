package depot

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

var stepsOfStoring = []string{snapshot.StepCreated, snapshot.StepWritten, snapshot.StepSynced, snapshot.StepRenamed, snapshot.StepDirSynced}

func (p part) mustCrash(t *testing.T) {
	t.Helper()
	cmd := p.command(t)
	if out, _ := cmd.CombinedOutput(); !cmd.ProcessState.Sys().(syscall.WaitStatus).Signaled() {
		t.Fatalf("it did not crash: %s", out)
	}
}

func TestCrashAtEachStepOfChangingTheKey(t *testing.T) {
	for _, step := range stepsOfStoring {
		t.Run(step, func(t *testing.T) {
			dir := t.TempDir()
			_, path := saveUnderFormerKey(t, dir)
			part{Do: "rekey", Dir: dir, CrashAt: step}.mustCrash(t)
			d, err := Open(Config{Dir: dir, Keys: []snapshot.Key{newKey, formerKey}})
			check(t, err)
			defer d.Close()
			if _, err = snapshot.VerifyFile(path, newKey); err != nil || len(files(dir)) != 1 {
				t.Errorf("the next start left %v: %v", files(dir), err)
			}
		})
	}
}

// Neither copy is whole, so a crash that cost the intact chunks of one would lose the snapshot.
func TestCrashAtEachStepOfPiecingTwoCopiesTogether(t *testing.T) {
	for _, step := range stepsOfStoring {
		t.Run(step, func(t *testing.T) {
			f, dirs := newPlainFleet(t, 1<<20, 1, "a1", "a2"), map[string]string{"a1": t.TempDir(), "a2": t.TempDir()}
			m, path := saveUnderFormerKey(t, dirs["a1"])
			flipped, err := os.ReadFile(path)
			check(t, err)
			flipped[len(flipped)/4] ^= 1
			other := filepath.Join(dirs["a2"], "snapshots")
			check(t, errors.Join(os.Truncate(path, int64(len(flipped)*3/4)), os.Mkdir(other, 0o700), os.WriteFile(filepath.Join(other, filepath.Base(path)), flipped, 0o600)))
			open := func(name string) *Depot {
				d, peers, err := f.layout.open(Config{Node: name, Dir: dirs[name], Keys: []snapshot.Key{formerKey}})
				check(t, err)
				t.Cleanup(func() { d.Close(); peers.Close() })
				return d
			}
			if open("a2").Replicate(t.Context(), m, nil) == nil { // from then on it offers what it has
				t.Fatal("the second copy is not damaged")
			}
			part{Do: "salvage", Layout: f.layout, Name: "a1", Dir: dirs["a1"], CrashAt: step, Manifest: m.Marshal()}.mustCrash(t)
			d := open("a1")
			check(t, errors.Join(d.Replicate(t.Context(), m, []string{"a2"}), d.Verify(m.ID())))
		})
	}
}

func salvageAndCrash(p part) error {
	m, err := snapshot.ParseManifest(p.Manifest)
	if err != nil {
		return err
	}
	d, _, err := p.Layout.open(Config{Node: p.Name, Dir: p.Dir, Keys: []snapshot.Key{formerKey}, Hooks: crashAt(p.CrashAt)})
	if err != nil {
		return err
	}
	return d.Replicate(context.Background(), m, []string{"a2"})
}
