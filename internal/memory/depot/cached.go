package depot

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/forktree/forktree/internal/memory/diskcache"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/poll"
)

// openCache leaves out the former key. What was cached under that is fetched again.
func (d *Depot) openCache() {
	d.cache = diskcache.New(diskcache.Config{
		Dir: filepath.Join(d.config.Dir, "cache"), Limit: d.config.CacheLimit, Keys: d.config.Keys[:min(1, len(d.config.Keys))],
		Reserve: d.config.DiskReserve, Changed: func() { d.config.Changed(snapshot.ID{}) },
		Log: d.config.Log, WrapReads: d.config.Hooks.WrapCacheReads,
	})
	d.running.Go(func() { d.cache.Run(d.ctx) })
}

// Cached describes the disk cache. No copy there is a stored one.
func (d *Depot) Cached() diskcache.Status { return d.cache.Status() }

// Caches reports whether the disk cache has a copy of the snapshot, and whether it is writing one.
func (d *Depot) Caches(id snapshot.ID) (cached, writing bool) {
	return d.cache.Has(id), d.cache.Summary().Writing == id
}

// KeepCached removes every cached copy that is in neither list. Spare ones stay until their room is needed.
func (d *Depot) KeepCached(wanted, spare []snapshot.ID) { d.cache.Keep(wanted, spare) }

// StopCaching gives up the copy that Cache began, unless it is whole.
func (d *Depot) StopCaching() { d.cache.StopWriting() }

// Cache starts a slow copy into the disk cache, and returns at once. It takes the place of as many of those named as it
// must. The chunks come from the node's own image as far as that goes, and then along the feed. If it fails other than
// by being stopped, it calls failed.
func (d *Depot) Cache(m snapshot.Manifest, feed source.Feed, displace []snapshot.ID, failed func()) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return ErrClosed
	}
	finish, err := d.cache.Prepare(d.ctx, m, displace)
	if err != nil {
		return err
	}
	d.running.Go(func() {
		err := finish(func(ctx context.Context, w *diskcache.Writer) error {
			if img := d.Peek(m.ID()); img != nil {
				if err := copyImage(ctx, w, img); err != nil {
					return err
				}
			}
			d.patchSink(ctx, order{manifest: m, feed: feed, standby: true}, w)
			if w.Bitmap().Count() == m.Chunks() {
				return nil
			}
			return d.client.NewFetch(m, feed, w).Run(ctx)
		})
		if err != nil && !errors.Is(err, context.Canceled) && d.ctx.Err() == nil {
			d.config.Log.Warn("cannot cache a snapshot", "snapshot", m.ID().Short(), "err", err)
			failed()
		}
	})
	return nil
}

// loadOrDownload fills the rest of an image from the disk cache, from other nodes, or from both at once. So a cached
// copy that is bad, slow or gone costs only the time that it takes to notice.
func (d *Depot) loadOrDownload(ctx context.Context, e *entry, feed source.Feed) error {
	d.mu.Lock()
	awaited := !e.standby
	d.mu.Unlock()
	if !d.cache.Has(e.image.ID()) || feed.Remote {
		err := d.download(ctx, e)
		if errors.Is(err, link.ErrNoHolder) && d.cache.Has(e.image.ID()) {
			return awaitLoad(ctx, d.cache.Load(ctx, e.image, awaited), e.image, err)
		}
		return err
	}
	if feed.DiskFirst {
		d.noteLoading(e)
	}
	load := d.cache.Load(ctx, e.image, awaited)
	if feed.DiskFirst {
		select {
		case <-load.Behind():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if poll.Closed(e.image.Whole()) || e.image.Err() != nil {
			return e.image.Err()
		}
	}
	d.mu.Lock()
	e.slowed, e.fromCache = true, false // its time will say nothing of either source
	e.image.SetStandby(e.standby)
	d.mu.Unlock()
	err := d.download(ctx, e)
	if errors.Is(err, link.ErrNoHolder) {
		return awaitLoad(ctx, load, e.image, err)
	}
	return err
}

// noteLoading shows that the disk cache alone is filling an image. It resolves faults too, and takes no slot.
func (d *Depot) noteLoading(e *entry) {
	d.mu.Lock()
	e.fromDisk, e.fromCache, e.lazy, e.status.LazyPending = true, true, len(e.feed.Lazy) > 0, false
	e.image.SetStandby(false) // that pace is for the network's sake
	e.dropPayloads()          // keeping them would double the pages to be made
	d.mu.Unlock()
	d.config.Changed(e.image.ID())
}

// awaitLoad returns otherwise unless the load makes the image whole.
func awaitLoad(ctx context.Context, load *diskcache.Load, img *image.Image, otherwise error) error {
	select {
	case <-load.Ended():
	case <-ctx.Done():
	}
	if poll.Closed(img.Whole()) {
		return nil
	}
	return otherwise
}

// findCached is find for a node that has no image and no sound stored copy.
func (d *Depot) findCached(id snapshot.ID) (link.Stock, func(error)) {
	file, err := d.cache.Open(id)
	if err != nil {
		return d.findDamaged(id)
	}
	return link.FromFile(file.File, nil), func(err error) {
		file.Close()
		file.Condemn(err)
	}
}
