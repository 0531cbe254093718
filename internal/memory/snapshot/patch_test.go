package snapshot

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
)

type fileHolder struct{ *File }

func (h fileHolder) WithChunk(i int, use func(seal, payload []byte) error) error {
	return h.File.WithChunk(i, func(c Chunk) error { return use(c.Seal, c.Payload) })
}

func fileOf(t testing.TB, memory []byte) *File {
	t.Helper()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	sealed, err := Seal(t.Context(), Contents{Memory: io.NewSectionReader(bytes.NewReader(memory), 0, int64(len(memory)))})
	check(err)
	store, err := OpenStore(t.TempDir(), nil)
	check(err)
	w, err := store.Create(sealed.Manifest())
	check(err)
	defer w.Close()
	check(sealed.Each(t.Context(), w.Put))
	check(w.Commit())
	file, err := OpenFile(store.Path(sealed.Manifest().ID()))
	check(err)
	t.Cleanup(func() { file.Close() })
	return file
}

// patched returns a snapshot, another with a few bytes changed in most chunks,
// one chunk replaced and two added, and the patch between them.
func patched(t testing.TB) (base fileHolder, next *File, patch []byte) {
	random := rand.NewChaCha8([32]byte{})
	before := make([]byte, 8*ChunkSize-100)
	random.Read(before[:4*ChunkSize])
	after := slices.Concat(before, make([]byte, 2*ChunkSize))
	for _, offset := range []int{0, 3, 9, ChunkSize - 1, ChunkSize, 5*ChunkSize + 7, 9 * ChunkSize} {
		after[offset]++
	}
	random.Read(after[2*ChunkSize:][:ChunkSize])
	base, next = fileHolder{fileOf(t, before)}, fileOf(t, after)
	contents, err := Diff(t.Context(), base, next)
	if err != nil {
		t.Fatal(err)
	}
	patch, _ = io.ReadAll(contents.Memory)
	return base, next, patch
}

func TestPatchMakesAllButTheChunksThatChangedMost(t *testing.T) {
	base, next, patch := patched(t)
	var made atomic.Int32
	err := ApplyPatch(t.Context(), patch, base, next.Manifest(), func(c Chunk) error {
		made.Add(1)
		return next.WithChunk(c.Index, func(want Chunk) error {
			if c.Index == 2 || !bytes.Equal(c.Seal, want.Seal) || !bytes.Equal(c.Payload, want.Payload) {
				t.Errorf("chunk %d is not as it should be", c.Index)
			}
			return nil
		})
	})
	if err != nil || made.Load() != 9 || len(patch) > 1000 {
		t.Errorf("a patch of %d bytes made %d chunks of 10: %v", len(patch), made.Load(), err)
	}
}

func TestListFindsChunksThatHaveMoved(t *testing.T) {
	files, pages := make([]byte, 6*ChunkSize), make([]byte, 5*ChunkSize)
	random := rand.NewChaCha8([32]byte{})
	random.Read(files[:4*ChunkSize])
	random.Read(pages)
	base, next := fileHolder{fileOf(t, slices.Concat(pages[:2*ChunkSize], files))}, fileOf(t, slices.Concat(pages[2*ChunkSize:], files))
	contents, err := List(t.Context(), base.Manifest().ID(), next)
	check(t, err)
	patch, _ := io.ReadAll(contents.Memory)
	var made atomic.Int32
	err = ApplyPatch(t.Context(), patch, base, next.Manifest(), func(Chunk) error { made.Add(1); return nil })
	if err != nil || made.Load() != 6 {
		t.Errorf("it made %d of the 6 chunks of files: %v", made.Load(), err)
	}
}

// No patch, and no wrong base, gives a chunk of anything but the snapshot asked for.
func FuzzApplyPatch(f *testing.F) {
	base, next, patch := patched(f)
	stranger := fileHolder{fileOf(f, bytes.Repeat([]byte("other"), ChunkSize))}
	f.Add(patch, false)
	f.Add(patch, true)
	f.Add(patch[:len(patch)-1], false)
	f.Fuzz(func(t *testing.T, patch []byte, wrongBase bool) {
		from := base
		if wrongBase {
			from = stranger
		}
		_ = ApplyPatch(t.Context(), patch, from, next.Manifest(), func(c Chunk) error {
			if _, err := next.Manifest().Open(slices.Concat(c.Seal, c.Payload)); err != nil {
				t.Error(err)
			}
			return nil
		})
	})
}
