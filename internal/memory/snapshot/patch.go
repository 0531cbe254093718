package snapshot

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
)

// A patch lets a holder of one snapshot make the chunks of a similar one. For
// each chunk of the new snapshot, in sending order, it has
//
//	head | length of the edits (4 bytes) | edits
//
// and an edit is
//
//	offset in the chunk (2 bytes) | length less one (2) | the new bytes
//
// A chunk whose edits are left out can still be made, if the base has the same bytes
// in any place. That is how revisions share the files of their container images.
//
// A patch is only a hint. The heads give every chunk's proof, each chunk that is
// made is verified like one from the network, and the rest are fetched as usual.
//
// It is stored and sent as the memory of a small snapshot, whose state is the
// IDs of the two ends.
const (
	patchRuntime = "patch"
	editHeadSize = 4
	leftOut      = math.MaxUint32 // in place of a length

	// A patch comes from the two nodes that store it, while whole chunks come
	// down a tree. So large changes are left out.
	maxChunkEdits = ChunkSize / 4
	maxEdits      = 16 << 20

	// MaxPatchBytes bounds a patch, whatever the snapshot.
	MaxPatchBytes = maxEdits + MaxChunks*(headSize+4)
)

var errBadPatch = errors.New("the patch does not lead to this snapshot")

// A Holder lends a snapshot's chunks, which it has verified.
type Holder interface {
	Manifest() Manifest
	WithChunk(i int, use func(seal, payload []byte) error) error
}

// PatchEnds reports whether a manifest is a patch's, and between which snapshots.
func (m Manifest) PatchEnds() (base, next ID, ok bool) {
	if m.Runtime != patchRuntime || len(m.State) != 2*len(ID{}) || m.CodeBytes > 0 || m.MemoryBytes > MaxPatchBytes {
		return ID{}, ID{}, false
	}
	return ID(m.State), ID(m.State[len(ID{}):]), true
}

// Diff returns the patch from base to next.
func Diff(ctx context.Context, base Holder, next *File) (Contents, error) {
	var patch []byte
	var before, after [ChunkSize]byte
	budget := maxEdits
	for _, i := range next.Order() {
		err := next.WithChunk(i, func(c Chunk) error {
			plain, err := c.Plain(&after)
			if err == nil {
				err = readPlain(base, i, &before)
			}
			if err != nil {
				return err
			}
			patch = append(patch, c.Seal[:headSize]...)
			if edits := editsBetween(before[:len(plain)], plain); len(edits) > min(maxChunkEdits, budget) {
				patch = binary.BigEndian.AppendUint32(patch, leftOut)
			} else {
				patch = append(binary.BigEndian.AppendUint32(patch, uint32(len(edits))), edits...)
				budget -= len(edits)
			}
			return ctx.Err()
		})
		if err != nil {
			return Contents{}, err
		}
	}
	return patchContents(base.Manifest().ID(), next.Manifest().ID(), patch), nil
}

// List returns a patch that has no edits, and so can be made without its base.
func List(ctx context.Context, base ID, next *File) (Contents, error) {
	var patch []byte
	for _, i := range next.Order() {
		err := next.WithChunk(i, func(c Chunk) error {
			patch = binary.BigEndian.AppendUint32(append(patch, c.Seal[:headSize]...), leftOut)
			return ctx.Err()
		})
		if err != nil {
			return Contents{}, err
		}
	}
	return patchContents(base, next.Manifest().ID(), patch), nil
}

func patchContents(base, next ID, patch []byte) Contents {
	return Contents{
		Runtime: patchRuntime, State: slices.Concat(base[:], next[:]),
		Memory: io.NewSectionReader(bytes.NewReader(patch), 0, int64(len(patch))),
	}
}

// readPlain fills dst with a chunk, and with zeros where the snapshot has none.
func readPlain(from Holder, i int, dst *[ChunkSize]byte) error {
	m := from.Manifest()
	if i >= m.Chunks() {
		clear(dst[:])
		return nil
	}
	_, _, size := m.Extent(i)
	return from.WithChunk(i, func(seal, payload []byte) error {
		plain, err := Chunk{i, seal, payload, size}.Plain(dst)
		clear(dst[copy(dst[:], plain):])
		return err
	})
}

func editsBetween(before, after []byte) (edits []byte) {
	if bytes.Equal(before, after) {
		return nil
	}
	for start := 0; start < len(after); start++ {
		if before[start] == after[start] {
			continue
		}
		// A gap shorter than an edit's head is cheaper to send than to skip.
		last := start
		for i := start + 1; i < len(after) && i <= last+editHeadSize; i++ {
			if before[i] != after[i] {
				last = i
			}
		}
		edits = binary.BigEndian.AppendUint16(edits, uint16(start))
		edits = binary.BigEndian.AppendUint16(edits, uint16(last-start))
		edits, start = append(edits, after[start:last+1]...), last
	}
	return edits
}

func applyEdits(plain, edits []byte) error {
	for len(edits) > 0 {
		if len(edits) < editHeadSize {
			return errBadPatch
		}
		offset, size := int(binary.BigEndian.Uint16(edits)), int(binary.BigEndian.Uint16(edits[2:]))+1
		if edits = edits[editHeadSize:]; size > len(edits) || offset+size > len(plain) {
			return errBadPatch
		}
		copy(plain[offset:], edits[:size])
		edits = edits[size:]
	}
	return nil
}

// A patchEntry is a patch's part for one chunk.
type patchEntry struct {
	index       int
	from        int // the chunk of the base that the edits apply to, or -1 if they are left out
	head, edits []byte
}

// parsePatch returns an entry for each chunk, and the snapshot's tree.
func parsePatch(patch []byte, m Manifest) (entries []patchEntry, _ tree, _ error) {
	leaves := make([]digest, m.Chunks())
	for range leaves {
		if len(patch) < headSize+4 {
			return nil, nil, errBadPatch
		}
		head, index, size := patch[:headSize], binary.BigEndian.Uint32(patch), binary.BigEndian.Uint32(patch[headSize:])
		if patch = patch[headSize+4:]; index >= uint32(len(leaves)) || size != leftOut && int64(size) > int64(len(patch)) {
			return nil, nil, errBadPatch
		}
		e := patchEntry{index: int(index), from: -1, head: head}
		if leaves[index] = hash(head); size != leftOut {
			e.from, e.edits, patch = e.index, patch[:size], patch[size:]
		}
		entries = append(entries, e)
	}
	t := newTree(leaves, m.depth())
	if t.root() != m.Root {
		return nil, nil, errBadPatch
	}
	return entries, t, nil
}

// ApplyPatch passes add every chunk of m that the patch makes from base,
// verified, from several goroutines and roughly in sending order. A chunk's
// bytes are valid only during the call.
func ApplyPatch(ctx context.Context, patch []byte, base Holder, m Manifest, add func(Chunk) error) error {
	entries, tree, err := parsePatch(patch, m)
	if err != nil {
		return err
	}
	if entries, err = findMoved(entries, base); err != nil {
		return err
	}
	return inParallel(ctx, len(entries), func(k int) error {
		buf := chunkBuffers.Get().(*[maxStoredSize]byte)
		defer chunkBuffers.Put(buf)
		e := entries[k]
		c, err := e.make(tree.appendProof(append(buf[:0], e.head...), e.index), base, m)
		if err != nil {
			return err
		}
		return add(c)
	})
}

// findMoved looks in the base for the chunks that are left out, and drops the entries of those that it lacks.
func findMoved(entries []patchEntry, base Holder) ([]patchEntry, error) {
	isLeftOut := func(e patchEntry) bool { return e.from < 0 }
	if !slices.ContainsFunc(entries, isLeftOut) {
		return entries, nil
	}
	places := map[digest]int{}
	for i := range base.Manifest().Chunks() {
		err := base.WithChunk(i, func(seal, _ []byte) error {
			places[digest(seal[plainHashAt:])] = i
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for k, e := range entries {
		if i, found := places[digest(e.head[plainHashAt:])]; found && isLeftOut(e) {
			entries[k].from = i
		}
	}
	return slices.DeleteFunc(entries, isLeftOut), nil
}

// make appends the chunk's payload to its seal, and opens it.
func (e patchEntry) make(seal []byte, base Holder, m Manifest) (c Chunk, err error) {
	if len(e.edits) == 0 && e.from < base.Manifest().Chunks() {
		err = base.WithChunk(e.from, func(_, payload []byte) (err error) {
			c, err = m.Open(append(seal, payload...))
			return err
		})
		if !errors.Is(err, ErrBadChunk) { // as it is if the chunk has grown
			return c, err
		}
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	_, _, size := m.Extent(e.index)
	plain := w.plain[:size]
	if err := errors.Join(readPlain(base, e.from, &w.plain), applyEdits(plain, e.edits)); err != nil {
		return Chunk{}, err
	}
	_, packed := w.pack(plain)
	if c, err = m.Open(append(seal, packed...)); err != nil {
		return m.Open(append(seal, plain...)) // the publisher's version may compress differently
	}
	return c, nil
}
