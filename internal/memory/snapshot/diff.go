package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"

	"github.com/forktree/forktree/internal/memory/delta"
)

// sampleChunks is how many of the changed chunks get deltas before it is known whether
// those are worth making. New data would cost seconds of a core, and save nothing.
const sampleChunks = 128

// A Base is a snapshot that has been indexed, so that others can be compared with it.
type Base struct {
	*Unpacked
	code, memory *delta.Index
}

// NewBase indexes a snapshot, which must stay in memory for as long as the base and its Diffs are used.
func NewBase(ctx context.Context, u *Unpacked) (*Base, error) {
	b := &Base{u, delta.NewIndex(u.Code), delta.NewIndex(u.Memory)}
	for _, index := range []*delta.Index{b.code, b.memory} {
		if err := inParallel(ctx, index.Parts(), func(part int) error { index.Add(part); return nil }); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *Base) index(code bool) *delta.Index {
	if code {
		return b.code
	}
	return b.memory
}

// A Diff is what two snapshots have in common.
type Diff struct {
	base          *Base
	next          *Sealed
	forward, back *draft
	runs          [][]delta.Run // by chunk of next
	alike         bool          // the sample showed that deltas are worth making
}

// A draft is a patch that is being made.
type draft struct {
	heads  []head
	order  []int
	deltas [][]byte // by chunk
	size   atomic.Int64
}

func newDraft(heads []head, order []int) *draft {
	return &draft{heads: heads, order: order, deltas: make([][]byte, len(heads))}
}

// offer keeps a chunk's delta if it is within the bounds, and reports whether it did.
func (d *draft) offer(i int, delta []byte) bool {
	if len(delta) > maxChunkDelta || d.size.Add(int64(len(delta))) > maxDeltas {
		return false
	}
	d.deltas[i] = delta
	return true
}

// absentFrom lists the chunks whose contents the other snapshot has nowhere, in sending order.
func (d *draft) absentFrom(other *draft) []int {
	has := make(map[digest]bool, len(other.heads))
	for _, h := range other.heads {
		has[h.contents()] = true
	}
	return slices.DeleteFunc(slices.Clone(d.order), func(i int) bool { return has[d.heads[i].contents()] })
}

func (d *draft) contents(base, next ID) Contents {
	list, deltas := make([]byte, 0, len(d.order)*patchEntrySize), make([]byte, 0, min(d.size.Load(), maxDeltas))
	for _, i := range d.order {
		list = binary.BigEndian.AppendUint32(append(list, d.heads[i][:]...), uint32(len(d.deltas[i])))
		deltas = append(deltas, d.deltas[i]...)
	}
	section := func(b []byte) *io.SectionReader { return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))) }
	return Contents{Runtime: patchRuntime, State: slices.Concat(base[:], next[:]), Code: section(list), Memory: section(deltas)}
}

// List returns a patch that has no base, and only names the snapshot's chunks and layers.
func (s *Sealed) List() Contents {
	list := newDraft(s.heads, s.Order()).contents(ID{}, s.manifest.ID())
	list.State, _ = binary.Append(list.State, binary.BigEndian, s.contents.Layers) // they have a fixed size
	return list
}

// Diff compares the base with its successor. It returns nil if a patch would save under a tenth of the bytes.
func (b *Base) Diff(ctx context.Context, next *Sealed) (*Diff, error) {
	heads, order := make([]head, b.Manifest.Chunks()), make([]int, b.Manifest.Chunks())
	for i := range heads {
		heads[i], order[i] = b.head(i), i
	}
	d := &Diff{b, next, newDraft(next.heads, next.Order()), newDraft(heads, order), make([][]delta.Run, len(next.heads)), false}
	var sample, rest []int
	changed := d.forward.absentFrom(d.back)
	for k, i := range changed {
		if k%(len(changed)/sampleChunks+1) == 0 {
			sample = append(sample, i)
		} else {
			rest = append(rest, i)
		}
	}
	whole := d.wireBytes(sample)
	err := d.makeDeltas(ctx, sample)
	if d.alike = err == nil && d.wireBytes(sample) < whole*3/4; d.alike {
		err = d.makeDeltas(ctx, rest)
	}
	if err != nil || d.wireBytes(changed) >= next.manifest.WireBytes*9/10 {
		return nil, err
	}
	return d, nil
}

// wireBytes returns what some changed chunks take to send, with the deltas that they have so far.
func (d *Diff) wireBytes(chunks []int) (total int64) {
	for _, i := range chunks {
		total += int64(cmp.Or(len(d.forward.deltas[i]), d.next.sealedSize(i)))
	}
	return total
}

func (d *Diff) makeDeltas(ctx context.Context, chunks []int) error {
	return inParallel(ctx, len(chunks), func(k int) error {
		w, i := workspaces.Get().(*workspace), chunks[k]
		defer workspaces.Put(w)
		plain, err := d.next.read(w, i)
		if err != nil || d.forward.size.Load() > maxDeltas {
			return err
		}
		code, offset, _ := d.next.manifest.Extent(i)
		runs := d.base.index(code).Match(plain, int(offset))
		if d.forward.offer(i, delta.Encode(plain, runs)) {
			d.runs[i] = runs
		}
		return nil
	})
}

// Forward returns the patch from the base to its successor.
func (d *Diff) Forward() Contents {
	return d.forward.contents(d.base.Manifest.ID(), d.next.manifest.ID())
}

// Back returns the patch that a rollback needs. It is made of the same runs, so nothing is searched again.
func (d *Diff) Back(ctx context.Context) (Contents, error) {
	runs, changed := d.runsByBaseChunk(), d.back.absentFrom(d.forward)
	if !d.alike {
		changed = slices.DeleteFunc(changed, func(i int) bool { return len(runs[i]) == 0 })
	}
	err := inParallel(ctx, len(changed), func(k int) error {
		i := changed[k]
		slices.SortFunc(runs[i], func(a, b delta.Run) int { return cmp.Compare(a.At, b.At) })
		d.back.offer(i, delta.Encode(d.base.chunk(i), runs[i]))
		return nil
	})
	return d.back.contents(d.next.manifest.ID(), d.base.Manifest.ID()), err
}

// runsByBaseChunk turns the runs round, and cuts them where the base's chunks end.
func (d *Diff) runsByBaseChunk() [][]delta.Run {
	turned := make([][]delta.Run, d.base.Manifest.Chunks())
	for i, runs := range d.runs {
		code, offset, _ := d.next.manifest.Extent(i)
		part := turned
		if !code {
			part = turned[d.base.Manifest.CodeChunks():]
		}
		for _, r := range runs {
			for n := r.From / ChunkSize; n*ChunkSize < r.From+r.Length; n++ {
				back := delta.Run{At: r.From - n*ChunkSize, Length: r.Length, From: int(offset) + r.At}
				part[n] = append(part[n], back.Within(0, ChunkSize))
			}
		}
	}
	return turned
}
