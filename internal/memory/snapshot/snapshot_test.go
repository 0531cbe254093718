package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
)

func section(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}

// sample has random code and a memory whose every other chunk compresses.
func sample(t testing.TB, seed byte, codeBytes, memoryBytes int) (s *Sealed, all []byte) {
	all = make([]byte, codeBytes+memoryBytes)
	rand.NewChaCha8([32]byte{seed}).Read(all)
	code, memory := all[:codeBytes], all[codeBytes:]
	for at := 0; at < len(memory); at += 2 * ChunkSize {
		clear(memory[min(at+100, len(memory)):min(at+ChunkSize, len(memory))])
	}
	s, err := Seal(context.Background(), Contents{
		Runtime: "test", Code: section(code), Memory: section(memory), State: []byte("globals"),
		Hot: []int64{3*ChunkSize + 5, -1, ChunkSize, 3 * ChunkSize, 1 << 40},
	})
	check(t, err)
	return s, all
}

func chunk(t testing.TB, s *Sealed, i int) []byte {
	b, err := s.AppendChunk(nil, i)
	check(t, err)
	return b
}

var testKey = Key{1}

func stored(t testing.TB, s *Sealed) (path string) {
	store, err := OpenStore(t.TempDir(), nil, testKey)
	check(t, err)
	w, err := store.Create(s.Manifest())
	check(t, err)
	defer w.Close()
	if s.Manifest().Chunks() > 0 && w.Commit() == nil {
		t.Fatal("committed a copy that has no chunks")
	}
	check(t, s.Each(context.Background(), w.Put))
	check(t, w.Commit())
	return store.Path(s.Manifest().ID())
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRoundTripThroughAFile(t *testing.T) {
	for _, size := range [][2]int{{0, 0}, {1, 0}, {0, ChunkSize}, {ChunkSize + 1, 6 * ChunkSize}, {100, 2*ChunkSize + 500}} {
		s, want := sample(t, 1, size[0], size[1])
		f, err := OpenFile(stored(t, s), testKey)
		check(t, err)
		defer f.Close()
		read, written := f.Manifest(), s.Manifest()
		read.Hot, written.Hot = nil, nil // advice, which is no part of a stored manifest
		if !reflect.DeepEqual(read, written) || !slices.Equal(f.Order(), s.Order()) {
			t.Fatalf("%v: the file has manifest %+v and order %v", size, f.Manifest(), f.Order())
		}
		var got []byte
		var wire int64
		for i := range f.Manifest().Chunks() {
			check(t, f.WithChunk(i, func(c Chunk) error {
				plain, err := c.Plain(new([ChunkSize]byte))
				got, wire = append(got, plain...), wire+int64(len(c.Seal)+len(c.Payload))
				return err
			}))
		}
		if !bytes.Equal(got, want) || wire != f.Manifest().WireBytes {
			t.Errorf("%v: wrong contents, or %d bytes on the wire and not %d", size, wire, f.Manifest().WireBytes)
		}
	}
}

func TestOrderIsCodeThenHotThenRest(t *testing.T) {
	s, _ := sample(t, 1, ChunkSize+1, 5*ChunkSize)
	if got, want := s.Order(), []int{0, 1, 5, 3, 2, 4, 6}; !slices.Equal(got, want) {
		t.Errorf("order = %v, want %v", got, want)
	}
}

// Stored copies and the catalog outlive a release, so the format must not drift.
func TestIDIsStable(t *testing.T) {
	s, _ := sample(t, 1, 2*ChunkSize+1, 0) // nothing compresses, so the codec's version does not matter
	const want = "deb92636e8a634485298fd467813fbc5f255701348fcabddb3697e74a492fe5d"
	if id, err := ParseID(want); err != nil || id != s.Manifest().ID() {
		t.Errorf("id = %s, want %s (%v)", s.Manifest().ID(), want, err)
	}
}

func TestDamagedChunksAreRejected(t *testing.T) {
	s, _ := sample(t, 1, 300, 3*ChunkSize)
	other, _ := sample(t, 2, 300, 3*ChunkSize)
	reject := func(what string, i int, sealed []byte) {
		t.Helper()
		if _, err := s.Manifest().Open(sealed); !errors.Is(err, ErrBadChunk) {
			t.Fatalf("chunk %d, %s: %v", i, what, err)
		}
	}
	for i := range s.Manifest().Chunks() {
		good := chunk(t, s, i)
		reject("of another snapshot", i, chunk(t, other, i))
		reject("extended", i, append(slices.Clone(good), 0))
		for at := 0; at < len(good); at += 1 + at/100 { // every byte of the seal, and samples of the rest
			reject("truncated", i, good[:len(good)-1-at])
			for bit := range 8 {
				good[at] ^= 1 << bit
				reject("with a flipped bit", i, good)
				good[at] ^= 1 << bit
			}
		}
	}
}

func TestDamagedFilesAreRejected(t *testing.T) {
	s, _ := sample(t, 1, 300, 2*ChunkSize)
	other, _ := sample(t, 2, 300, 2*ChunkSize)
	path := stored(t, s)
	good, err := os.ReadFile(path)
	check(t, err)
	reject := func(what string, b []byte) {
		t.Helper()
		check(t, os.WriteFile(path, b, 0o600))
		if _, err := VerifyFile(path, testKey); !errors.Is(err, ErrBadFile) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	swapped, err := os.ReadFile(stored(t, other))
	check(t, err)
	reject("another snapshot", swapped)
	reject("extended", append(slices.Clone(good), 0))
	for at := 0; at < len(good); at += 1 + at/200*at/4 {
		reject("truncated", good[:at])
		good[at] ^= 1
		reject("a flipped bit", good)
		good[at] ^= 1
	}
}

func FuzzParseManifest(f *testing.F) {
	s, _ := sample(f, 1, 300, ChunkSize)
	f.Add(s.Manifest().Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := ParseManifest(b); err == nil && !bytes.Equal(m.Marshal(), b) {
			t.Errorf("one manifest has two encodings: %+v", m)
		}
	})
}

func FuzzOpenChunk(f *testing.F) {
	s, _ := sample(f, 1, 300, 1000)
	f.Add(chunk(f, s, 0))
	f.Add(chunk(f, s, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := s.Manifest().Open(b); err == nil && !bytes.Equal(b, chunk(t, s, c.Index)) {
			t.Error("accepted a chunk that was never sealed")
		}
	})
}

func FuzzParseFile(f *testing.F) {
	s, _ := sample(f, 1, 300, 1000)
	good, err := os.ReadFile(stored(f, s))
	check(f, err)
	f.Add(good)
	f.Fuzz(func(t *testing.T, b []byte) {
		file, err := parseFile(bytes.NewReader(b), int64(len(b)), []Key{testKey})
		if err != nil || file.Verify(t.Context()) != nil {
			return
		}
		if file.Manifest().ID() == s.Manifest().ID() && len(b) != len(good) {
			t.Error("accepted a copy of the wrong length")
		}
	})
}

func BenchmarkOpen(b *testing.B) {
	s, _ := sample(b, 1, 0, 64<<20)
	m, raw := s.Manifest(), chunk(b, s, 1)
	b.SetBytes(ChunkSize)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := m.Open(raw); err != nil {
			b.Fatal(err)
		}
	}
}
