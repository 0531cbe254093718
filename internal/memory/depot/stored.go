package depot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
)

// A storedCopy stands for one file. A rebuilt copy gets a new one, so late bad
// news about the old file does not count against it.
type storedCopy struct {
	id snapshot.ID
	// verified is false for a file from before a restart, until all of it has
	// been read. It may be served meanwhile, as each chunk is checked anyway.
	verified bool
	// hung is set from when a check of it stops making progress until one succeeds.
	hung bool
}

func (d *Depot) openStore() (err error) {
	if d.store, err = snapshot.OpenStore(filepath.Join(d.config.Dir, "snapshots"), d.config.Hooks.AtStep, d.config.Keys...); err != nil {
		return err
	}
	d.store.Reserve = d.config.DiskReserve
	ids, err := d.store.List()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if err := d.retireFormerKey(id); err != nil {
			return err
		}
		d.encryptIfClear(id)
		d.copies[id] = &storedCopy{id: id}
	}
	d.running.Go(func() {
		for _, id := range ids {
			d.checkAtStart(id)
		}
	})
	return nil
}

// checkAtStart settles whether a copy from before a restart counts. An error that does not show the
// copy to be bad may pass, so it is tried again. One that lasts makes the copy as useless as a bad one.
func (d *Depot) checkAtStart(id snapshot.ID) {
	const tries, pause = 3, time.Second
	c := d.copyOf(id)
	for try := 1; c != nil; try++ {
		err := d.Verify(id) // it logs what is bad
		if err == nil || d.copyOf(id) != c || !poll.Sleep(d.ctx, pause) {
			return
		}
		if try == tries {
			d.withdraw(c, "a stored copy cannot be read, and does not count until it is rebuilt or the node restarts", err)
			return
		}
	}
}

// retireFormerKey makes a copy open with the first key. The depot does not open before
// that, since an operator throws the former key away once the node has started.
func (d *Depot) retireFormerKey(id snapshot.ID) error {
	needed, err := d.store.NeedsFormerKey(id)
	if needed {
		d.config.Log.Info("encrypting a stored copy under the new join token", "snapshot", id.Short())
		err = d.rekey(id)
	}
	switch {
	case needed && errors.Is(err, snapshot.ErrBadFile):
		d.config.Log.Warn("a damaged copy stays under the former join token; keep that until `forktree status` finds no revision short of copies", "snapshot", id.Short(), "err", err)
	case needed && err != nil:
		return fmt.Errorf("snapshot %s is still stored under the former join token, so keep that: %w", id.Short(), err)
	case err != nil && len(d.config.Keys) > 1 && !errors.Is(err, snapshot.ErrBadFile):
		return fmt.Errorf("snapshot %s may still be stored under the former join token, so keep that: %w", id.Short(), err)
	}
	return nil
}

// encryptIfClear rewrites a copy that 0.1 stored. That is done before the depot
// opens, since a copy whose file changes later stops counting until it is read again.
func (d *Depot) encryptIfClear(id snapshot.ID) {
	if !d.store.IsOutdated(id) {
		return
	}
	if err := d.rekey(id); err != nil {
		d.config.Log.Warn("a stored copy stays in the clear until the next start", "snapshot", id.Short(), "err", err)
	}
}

func (d *Depot) rekey(id snapshot.ID) error {
	unlock, err := d.lockCopy(d.ctx, id)
	if err != nil {
		return err
	}
	defer unlock()
	return d.store.Rekey(d.ctx, id)
}

// isLocked reports whether a snapshot has a file that another key or another user may open.
func (d *Depot) isLocked(id snapshot.ID) bool {
	file, err := d.store.Open(id)
	if err == nil {
		file.Close()
	}
	return errors.Is(err, snapshot.ErrUnknownKey) || errors.Is(err, fs.ErrPermission)
}

// replicaStreams keep a long link full, where one connection would not.
const replicaStreams = 4

// Replicate returns once the node has a verified stored copy, synced to disk.
// The chunks come from its own image as far as that goes, and from what is left of
// a damaged copy, then from the given nodes, and then from any holder.
func (d *Depot) Replicate(ctx context.Context, m snapshot.Manifest, from []string) error {
	defer cores.Hold()()
	ctx = d.onIdleCores(ctx)
	fetch := func(ctx context.Context, sink link.Sink) error { return d.fetchRest(ctx, m, from, sink) }
	dispensable := func(ctx context.Context) bool {
		return !d.surveyDamage(ctx, m.ID()) || fetch(ctx, d.newTally(m)) == nil
	}
	return d.write(ctx, m, dispensable, func(ctx context.Context, w *snapshot.Writer) error {
		if err := d.copyOwnImage(ctx, m, w); err != nil {
			return err
		}
		if w.Bitmap().Count() < m.Chunks() && d.surveyDamage(ctx, m.ID()) {
			if err := d.salvage(ctx, m, w, fetch); err != nil {
				return err
			}
		}
		if w.Bitmap().Count() < m.Chunks() {
			d.patchCopy(ctx, m, w)
		}
		return fetch(ctx, w)
	})
}

func (d *Depot) fetchRest(ctx context.Context, m snapshot.Manifest, from []string, sink link.Sink) error {
	if sink.Bitmap().Count() == m.Chunks() {
		return nil
	}
	if err := d.client.NewFetch(m, source.Feed{Stripes: slices.Repeat([][]string{from}, replicaStreams)}, sink).Run(ctx); err != nil {
		return fmt.Errorf("copying snapshot %s: %w", m.ID().Short(), err)
	}
	return nil
}

// copyOwnImage is copyImage for the node's image, if it has one.
func (d *Depot) copyOwnImage(ctx context.Context, m snapshot.Manifest, w link.Sink) error {
	img, release, ok := d.Acquire(m.ID())
	if !ok {
		return nil
	}
	defer release()
	return copyImage(ctx, w, img)
}

// copyImage writes the chunks that an image has, verifying each once more.
func copyImage(ctx context.Context, w link.Sink, img *image.Image) error {
	chunks := img.Arrivals()
	defer chunks.Close()
	var sealed []byte
	for i, ok := chunks.Next(); ok && ctx.Err() == nil; i, ok = chunks.Next() {
		err := img.WithChunk(i, func(seal, payload []byte) error {
			sealed = append(append(sealed[:0], seal...), payload...)
			return nil
		})
		if err != nil {
			break // the image is gone; the holders have the rest
		}
		c, err := img.Manifest().Open(sealed)
		if err != nil {
			continue // the holders have a sound one
		}
		if err := w.Add(c); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// write makes a stored copy with fill, unless there is a good one. If the disk has no
// room beside a bad one, dispensable says whether fill can do without that. Nil says yes.
func (d *Depot) write(ctx context.Context, m snapshot.Manifest, dispensable func(context.Context) bool, fill func(context.Context, *snapshot.Writer) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(d.ctx, func() { cancel(ErrClosed) })()
	id := m.ID()
	unlock, err := d.lockCopy(ctx, id)
	if err != nil {
		return err
	}
	defer unlock()
	bad := d.verify(ctx, id)
	if bad == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w, err := d.store.Create(m)
	if errors.Is(err, snapshot.ErrDiskFull) && d.cache.Clear() {
		w, err = d.store.Create(m)
	}
	if errors.Is(err, snapshot.ErrDiskFull) && !d.hasCopy(id) && !d.isLocked(id) &&
		(dispensable == nil || dispensable(ctx)) && ctx.Err() == nil && d.store.Remove(id) == nil {
		w, err = d.store.Create(m) // a corrupt copy may have been in the way
	}
	if err != nil {
		return err
	}
	defer w.Close()
	if err := fill(ctx, w); err != nil {
		return err
	}
	if err := w.Commit(); err != nil {
		return err
	}
	d.mu.Lock()
	d.copies[id] = &storedCopy{id: id, verified: true}
	delete(d.damaged, id)
	d.mu.Unlock()
	d.config.Changed(id)
	return nil
}

func (d *Depot) hasCopy(id snapshot.ID) bool { return d.copyOf(id) != nil }

func (d *Depot) copyOf(id snapshot.ID) *storedCopy {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.copies[id]
}

// lockCopy lets one caller at a time write or remove a snapshot's file.
func (d *Depot) lockCopy(ctx context.Context, id snapshot.ID) (unlock func(), err error) {
	for {
		d.mu.Lock()
		busy := d.writing[id]
		if d.closed {
			d.mu.Unlock()
			return nil, ErrClosed
		}
		if busy == nil {
			break
		}
		d.mu.Unlock()
		select {
		case <-busy:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	done := make(chan struct{})
	d.writing[id] = done
	d.running.Add(1)
	d.mu.Unlock()
	return func() {
		d.mu.Lock()
		delete(d.writing, id)
		d.mu.Unlock()
		close(done)
		d.running.Done()
	}, nil
}

// Stored lists the snapshots that have a synced copy on this node's disk which
// was verified since the node started, and not found bad or hung since.
func (d *Depot) Stored() []snapshot.ID { return d.listCopies(true) }

// Verifying lists the copies from before a restart that are still being read.
// Each will soon be in Stored, or in neither list.
func (d *Depot) Verifying() []snapshot.ID { return d.listCopies(false) }

// Files lists every snapshot that has a file, good or bad.
func (d *Depot) Files() ([]snapshot.ID, error) { return d.store.List() }

// Path returns where a snapshot's stored copy is, or would be.
func (d *Depot) Path(id snapshot.ID) string { return d.store.Path(id) }

// StoredManifest reads the manifest in a snapshot's file.
func (d *Depot) StoredManifest(id snapshot.ID) (snapshot.Manifest, error) {
	file, err := d.store.Open(id)
	if err != nil {
		return snapshot.Manifest{}, err
	}
	defer file.Close()
	return file.Manifest(), nil
}

func (d *Depot) listCopies(verified bool) []snapshot.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	var ids []snapshot.ID
	for id, c := range d.copies {
		if c.verified == verified && !c.hung {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareIDs)
	return ids
}

// Verify reads all of a stored copy from the disk. A bad one leaves Stored, and Replicate
// will rebuild it.
func (d *Depot) Verify(id snapshot.ID) error { return d.verify(d.ctx, id) }

func (d *Depot) verify(ctx context.Context, id snapshot.ID) error {
	defer cores.Hold()()
	c := d.copyOf(id)
	if c == nil {
		return ErrNotStored
	}
	if _, err := d.checkCopy(c, func(step func()) error { return d.store.VerifyInSteps(ctx, id, step) }); err != nil {
		d.condemn(c, err)
		return err
	}
	d.mu.Lock()
	news := !c.verified || c.hung
	c.verified, c.hung = true, false
	d.mu.Unlock()
	if news {
		d.config.Changed(id)
	}
	return nil
}

// Remove deletes a snapshot's stored copy, if there is one. Its image stays.
func (d *Depot) Remove(id snapshot.ID) error {
	unlock, err := d.lockCopy(d.ctx, id)
	if err != nil {
		return err
	}
	defer unlock()
	d.mu.Lock()
	delete(d.copies, id)
	delete(d.damaged, id)
	d.mu.Unlock()
	defer d.config.Changed(id)
	return d.store.Remove(id)
}

func (d *Depot) openCopy(c *storedCopy) (*snapshot.File, error) {
	file, err := d.store.Open(c.id)
	d.condemn(c, err)
	return file, err
}

// condemn stops counting and serving a copy, if err shows that it is bad or
// gone. The file stays until a good one takes its place.
func (d *Depot) condemn(c *storedCopy, err error) {
	if errors.Is(err, snapshot.ErrBadFile) || errors.Is(err, fs.ErrNotExist) || snapshot.Unreadable(err) {
		d.withdraw(c, "a stored copy is bad and must be rebuilt", err)
	}
}

// withdraw stops counting and serving a copy, and reports whether it still did.
func (d *Depot) withdraw(c *storedCopy, warning string, err error) bool {
	d.mu.Lock()
	current := d.copies[c.id] == c
	if current {
		delete(d.copies, c.id)
	}
	d.mu.Unlock()
	if current {
		d.config.Log.Warn(warning, "snapshot", c.id.Short(), "err", err)
		d.config.Changed(c.id)
	}
	return current
}

func compareIDs(a, b snapshot.ID) int { return bytes.Compare(a[:], b[:]) }
