package snapshot

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func write(t *testing.T, store *Store, s *Sealed, put func(*Writer, []byte) error) {
	w, err := store.Create(s.Manifest())
	check(t, err)
	defer w.Close()
	check(t, s.Each(t.Context(), func(sealed []byte) error { return put(w, sealed) }))
	check(t, w.Commit())
}

func TestCopyFromPlainChunksIsAsSmallAsTheFirst(t *testing.T) {
	s, _ := sample(t, 1, 300, 8*ChunkSize)
	store, err := OpenStore(t.TempDir(), nil, testKey)
	check(t, err)
	write(t, store, s, func(w *Writer, sealed []byte) error {
		c, err := s.Manifest().Open(sealed)
		check(t, err)
		plain, err := c.Plain(new([ChunkSize]byte))
		check(t, err)
		return w.Put(slices.Concat(c.Seal, plain))
	})
	check(t, store.Verify(t.Context(), s.Manifest().ID()))
	first, err := os.Stat(stored(t, s))
	check(t, err)
	second, err := os.Stat(store.Path(s.Manifest().ID()))
	if check(t, err); second.Size() != first.Size() {
		t.Errorf("the copy has %d bytes, and the first had %d", second.Size(), first.Size())
	}
}

func TestStoreOutlivesItsFolder(t *testing.T) {
	s, _ := sample(t, 1, 300, ChunkSize)
	dir := filepath.Join(t.TempDir(), "snapshots")
	store, err := OpenStore(dir, nil)
	check(t, errors.Join(err, os.RemoveAll(dir)))
	write(t, store, s, (*Writer).Put)
	check(t, store.Verify(t.Context(), s.Manifest().ID()))
}

func TestVerifyingReadsTheDiskAndNotItsCache(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	disk, dir := filepath.Join(t.TempDir(), "disk"), t.TempDir()
	check(t, exec.Command(testenv.Tool(t, "mkfs.ext4"), "-q", disk, "16M").Run())
	out, err := exec.Command(testenv.Tool(t, "mount"), "-o", "loop", disk, dir).CombinedOutput()
	testenv.Need(t, err == nil, "a loop device: "+string(out))
	defer syscall.Unmount(dir, syscall.MNT_DETACH)

	s, plain := sample(t, 1, 4*ChunkSize, 0)
	store, err := OpenStore(dir, nil)
	check(t, err)
	write(t, store, s, (*Writer).Put)
	check(t, store.Verify(t.Context(), s.Manifest().ID()))

	blocks, err := os.ReadFile(disk)
	check(t, err)
	device, err := os.OpenFile(disk, os.O_WRONLY, 0)
	check(t, err)
	_, err = device.WriteAt(make([]byte, 16), int64(bytes.Index(blocks, plain[ChunkSize:][:16])))
	check(t, errors.Join(err, device.Close()))
	if err := store.Verify(t.Context(), s.Manifest().ID()); !errors.Is(err, ErrBadFile) {
		t.Errorf("verifying a copy that has rotted on the disk: %v", err)
	}
}
