package depot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
)

// patchPatience is how long a patch is waited for before the whole image is
// fetched instead.
const patchPatience = 5 * time.Second

// SavePatch stores the patch from an image to a snapshot that is stored here.
// A node that stores the patch will Replicate that snapshot with it, if it can.
func (d *Depot) SavePatch(ctx context.Context, base *image.Image, next snapshot.ID) (snapshot.Manifest, error) {
	return d.savePatch(ctx, next, func(file *snapshot.File) (snapshot.Contents, error) { return snapshot.Diff(ctx, base, file) })
}

// SaveList is SavePatch for a base that need not be here, and of which only whole chunks are of use.
func (d *Depot) SaveList(ctx context.Context, base, next snapshot.ID) (snapshot.Manifest, error) {
	return d.savePatch(ctx, next, func(file *snapshot.File) (snapshot.Contents, error) { return snapshot.List(ctx, base, file) })
}

func (d *Depot) savePatch(ctx context.Context, next snapshot.ID, makePatch func(*snapshot.File) (snapshot.Contents, error)) (snapshot.Manifest, error) {
	defer cores.Hold()()
	file, err := d.store.Open(next)
	if err != nil {
		return snapshot.Manifest{}, err
	}
	defer file.Close()
	patch, err := makePatch(file)
	if err != nil {
		return snapshot.Manifest{}, err
	}
	return d.Save(ctx, patch, nil)
}

// baseLocked returns the whole image that an order's patch starts from, or nil.
func (d *Depot) baseLocked(o order) *entry {
	id, _, ok := o.patch.PatchEnds()
	if e := d.images[id]; ok && e != nil && e.image.Err() == nil && poll.Closed(e.image.Whole()) {
		return e
	}
	return nil
}

// patchCopy fills what it can of a stored copy with a patch that is stored here.
func (d *Depot) patchCopy(ctx context.Context, m snapshot.Manifest, w *snapshot.Writer) {
	for _, id := range d.Stored() {
		file, err := d.store.Open(id)
		if err != nil {
			continue
		}
		file.Close()
		baseID, next, ok := file.Manifest().PatchEnds()
		if !ok || next != m.ID() {
			continue
		}
		if base, done := d.find(baseID); base != nil {
			done(d.applyPatch(ctx, file.Manifest(), nil, base, m, w))
		}
	}
}

// applyPatch may fail at no cost but time: what the sink lacks is fetched afterwards.
func (d *Depot) applyPatch(ctx context.Context, patch snapshot.Manifest, holders []string, base snapshot.Holder, m snapshot.Manifest, sink link.Sink) error {
	content, err := d.readPatch(ctx, patch, holders)
	if err == nil {
		err = snapshot.ApplyPatch(ctx, content, base, m, sink.Add)
	}
	if err != nil && ctx.Err() == nil {
		d.config.Log.Warn("fetching a snapshot without its patch", "snapshot", m.ID().Short(), "err", err)
	}
	return err
}

func (d *Depot) readPatch(ctx context.Context, m snapshot.Manifest, holders []string) ([]byte, error) {
	buffer := &patchBuffer{manifest: m, content: make([]byte, m.MemoryBytes), have: snapshot.NewBitmap(m.Chunks())}
	if stored := d.copyOf(m.ID()); stored != nil {
		err := d.readCopy(ctx, stored, func(_ context.Context, file *watchedFile) (err error) {
			for _, i := range file.Order() {
				err = errors.Join(err, file.WithChunk(i, buffer.Add))
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("reading the patch: %v", err) // not wrapped, or the base would be blamed
		}
		return buffer.content, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patchPatience)
	defer cancel()
	return buffer.content, d.client.NewFetch(m, source.Feed{Stripes: [][]string{holders}}, buffer).Run(ctx)
}

// A patchBuffer is a link.Sink in ordinary memory.
type patchBuffer struct {
	manifest snapshot.Manifest

	mu      sync.Mutex // guards the fields below
	content []byte
	have    snapshot.Bitmap
	scratch [snapshot.ChunkSize]byte
}

func (b *patchBuffer) Add(c snapshot.Chunk) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	plain, err := c.Plain(&b.scratch)
	if err == nil {
		_, offset, _ := b.manifest.Extent(c.Index)
		copy(b.content[offset:], plain)
		b.have.Set(c.Index)
	}
	return err
}

func (b *patchBuffer) Bitmap() snapshot.Bitmap {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.have)
}
