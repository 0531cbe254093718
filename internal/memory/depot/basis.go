package depot

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/sys/ram"
)

// A Basis is what saving a snapshot's successor needs, and can have before that exists.
type Basis struct {
	of    snapshot.ID
	spool *snapshot.Spool
	users atomic.Int32
	end   context.CancelFunc // once there are none

	ready chan struct{} // closed once the rest is set
	base  *snapshot.Base
	err   error
}

// Prepare starts on a basis for one call of SaveAfter, beside a warm-up that may take so many bytes. It returns nil
// unless the node has memory to spare for both. Call release once SaveAfter has returned, or will not be called.
func (d *Depot) Prepare(former Former, warmUpBytes int64) (_ *Basis, release func()) {
	need := image.Footprint(former.Manifest) + former.Manifest.PackedBytes
	d.mu.Lock()
	free, _ := d.memoryLocked()
	d.mu.Unlock()
	if min(free, ram.Available()-warmUpBytes) < 2*need {
		return nil, func() {}
	}
	b, release := d.newBasis(former)
	go b.spool.Touch(former.Manifest.PackedBytes)
	return b, release
}

// basisFor returns the one that was prepared, if that is still good.
func (d *Depot) basisFor(former Former) (_ *Basis, release func()) {
	if b := former.Basis; b != nil && b.of == former.Manifest.ID() && (!poll.Closed(b.ready) || b.err == nil) {
		return b, b.use()
	}
	return d.newBasis(former)
}

func (d *Depot) newBasis(former Former) (_ *Basis, release func()) {
	ctx, cancel := context.WithCancel(d.onIdleCores(context.Background()))
	b := &Basis{of: former.Manifest.ID(), spool: snapshot.NewSpool(), end: cancel, ready: make(chan struct{})}
	go func() {
		giveBack := b.index(ctx, d, former)
		<-ctx.Done()
		giveBack()
		b.spool.Close()
	}()
	return b, b.use()
}

func (b *Basis) use() (release func()) {
	b.users.Add(1)
	return sync.OnceFunc(func() {
		if b.users.Add(-1) == 0 {
			b.end()
		}
	})
}

// index loads the former snapshot if need be. That stays until giveBack is called.
func (b *Basis) index(ctx context.Context, d *Depot, former Former) (giveBack func()) {
	defer cores.Hold()()
	defer close(b.ready)
	patient, cancel := context.WithTimeout(ctx, basePatience)
	defer cancel()
	var unpacked *snapshot.Unpacked
	if unpacked, giveBack, b.err = d.borrow(patient, former.Manifest, former.Stored, false); b.err != nil {
		return func() {}
	}
	donor := d.donorOf(unpacked)
	context.AfterFunc(ctx, donor.Close)
	b.spool.DrawOn(donor)
	b.base, b.err = snapshot.NewBase(ctx, unpacked)
	return giveBack
}

func (b *Basis) await(ctx context.Context) (*snapshot.Base, error) {
	select {
	case <-b.ready:
		return b.base, b.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (b *Basis) seal(ctx context.Context, contents snapshot.Contents) (*snapshot.Sealed, error) {
	return b.spool.SealAfter(ctx, contents, b.await)
}

// donorOf offers a snapshot's stored copy, or else its cached one. Damage that shows in either condemns it.
func (d *Depot) donorOf(u *snapshot.Unpacked) *snapshot.Donor {
	id, small := u.Manifest.ID(), u.Manifest.PackedBytes < d.leastDonor
	return snapshot.NewDonor(u, func() (*snapshot.File, func(error)) {
		if small {
			return nil, nil
		}
		if c := d.copyOf(id); c != nil {
			file, _ := d.openCopy(c)
			return file, func(err error) { file.Close(); d.condemn(c, err) }
		}
		file, err := d.cache.Open(id)
		if err != nil {
			return nil, nil
		}
		return file.File, func(err error) { file.Close(); file.Condemn(err) }
	})
}
