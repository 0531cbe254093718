package depot

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/cores"
)

// basePatience is how long a deploy waits for the snapshot that it replaces, before it does without patches.
const basePatience = 10 * time.Second

// A Former is the snapshot that a new one replaces. The zero value is none.
type Former struct {
	Manifest snapshot.Manifest
	Stored   []string
	Kept     bool   // a rollback may return to it
	Basis    *Basis // from Prepare, or nil
}

// Saved lists the stored copies that SaveAfter has made. A patch that it has not made is nil.
type Saved struct {
	Snapshot snapshot.Manifest
	Forward  *snapshot.Manifest // from the former snapshot
	List     *snapshot.Manifest // for a snapshot with layers, which those of other functions may share

	// Back waits for the patch to the former snapshot, which is made while the caller goes on.
	Back func() *snapshot.Manifest
}

// A Watch hears how SaveAfter goes. Either function may be nil.
type Watch struct {
	Wrote func(done, total int64) // bytes of the stored copy
	// Offered is called at most once, when other nodes can fetch the snapshot and its patches. Its stored copy
	// has its space by then, but may yet fail.
	Offered func(Saved)
}

// Save seals a warm function into a snapshot, and returns once its stored copy
// is synced to disk. progress, which may be nil, gets the bytes written so far.
func (d *Depot) Save(ctx context.Context, contents snapshot.Contents, progress func(done, total int64)) (snapshot.Manifest, error) {
	saved, err := d.SaveAfter(ctx, Former{}, contents, Watch{Wrote: progress})
	return saved.Snapshot, err
}

// SaveAfter is Save that also stores the patches which are worth having. A patch that
// cannot be made is no error. A node that stores the forward one will Replicate with it, if it can.
func (d *Depot) SaveAfter(ctx context.Context, former Former, contents snapshot.Contents, watch Watch) (Saved, error) {
	defer cores.Hold()()
	ctx = d.onIdleCores(ctx)
	s := &saving{Depot: d, claimed: make(chan struct{}), failed: make(chan struct{})}
	seal, release := snapshot.Seal, func() {}
	if former.Manifest.Runtime == contents.Runtime && former.Manifest.Chunks() > 0 {
		s.basis, release = d.basisFor(former)
		seal = s.basis.seal
	}
	s.seal = sync.OnceValues(func() (*snapshot.Sealed, error) { return seal(ctx, contents) })
	written := make(chan struct{})
	defer close(written)
	// Each gives its patch, or is closed without one.
	forward, back := make(chan *snapshot.Manifest, 1), make(chan *snapshot.Manifest, 1)
	go func() {
		defer func() { <-written; release() }() // the spool goes with the basis
		defer cores.Hold()()
		defer close(back)
		defer close(forward)
		if s.basis != nil {
			s.warn(ctx, s.saveDiffs(ctx, former, forward, back))
		}
	}()
	saved := Saved{Back: sync.OnceValue(func() *snapshot.Manifest { return <-back })}
	sealed, err := s.seal()
	if err == nil {
		// The patches come first, since the second copy waits for them, and that takes longer than this one.
		err = d.writeSealed(ctx, sealed, sync.OnceValue(func() (patched bool) {
			close(s.claimed)
			saved.Snapshot = sealed.Manifest()
			if len(contents.Layers) > 0 {
				saved.List = s.savePatch(ctx, sealed.List())
			}
			if saved.Forward = <-forward; watch.Offered != nil {
				watch.Offered(saved)
			}
			return saved.Forward != nil
		}), watch.Wrote)
	}
	if err != nil {
		close(s.failed)
		<-back // until then the contents may be read
		return Saved{}, err
	}
	return saved, nil
}

// onIdleCores keeps sealing from taking the cores of a sale. It gets some however busy they are, or old data would be sold for long.
// A node that has its machine to itself gives more, since its requests can go to other machines.
func (d *Depot) onIdleCores(ctx context.Context) context.Context {
	if d.config.IdleCores == nil {
		return ctx
	}
	least, idle := cores.All()/2, d.config.IdleCores()
	if d.config.SharesCores != nil && d.config.SharesCores() {
		least, idle = least/2, idle*2/3
	}
	return snapshot.WithWorkers(ctx, max(2, least, int(math.Ceil(idle))))
}

// A saving is one call of SaveAfter.
type saving struct {
	*Depot
	basis *Basis // nil if no patch is to be tried
	seal  func() (*snapshot.Sealed, error)
	// One is closed once the snapshot has its space on the disk, or cannot be stored. No patch is written before.
	claimed, failed chan struct{}
}

func (s *saving) warn(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		s.config.Log.Warn("a patch could not be made, so more of a snapshot will travel", "err", err)
	}
}

// savePatch returns nil if it fails.
func (s *saving) savePatch(ctx context.Context, patch snapshot.Contents) *snapshot.Manifest {
	select {
	case <-s.claimed:
	case <-s.failed:
		return nil
	}
	m, err := s.Save(ctx, patch, nil)
	if err != nil {
		s.warn(ctx, err)
		return nil
	}
	return &m
}

// saveDiffs stores patches if the two snapshots have enough in common. The one back needs none of the new contents.
func (s *saving) saveDiffs(ctx context.Context, former Former, forward, back chan<- *snapshot.Manifest) error {
	base, err := s.basis.await(ctx)
	if err != nil {
		return err
	}
	sealed, err := s.seal()
	if err != nil || sealed.Manifest().ID() == former.Manifest.ID() {
		return err
	}
	diff, err := base.Diff(ctx, sealed)
	if diff == nil {
		return err
	}
	forward <- s.savePatch(ctx, diff.Forward())
	if !former.Kept {
		return nil
	}
	patch, err := diff.Back(ctx)
	if err == nil {
		back <- s.savePatch(ctx, patch)
	}
	return err
}

// writeSealed calls claimed once the copy needs no more space. That says whether the snapshot will travel as a patch.
func (d *Depot) writeSealed(ctx context.Context, sealed *snapshot.Sealed, claimed func() (patched bool), progress func(done, total int64)) error {
	defer sealed.DropPayloads()
	defer d.offer(sealed)()
	m := sealed.Manifest()
	var mu sync.Mutex // guards done, and keeps the reports in order
	var done int64
	err := d.write(ctx, m, nil, func(ctx context.Context, w *snapshot.Writer) error {
		if claimed() {
			w.Uncache()
		}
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
