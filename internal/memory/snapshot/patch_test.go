package snapshot

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func unpackedOf(t testing.TB, memory []byte) (*Sealed, *Unpacked) {
	sealed, err := Seal(t.Context(), Contents{Memory: io.NewSectionReader(bytes.NewReader(memory), 0, int64(len(memory)))})
	check(t, err)
	u := &Unpacked{Manifest: sealed.Manifest(), Memory: memory}
	for i, h := range sealed.heads {
		u.Seals = sealed.tree.appendProof(append(u.Seals, h[:]...), i)
	}
	return sealed, u
}

func noise(seed byte, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func diffOf(t testing.TB, before, after []byte) (base, next *Unpacked, _ *Diff) {
	_, base = unpackedOf(t, before)
	sealed, next := unpackedOf(t, after)
	indexed, err := NewBase(t.Context(), base)
	check(t, err)
	diff, err := indexed.Diff(t.Context(), sealed)
	check(t, err)
	return base, next, diff
}

// edited returns a snapshot, and another with a few bytes changed in most chunks, one chunk replaced and two added.
func edited(t testing.TB) (base, next *Unpacked, _ *Diff) {
	before := slices.Concat(noise(1, 4*ChunkSize), make([]byte, 4*ChunkSize-100))
	after := slices.Concat(before, make([]byte, 2*ChunkSize))
	for _, offset := range []int{0, 3, 9, ChunkSize - 1, ChunkSize, 5*ChunkSize + 7, 9 * ChunkSize} {
		after[offset]++
	}
	copy(after[2*ChunkSize:], noise(2, ChunkSize))
	return diffOf(t, before, after)
}

func supplyOf(base *Unpacked) Supply {
	supply := Supply{Base: base}
	supply.Add(base, Range{End: base.Manifest.Chunks()})
	return supply
}

// made lists the chunks that a patch makes, having checked them.
func made(t *testing.T, patch Contents, from Supply, want *Unpacked) (chunks []int) {
	t.Helper()
	var mu sync.Mutex
	check(t, ApplyPatch(t.Context(), patch.Code, patch.Memory, from, want.Manifest, func(c Chunk) error {
		if !bytes.Equal(c.Payload, want.chunk(c.Index)) || !bytes.HasPrefix(want.Seals[c.Index*len(c.Seal):], c.Seal) {
			t.Errorf("chunk %d is not as it should be", c.Index)
		}
		mu.Lock()
		defer mu.Unlock()
		chunks = append(chunks, c.Index)
		return nil
	}))
	slices.Sort(chunks)
	return chunks
}

func patchBytes(patch Contents) int64 { return patch.Code.Size() + patch.Memory.Size() }

func TestPatchMakesAllButTheChunksThatChangedMost(t *testing.T) {
	base, next, diff := edited(t)
	patch := diff.Forward()
	if got := made(t, patch, supplyOf(base), next); len(got) != 9 || slices.Contains(got, 2) || patchBytes(patch) > 1000 {
		t.Errorf("a patch of %d bytes made chunks %v of 10", patchBytes(patch), got)
	}
}

func TestPatchesBothWaysFindBytesThatHaveMoved(t *testing.T) {
	before := noise(1, 300*ChunkSize)
	base, next, diff := diffOf(t, before, slices.Concat(before[1_000_008:], noise(2, 800), before[:1_000_000]))
	back, err := diff.Back(t.Context())
	check(t, err)
	for _, way := range []struct {
		patch    Contents
		from, to *Unpacked
	}{{diff.Forward(), base, next}, {back, next, base}} {
		got := made(t, way.patch, supplyOf(way.from), way.to)
		if len(got) != way.to.Manifest.Chunks() || patchBytes(way.patch) > 50_000 {
			t.Errorf("a patch of %d bytes made %d chunks of %d", patchBytes(way.patch), len(got), way.to.Manifest.Chunks())
		}
	}
}

func TestNewDataGetsNoPatch(t *testing.T) {
	if _, _, diff := diffOf(t, noise(1, 20*ChunkSize), noise(2, 20*ChunkSize)); diff != nil {
		t.Error("there is one")
	}
}

func TestListFindsChunksThatHaveMoved(t *testing.T) {
	files := slices.Concat(noise(1, 4*ChunkSize), make([]byte, 2*ChunkSize))
	_, base := unpackedOf(t, slices.Concat(noise(2, 2*ChunkSize), files))
	sealed, next := unpackedOf(t, slices.Concat(noise(3, 3*ChunkSize), files))
	for offered, want := range map[Range][]int{{0, 8}: {3, 4, 5, 6, 7, 8}, {3, 5}: {4, 5}} {
		var supply Supply
		supply.Add(base, offered)
		if got := made(t, sealed.List(), supply, next); !slices.Equal(got, want) {
			t.Errorf("chunks %v made %v, not %v", offered, got, want)
		}
	}
}

// No patch, and no wrong or rotten base, gives a chunk of anything but the snapshot asked for.
func FuzzApplyPatch(f *testing.F) {
	base, next, diff := edited(f)
	_, stranger := unpackedOf(f, bytes.Repeat([]byte("a stranger"), ChunkSize))
	rotten := *base
	rotten.Memory = noise(3, len(base.Memory))
	bases, patch := []*Unpacked{base, stranger, &rotten}, diff.Forward()
	list, _ := io.ReadAll(patch.Code)
	deltas, _ := io.ReadAll(patch.Memory)
	for which := range bases {
		f.Add(list, deltas, uint(which))
	}
	f.Add(list[:len(list)-1], deltas, uint(0))
	f.Add(list, deltas[:len(deltas)-1], uint(0))
	f.Fuzz(func(t *testing.T, list, deltas []byte, which uint) {
		from := supplyOf(bases[which%uint(len(bases))])
		_ = ApplyPatch(t.Context(), bytes.NewReader(list), bytes.NewReader(deltas), from, next.Manifest, func(c Chunk) error {
			if _, err := next.Manifest.Open(slices.Concat(c.Seal, c.Payload)); err != nil || !bytes.Equal(c.Payload, next.chunk(c.Index)) {
				t.Errorf("chunk %d is wrong: %v", c.Index, err)
			}
			return nil
		})
	})
}
