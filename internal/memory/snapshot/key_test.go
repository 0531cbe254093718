package snapshot

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestCopyOpensOnlyUnderItsKey(t *testing.T) {
	s, plain := sample(t, 1, 300, 4*ChunkSize)
	path := stored(t, s)
	one, err := os.ReadFile(path)
	check(t, err)
	another, err := os.ReadFile(stored(t, s))
	check(t, err)
	if bytes.Contains(one, plain[len(plain)-16:]) || bytes.Contains(one, testKey[:]) || bytes.Contains(one, another[len(another)-32:]) {
		t.Error("a copy shows its contents or the key, or that another copy has the same")
	}
	for _, keys := range [][]Key{nil, {{2}}} {
		if _, err := VerifyFile(path, keys...); !errors.Is(err, ErrUnknownKey) {
			t.Errorf("with %d wrong keys: %v", len(keys), err)
		}
	}
}

// testdata/clear.snap was written before there was encryption.
func TestRekeyingLeavesASoundCopyAtEveryStep(t *testing.T) {
	m, err := VerifyFile("testdata/clear.snap", testKey)
	check(t, err)
	dir, keys := t.TempDir(), []Key{}
	path := filepath.Join(dir, m.ID().String()+fileSuffix)
	old, err := os.ReadFile("testdata/clear.snap")
	check(t, errors.Join(err, os.WriteFile(path, old, 0o600)))
	for _, key := range []Key{{2}, {3}} {
		keys = slices.Insert(keys, 0, key)
		commits := 0
		store, err := OpenStore(dir, func(step string) {
			if _, err := VerifyFile(path, keys...); err != nil {
				t.Errorf("a crash after %s: %v", step, err)
			}
			if step == StepDirSynced {
				commits++
			}
		}, keys...)
		check(t, err)
		check(t, errors.Join(store.Rekey(t.Context(), m.ID()), store.Rekey(t.Context(), m.ID())))
		_, withNew := VerifyFile(path, key)
		_, withOld := VerifyFile(path, keys[1:]...)
		if withNew != nil || withOld == nil || commits != 1 {
			t.Errorf("after %d rewrites the new key gives %v, and the old %v", commits, withNew, withOld)
		}
	}
}

// BenchmarkReadStored shows what decryption adds to serving from a stored copy.
func BenchmarkReadStored(b *testing.B) {
	s, plain := sample(b, 1, 0, 64<<20)
	for name, keys := range map[string][]Key{"clear": nil, "encrypted": {testKey}} {
		b.Run(name, func(b *testing.B) {
			store, err := OpenStore(b.TempDir(), nil, keys...)
			check(b, err)
			w, err := store.Create(s.Manifest())
			check(b, err)
			defer w.Close()
			check(b, errors.Join(s.Each(b.Context(), w.Put), w.Commit()))
			f, err := store.Open(s.Manifest().ID())
			check(b, err)
			defer f.Close()
			b.SetBytes(int64(len(plain)))
			for b.Loop() {
				for _, i := range f.Order() {
					check(b, f.WithChunk(i, func(Chunk) error { return nil }))
				}
			}
		})
	}
}
