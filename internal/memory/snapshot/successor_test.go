package snapshot

import (
	"slices"
	"testing"
)

// wordy returns chunks that all differ, and compress by a quarter.
func wordy(seed byte, chunks int) []byte {
	b := noise(seed, chunks*ChunkSize)
	for chunk := range slices.Chunk(b, ChunkSize) {
		clear(chunk[ChunkSize/4*3:])
	}
	return b
}

func TestMemoryIsLeftPlainOnlyIfMuchIsNewPacksPoorlyAndTravelsAsDeltas(t *testing.T) {
	moved := func(b []byte) []byte { return slices.Concat(b[4096:], b[:4096]) }
	poor, sparse := wordy(1, 8), wordy(1, 8)
	for chunk := range slices.Chunk(sparse, ChunkSize) {
		clear(chunk[ChunkSize/4:])
	}
	for name, c := range map[string]struct {
		before, after []byte
		budget        int64
		plain         bool
	}{
		"a heap that has moved": {poor, moved(poor), 4 * ChunkSize, true},
		"with cores to spare":   {poor, moved(poor), 8 * ChunkSize, false},
		"that packs well":       {sparse, moved(sparse), 4 * ChunkSize, false},
		"new data":              {poor, wordy(2, 8), 4 * ChunkSize, false},
		"mostly the donor's":    {poor, slices.Concat(moved(poor[:2*ChunkSize]), poor[2*ChunkSize:]), 4 * ChunkSize, false},
	} {
		_, u := unpackedOf(t, c.before)
		base, err := NewBase(t.Context(), u)
		check(t, err)
		if got := base.betterPlain(Contents{Memory: section(c.after)}, NewDonor(u, nil), c.budget); got != c.plain {
			t.Errorf("%s: left plain is %t", name, got)
		}
	}
}

func TestPlainSuccessorKeepsItsCodeAndTheDonorsChunksCompressed(t *testing.T) {
	s := newSuccession(t)
	donor, finish := s.donor(t)
	s.expectPlainSuccessor(t, donor)
	check(t, finish())
	s.expectPlainSuccessor(t, NewDonor(s.base, func() (*File, func(error)) { return nil, nil }))
}

func (s succession) expectPlainSuccessor(t *testing.T, donor *Donor) {
	spool, code := NewSpool(), packable(3, 1)
	spool.DrawOn(donor)
	spool.plainMemory = true
	sealed, err := spool.Seal(t.Context(), Contents{Code: section(code), Memory: section(s.memory)})
	check(t, err)
	file, err := OpenFile(stored(t, sealed), testKey)
	check(t, err)
	defer file.Close()
	var all []byte
	for i := range 9 {
		check(t, file.WithChunk(i, func(c Chunk) error {
			if fresh := i == 1 || i == 2; c.Raw() != fresh {
				t.Errorf("chunk %d: plain is %t", i, c.Raw())
			}
			plain, err := c.Plain(new([ChunkSize]byte))
			all = append(all, plain...)
			return err
		}))
	}
	if !slices.Equal(all, slices.Concat(code, s.memory)) {
		t.Error("the stored copy has other contents")
	}
}
