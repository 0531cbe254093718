package snapshot

import (
	"context"

	"github.com/forktree/forktree/internal/memory/delta"
)

// PackBudget is what one core compresses in half a second. A release waits for that on two nodes, one after the other.
const PackBudget = 128 << 20

// SealAfter is Seal for a successor of the snapshot that base waits for, and may fail to give.
// It leaves new memory plain where compressing that would hold the release up for little.
func (spool *Spool) SealAfter(ctx context.Context, c Contents, base func(context.Context) (*Base, error)) (*Sealed, error) {
	budget := PackBudget * int64(workers(ctx))
	if sizeOf(c.Memory) > budget {
		b, err := base(ctx)
		spool.plainMemory = err == nil && b.betterPlain(c, spool.donor.Load(), budget)
	}
	return spool.Seal(ctx, c)
}

// betterPlain judges by a sample of the memory that the donor lacks. That must be over the budget, must shrink by
// less than half, and must travel as deltas, so that little but disks pay. See journal/decisions/quick-successors.md.
func (b *Base) betterPlain(c Contents, donor *Donor, budget int64) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	chunks := sizeOf(c.Memory) / ChunkSize
	stride := chunks/sampleChunks + 1
	var fresh, packed, deltas int64
	for i := int64(0); i < chunks; i += stride {
		plain := w.plain[:]
		if n, _ := c.Memory.ReadAt(plain, i*ChunkSize); n < ChunkSize {
			return false // sealing meets the error
		}
		if !donor.has(hash(plain)) {
			_, payload := w.pack(plain)
			fresh, packed = fresh+ChunkSize, packed+int64(len(payload))
			deltas += int64(len(delta.Encode(plain, b.memory.Match(plain, int(i*ChunkSize)))))
		}
	}
	return fresh*stride > budget && packed > fresh/2 && deltas < packed/4
}
