package depot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// Every chunk verifies by itself, so copies that are damaged in different places add
// up to a whole one. A node that is rebuilding its copy fetches only what that lacks,
// and meanwhile offers what it has to the others.

// surveyDamage notes which chunks of a bad copy are intact, and reports whether any is.
// The caller has the copy's lock.
func (d *Depot) surveyDamage(ctx context.Context, id snapshot.ID) bool {
	var intact snapshot.Bitmap
	if file, err := d.store.OpenDamaged(id); err == nil {
		intact = file.Intact(ctx)
		file.Close()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if intact.Count() == 0 {
		delete(d.damaged, id)
		return false
	}
	d.damaged[id] = intact
	return true
}

// openDamaged returns a nil file unless surveyDamage has found intact chunks.
func (d *Depot) openDamaged(id snapshot.ID) (*snapshot.File, snapshot.Bitmap) {
	d.mu.Lock()
	intact := d.damaged[id]
	d.mu.Unlock()
	if intact == nil {
		return nil, nil
	}
	file, _ := d.store.OpenDamaged(id) // the next survey will find it gone
	return file, intact
}

// findDamaged is find for a node that has nothing better.
func (d *Depot) findDamaged(id snapshot.ID) (link.Stock, func(error)) {
	file, intact := d.openDamaged(id)
	if file == nil {
		return nil, nil
	}
	return link.FromDamagedFile(file, intact), func(error) { file.Close() }
}

// salvage fills w from the damaged copy. It fetches the chunks that that lacks first,
// so a repair that cannot succeed yet does not write the rest at every try.
func (d *Depot) salvage(ctx context.Context, m snapshot.Manifest, w *snapshot.Writer, fetch func(context.Context, link.Sink) error) error {
	file, intact := d.openDamaged(m.ID())
	if file == nil {
		return nil
	}
	defer file.Close()
	gaps := &tally{have: slices.Clone(intact), add: w.Add}
	gaps.have.Add(w.Bitmap(), m.Chunks())
	if err := fetch(ctx, gaps); err != nil {
		return err
	}
	for _, i := range file.Order() {
		if err := cmp.Or(context.Cause(ctx), file.WithChunk(i, w.Add)); err != nil && !errors.Is(err, snapshot.ErrBadFile) {
			return err
		}
	}
	return nil
}

// A tally is a sink that asks only for the chunks that it has not counted.
type tally struct {
	add func(snapshot.Chunk) error

	mu   sync.Mutex // guards have
	have snapshot.Bitmap
}

// newTally returns a sink that keeps nothing, and so only shows whether a snapshot can
// be had. It starts with the chunks of the node's image.
func (d *Depot) newTally(m snapshot.Manifest) *tally {
	t := &tally{have: snapshot.NewBitmap(m.Chunks()), add: func(snapshot.Chunk) error { return nil }}
	if img, release, ok := d.Acquire(m.ID()); ok {
		t.have.Add(img.Bitmap(), m.Chunks())
		release()
	}
	return t
}

func (t *tally) Add(c snapshot.Chunk) error {
	if err := t.add(c); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.have.Set(c.Index)
	return nil
}

func (t *tally) Bitmap() snapshot.Bitmap {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.have)
}
