package depot

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/memory/image/imagetest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

var formerKey, newKey = snapshot.Key{1}, snapshot.Key{2}

// saveUnderFormerKey leaves a copy of 2 MB in a data folder.
func saveUnderFormerKey(t *testing.T, dir string) (m snapshot.Manifest, path string) {
	d, err := Open(Config{Dir: dir, Keys: []snapshot.Key{formerKey}})
	check(t, err)
	defer d.Close()
	contents, _ := imagetest.Synthetic(1, 2<<20, 1)
	m, err = d.Save(t.Context(), contents, nil)
	check(t, err)
	return m, d.Path(m.ID())
}

func smallDisk(t *testing.T) string {
	dir := t.TempDir()
	check(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=3m"))
	t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

func TestFormerKeyIsNotNeededOnceTheDepotIsOpen(t *testing.T) {
	dir := t.TempDir()
	_, path := saveUnderFormerKey(t, dir)
	slowDisk := Hooks{AtStep: func(string) { time.Sleep(100 * time.Millisecond) }}
	d, err := Open(Config{Dir: dir, Keys: []snapshot.Key{newKey, formerKey}, Hooks: slowDisk})
	check(t, err)
	defer d.Close()
	_, err = snapshot.VerifyFile(path, newKey)
	check(t, err)
}

func TestDepotDoesNotOpenWhileACopyNeedsTheFormerKey(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	dir := smallDisk(t)
	_, path := saveUnderFormerKey(t, dir)
	if _, err := Open(Config{Dir: dir, Keys: []snapshot.Key{newKey, formerKey}}); !errors.Is(err, snapshot.ErrDiskFull) {
		t.Errorf("with no room to write the copy again: %v", err)
	}
	_, err := snapshot.VerifyFile(path, formerKey)
	check(t, err)
}

func TestDamagedCopyMakesRoomOnlyForOneThatCanBeHad(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	f := newFleet(t, "a1", "a2")
	dir := smallDisk(t)
	m, path := saveUnderFormerKey(t, dir)
	whole, err := os.ReadFile(path)
	check(t, errors.Join(err, os.Truncate(path, int64(len(whole)-1))))
	open := func(config Config) *Depot {
		config.Keys, config.Log = []snapshot.Key{formerKey}, slog.New(slog.DiscardHandler)
		d, peers, err := f.layout.open(config)
		check(t, err)
		t.Cleanup(func() { d.Close(); peers.Close() })
		return d
	}
	d := open(Config{Node: "a1", Dir: dir})
	replicate := func(ctx context.Context) error { return d.Replicate(ctx, m, []string{"a2"}) }
	if replicate(t.Context()) == nil || len(files(dir)) != 1 {
		t.Fatalf("a repair with no source left %v", files(dir))
	}

	other := filepath.Join(t.TempDir(), "snapshots")
	check(t, errors.Join(os.Mkdir(other, 0o700), os.WriteFile(filepath.Join(other, filepath.Base(path)), whole, 0o600)))
	open(Config{Node: "a2", Dir: filepath.Dir(other)})
	check(t, errors.Join(replicate(t.Context()), d.Verify(m.ID())))
}
