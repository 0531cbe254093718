package snapshot

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// packable returns chunks that all differ, and compress to half.
func packable(seed byte, chunks int) []byte {
	b := noise(seed, chunks*ChunkSize)
	for chunk := range slices.Chunk(b, ChunkSize) {
		clear(chunk[ChunkSize/2:])
	}
	return b
}

// A succession is a stored base of eight chunks, and the memory of a successor that has six of them, elsewhere, and two more.
type succession struct {
	base   *Unpacked
	path   string
	memory []byte
}

func newSuccession(t *testing.T) succession {
	sealed, base := unpackedOf(t, packable(1, 8))
	return succession{base, stored(t, sealed), slices.Concat(packable(2, 2), base.Memory[:6*ChunkSize])}
}

// donor is patient, so that nothing depends on the machine's speed. finish closes it, and returns what it reports.
func (s succession) donor(t *testing.T) (_ *Donor, finish func() error) {
	file, err := OpenFile(s.path, testKey)
	check(t, err)
	reported := make(chan error, 1)
	d := NewDonor(s.base, func() (*File, func(error)) { return file, func(err error) { file.Close(); reported <- err } })
	d.credit.Store(int64(time.Hour))
	return d, func() error { d.Close(); return <-reported }
}

// expectSame seals the successor, and makes it from a patch. A donor must change neither.
func (s succession) expectSame(t *testing.T, sealing, patching *Donor) (packedByPatch int64) {
	t.Helper()
	spool := NewSpool()
	spool.DrawOn(sealing)
	sealed, err := spool.Seal(t.Context(), Contents{Memory: section(s.memory)})
	check(t, err)
	want, next := unpackedOf(t, s.memory)
	if sealed.Manifest().ID() != want.Manifest().ID() {
		t.Fatal("the donor changed the snapshot")
	}
	_, err = VerifyFile(stored(t, sealed), testKey)
	check(t, err)

	var supply Supply
	supply.Add(next, Range{End: 8})
	supply.Donor = patching
	var made, packed atomic.Int64
	check(t, ApplyPatch(t.Context(), want.List().Code, nil, supply, want.Manifest(), func(c Chunk) error {
		if made.Add(1); !c.Raw() {
			packed.Add(1)
		}
		if !bytes.Equal(c.appendPacked(nil), chunk(t, want, c.Index)) {
			t.Errorf("chunk %d is not as it should be", c.Index)
		}
		return nil
	}))
	if made.Load() != 8 {
		t.Errorf("the patch made %d chunks of 8", made.Load())
	}
	return packed.Load()
}

func TestOnlyChunksThatTheDonorLacksAreCompressed(t *testing.T) {
	s := newSuccession(t)
	sealing, finishSealing := s.donor(t)
	patching, finishPatching := s.donor(t)
	if packed := s.expectSame(t, sealing, patching); sealing.packs.Load() != 2 || packed != 6 {
		t.Errorf("sealing compressed %d chunks, and the patch gave %d compressed; want 2 and 6", sealing.packs.Load(), packed)
	}
	check(t, errors.Join(finishSealing(), finishPatching()))
}

func TestDamageInADonorIsReportedAndNotPassedOn(t *testing.T) {
	s := newSuccession(t)
	content, err := os.ReadFile(s.path)
	check(t, err)
	content[len(content)/3] ^= 1
	check(t, os.WriteFile(s.path, content, 0o600))
	sealing, finishSealing := s.donor(t)
	patching, finishPatching := s.donor(t)
	s.expectSame(t, sealing, patching)
	for _, err := range []error{finishSealing(), finishPatching()} {
		if !errors.Is(err, ErrBadFile) {
			t.Errorf("the donor reported %v", err)
		}
	}
}

func TestSoundPayloadOfOtherBytesIsNotTaken(t *testing.T) {
	s := newSuccession(t)
	size := s.base.Manifest.SealSize()
	s.base.Seals = slices.Concat(s.base.Seals[size:], s.base.Seals[:size]) // each now names its neighbour's contents
	sealing, finishSealing := s.donor(t)
	patching, finishPatching := s.donor(t)
	if packed := s.expectSame(t, sealing, patching); packed != 0 {
		t.Errorf("the patch took %d payloads", packed)
	}
	check(t, errors.Join(finishSealing(), finishPatching()))
}

func TestDonorWhoseDiskHangsIsGivenUp(t *testing.T) {
	s := newSuccession(t)
	d := NewDonor(s.base, func() (*File, func(error)) { <-t.Context().Done(); return nil, nil })
	defer d.Close()
	d.credit.Store(int64(time.Millisecond))
	if s.expectSame(t, d, d); !d.spent.Load() {
		t.Error("it is still asked")
	}
}
