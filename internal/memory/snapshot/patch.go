package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/delta"
)

// A patch lets a node make a snapshot's chunks from others that it holds. It is stored and
// sent as a small snapshot, whose state is the IDs of its base and of the snapshot that it
// leads to, and perhaps that one's layers. Its code lists that snapshot's chunks, in sending order:
//
//	head | length of the chunk's delta (4 bytes), or 0 if it has none
//
// and its memory is those deltas. A head names its chunk's contents, so a chunk can be taken from
// any place in any snapshot that has the same bytes. Only the deltas need the base.
//
// A patch is only a hint. The heads give every chunk's proof, each chunk that is
// made is verified like one from the network, and the rest are fetched as usual.
const (
	patchRuntime   = "patch"
	patchEndsSize  = 2 * len(ID{})
	patchEntrySize = headSize + 4

	maxChunkDelta = ChunkSize / 2
	// maxDeltas bounds a patch's deltas. The chunks that are left over travel whole.
	maxDeltas = 256 << 20
)

var errBadPatch = errors.New("the patch does not lead to this snapshot")

// Unpacked is a whole snapshot as it lies in memory.
type Unpacked struct {
	Manifest     Manifest
	Code, Memory []byte
	Seals        []byte // every chunk's, by index
}

func (u *Unpacked) part(code bool) []byte {
	if code {
		return u.Code
	}
	return u.Memory
}

func (u *Unpacked) chunk(i int) []byte {
	code, offset, size := u.Manifest.Extent(i)
	return u.part(code)[offset:][:size]
}

func (u *Unpacked) head(i int) head { return head(u.Seals[i*u.Manifest.SealSize():]) }

// contents names a chunk by its bytes alone.
func (h head) contents() digest { return digest(h[plainHashAt:]) }

// A Range is the chunks from First up to End.
type Range struct{ First, End int }

// A Supply is what a patch may draw on. The zero value is empty.
type Supply struct {
	Base   *Unpacked // the patch's own; without it the deltas are of no use
	Donor  *Donor    // for a sink that would have to compress plain chunks
	chunks map[digest][]byte
}

// Add offers some of a snapshot's chunks.
func (s *Supply) Add(u *Unpacked, chunks Range) {
	if s.chunks == nil {
		s.chunks = map[digest][]byte{}
	}
	for i := max(chunks.First, 0); i < min(chunks.End, u.Manifest.Chunks()); i++ {
		s.chunks[u.head(i).contents()] = u.chunk(i)
	}
}

// PatchEnds reports whether a manifest is a patch's, and between which snapshots. A mere list has no base.
func (m Manifest) PatchEnds() (base, next ID, ok bool) {
	if m.Runtime != patchRuntime || len(m.State) < patchEndsSize {
		return ID{}, ID{}, false
	}
	return ID(m.State), ID(m.State[len(ID{}):]), true
}

// LeadsTo reports whether the manifest is that of a patch to next which this version can apply.
func (m Manifest) LeadsTo(next Manifest) bool {
	_, id, ok := m.PatchEnds()
	return ok && m.CodeBytes == int64(next.Chunks())*patchEntrySize && m.MemoryBytes <= maxDeltas && id == next.ID()
}

// A patchEntry is a patch's part for one chunk.
type patchEntry struct {
	head  head
	index int
	delta span
}

// parsePatch returns an entry for each chunk, and the snapshot's tree.
func parsePatch(list io.ReaderAt, m Manifest) (entries []patchEntry, _ tree, _ error) {
	table := make([]byte, m.Chunks()*patchEntrySize)
	if n, err := list.ReadAt(table, 0); n < len(table) {
		return nil, nil, err
	}
	leaves := make([]digest, m.Chunks())
	var offset int64
	for row := range slices.Chunk(table, patchEntrySize) {
		e := patchEntry{head(row), int(binary.BigEndian.Uint32(row)), span{offset, int(binary.BigEndian.Uint32(row[headSize:]))}}
		if e.index >= len(leaves) || e.delta.size > maxChunkDelta {
			return nil, nil, errBadPatch
		}
		leaves[e.index], offset = hash(e.head[:]), offset+int64(e.delta.size)
		entries = append(entries, e)
	}
	t := newTree(leaves, m.depth())
	if t.root() != m.Root {
		return nil, nil, errBadPatch
	}
	return entries, t, nil
}

// ApplyPatch passes add every chunk of m that the patch makes from the supply, verified,
// from several goroutines and roughly in sending order. A chunk's bytes are valid only during
// the call. list and deltas read the patch's code and memory, and may wait for them to arrive.
func ApplyPatch(ctx context.Context, list, deltas io.ReaderAt, from Supply, m Manifest, add func(Chunk) error) error {
	entries, tree, err := parsePatch(list, m)
	if err != nil {
		return err
	}
	return inParallel(ctx, len(entries), func(k int) error {
		buf := chunkBuffers.Get().(*[maxStoredSize]byte)
		defer chunkBuffers.Put(buf)
		e := entries[k]
		code, _, size := m.Extent(e.index)
		seal := tree.appendProof(append(buf[:0], e.head[:]...), e.index)
		if sealed, given := from.Donor.appendPayload(seal, e.head.contents()); given {
			if c, err := m.Open(sealed); err == nil {
				return add(c)
			}
		}
		defer from.Donor.notePacked(time.Now())
		plain := buf[len(seal):][:size]
		switch same, held := from.chunks[e.head.contents()]; {
		case held:
			copy(plain, same)
		case e.delta.size == 0 || from.Base == nil:
			return nil
		default:
			if err := applyDelta(plain, from.Base.part(code), deltas, e.delta); err != nil {
				return err
			}
		}
		c, err := m.Open(buf[:len(seal)+size])
		if err != nil {
			return err
		}
		return add(c)
	})
}

func applyDelta(plain, base []byte, deltas io.ReaderAt, where span) error {
	buf := chunkBuffers.Get().(*[maxStoredSize]byte)
	defer chunkBuffers.Put(buf)
	if n, err := deltas.ReadAt(buf[:where.size], where.offset); n < where.size {
		return err
	}
	return delta.Apply(plain, base, buf[:where.size])
}
