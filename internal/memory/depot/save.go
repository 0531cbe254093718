package depot

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/cores"
)

// basePatience is how long a deploy waits for the snapshot that it replaces, before it does without patches.
const basePatience = 10 * time.Second

// A Former is the snapshot that a new one replaces. The zero value is none.
type Former struct {
	Manifest snapshot.Manifest
	Stored   []string
	Kept     bool // a rollback may return to it
}

// Saved lists the stored copies that SaveAfter has made. A patch that it has not made is nil.
type Saved struct {
	Snapshot      snapshot.Manifest
	Forward, Back *snapshot.Manifest // from the former snapshot, and to it
	List          *snapshot.Manifest // for a snapshot with layers, which those of other functions may share
}

// Save seals a warm function into a snapshot, and returns once its stored copy
// is synced to disk. progress, which may be nil, gets the bytes written so far.
func (d *Depot) Save(ctx context.Context, contents snapshot.Contents, progress func(done, total int64)) (snapshot.Manifest, error) {
	saved, err := d.SaveAfter(ctx, Former{}, contents, progress)
	return saved.Snapshot, err
}

// SaveAfter is Save that also stores the patches which are worth having. A patch that
// cannot be made is no error. A node that stores the forward one will Replicate with it, if it can.
func (d *Depot) SaveAfter(ctx context.Context, former Former, contents snapshot.Contents, progress func(done, total int64)) (Saved, error) {
	defer cores.Hold()()
	g, ctx := errgroup.WithContext(ctx)
	seal := sync.OnceValues(func() (*snapshot.Sealed, error) { return snapshot.Seal(ctx, contents) })
	claimed := make(chan struct{}) // the snapshot has its space, so no patch can take that
	var saved Saved
	g.Go(func() error {
		sealed, err := seal()
		if err != nil {
			return err
		}
		saved.Snapshot = sealed.Manifest()
		return d.writeSealed(ctx, sealed, sync.OnceFunc(func() { close(claimed) }), progress)
	})
	savePatch := func(patch snapshot.Contents) (*snapshot.Manifest, error) {
		select {
		case <-claimed:
		case <-ctx.Done():
		}
		m, err := d.Save(ctx, patch, nil)
		if err != nil {
			return nil, err
		}
		return &m, nil
	}
	var listErr, diffErr error
	if len(contents.Layers) > 0 {
		g.Go(func() error {
			sealed, err := seal()
			if err == nil {
				saved.List, listErr = savePatch(sealed.List())
			}
			return err
		})
	}
	if former.Manifest.Runtime == contents.Runtime && former.Manifest.Chunks() > 0 {
		diffErr = d.withDiff(ctx, former, seal, func(diff *snapshot.Diff) (err error) {
			if saved.Forward, err = savePatch(diff.Forward()); err != nil || !former.Kept {
				return err
			}
			back, err := diff.Back(ctx)
			if err == nil {
				saved.Back, err = savePatch(back)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return Saved{}, err
	}
	if err := errors.Join(listErr, diffErr); err != nil {
		d.config.Log.Warn("a patch could not be made, so more will travel", "snapshot", saved.Snapshot.ID().Short(), "err", err)
	}
	return saved, nil
}

// withDiff calls use if the former snapshot has enough in common with the one that seal returns.
func (d *Depot) withDiff(ctx context.Context, former Former, seal func() (*snapshot.Sealed, error), use func(*snapshot.Diff) error) error {
	patient, cancel := context.WithTimeout(ctx, basePatience)
	defer cancel()
	unpacked, release, err := d.borrow(patient, former.Manifest, former.Stored)
	if err != nil {
		return err
	}
	defer release()
	base, err := snapshot.NewBase(ctx, unpacked)
	if err != nil {
		return err
	}
	sealed, err := seal()
	if err != nil || sealed.Manifest().ID() == former.Manifest.ID() {
		return err
	}
	diff, err := base.Diff(ctx, sealed)
	if diff == nil {
		return err
	}
	return use(diff)
}

// writeSealed calls claimed once the copy needs no more space.
func (d *Depot) writeSealed(ctx context.Context, sealed *snapshot.Sealed, claimed func(), progress func(done, total int64)) error {
	defer sealed.DropPayloads()
	m := sealed.Manifest()
	var mu sync.Mutex // guards done, and keeps the reports in order
	var done int64
	err := d.write(ctx, m, nil, func(ctx context.Context, w *snapshot.Writer) error {
		claimed()
		return sealed.WriteTo(ctx, w, func(bytes int) {
			mu.Lock()
			defer mu.Unlock()
			was := done
			done += int64(bytes)
			if progress != nil && done*100/m.WireBytes > was*100/m.WireBytes {
				progress(done, m.WireBytes)
			}
		})
	})
	if err == nil {
		claimed()
	}
	return err
}
