package depot

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/sys/ram"
)

// A scratch image holds a patch or its base for a few seconds. No clone starts from it. It
// counts against the memory limit, and is made only if nothing has to be evicted for it.

const (
	// patchLingers is how long a patch stays after its last use, for nodes whose turn comes later.
	patchLingers = 10 * time.Second
	// smallPatch is the largest that comes straight from the nodes that store it.
	// Others travel down the same tree as their snapshot would.
	smallPatch = 2 << 20
)

func (d *Depot) newScratchLocked(m snapshot.Manifest) (*image.Image, error) {
	need := image.Footprint(m)
	free, _ := d.memoryLocked()
	if free = min(free, ram.Available()/2); free < need {
		return nil, errNoMemory(need, free)
	}
	img, err := image.New(m)
	if err == nil {
		img.DropPayloads()
		d.scratch += need
	}
	return img, err
}

func (d *Depot) freeScratchLocked(img *image.Image) {
	d.scratch -= image.Footprint(img.Manifest())
	go img.Close()
}

// fillScratch reads an image from the disk, or else fetches it if the feed names anyone.
func (d *Depot) fillScratch(ctx context.Context, img *image.Image, feed source.Feed) error {
	defer cores.Hold()()
	err := ErrNotStored
	if stored := d.copyOf(img.ID()); stored != nil {
		err = d.readCopy(ctx, stored, func(ctx context.Context, file *watchedFile) error {
			file.Uncache()
			return load(ctx, img, file)
		})
		d.condemn(stored, err)
	} else if d.cache.Has(img.ID()) {
		err = awaitLoad(ctx, d.cache.Load(ctx, img, true), img, err)
	}
	if err == nil || len(feed.Parents()) == 0 {
		return err
	}
	return d.client.NewFetch(img.Manifest(), feed, img).Run(ctx)
}

// borrow lends a snapshot's bytes: its image's, or else those of a scratch image, which
// comes from the disk or from the given nodes.
func (d *Depot) borrow(ctx context.Context, m snapshot.Manifest, from []string, unhurried bool) (_ *snapshot.Unpacked, release func(), err error) {
	img, giveBack, err := d.wholeOrScratch(m)
	if err != nil {
		return nil, nil, err
	}
	if !poll.Closed(img.Whole()) {
		img.SetUnhurried(unhurried)
		img.SetStandby(unhurried)
		if err := d.fillScratch(ctx, img, source.Feed{Stripes: slices.Repeat([][]string{from}, replicaStreams)}); err != nil {
			giveBack()
			return nil, nil, err
		}
	}
	unpacked, unhold, err := img.Unpacked()
	if err != nil {
		giveBack()
		return nil, nil, err
	}
	return unpacked, func() { unhold(); giveBack() }, nil
}

func (d *Depot) wholeOrScratch(m snapshot.Manifest) (_ *image.Image, giveBack func(), _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.wholeLocked(m.ID()); e != nil {
		e.feeding++
		return e.image, func() { d.unpin(e, &e.feeding) }, nil
	}
	img, err := d.newScratchLocked(m)
	return img, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.freeScratchLocked(img)
	}, err
}

func (d *Depot) borrowFromDisk(ctx context.Context, id snapshot.ID, unhurried bool) (_ *snapshot.Unpacked, release func(), _ error) {
	stock, done := d.find(id)
	if stock == nil {
		return nil, nil, ErrNotStored
	}
	done(nil)
	return d.borrow(ctx, stock.Manifest(), nil, unhurried)
}

// A heldPatch is a patch in memory, whole or not. One that could not be fetched lingers
// too, lost, so that nodes do not keep asking each other for it. The depot's mutex guards it.
type heldPatch struct {
	image  *image.Image
	users  int
	expiry *time.Timer
}

// openPatch returns a patch that is here or on its way, or nil if it cannot be had. The feed is its snapshot's.
func (d *Depot) openPatch(p Patch, feed source.Feed) (_ *image.Image, release func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	held := d.patches[p.Manifest.ID()]
	if held == nil && !d.closed {
		held = d.fetchPatchLocked(p, feed)
	}
	if held == nil || held.image.Err() != nil {
		return nil, func() {}
	}
	held.users++
	return held.image, sync.OnceFunc(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		held.users--
		if arriving := held.image.Err() == nil && !poll.Closed(held.image.Whole()); arriving {
			held.expiry.Reset(0) // or it would take the link from whatever the node wants now
		} else {
			held.expiry.Reset(patchLingers)
		}
	})
}

// fetchPatchLocked returns nil if there is no memory for the patch.
func (d *Depot) fetchPatchLocked(p Patch, feed source.Feed) *heldPatch {
	img, err := d.newScratchLocked(p.Manifest)
	if err != nil {
		return nil
	}
	feed = source.Feed{Stripes: feed.Stripes, Peers: feed.Peers}
	if p.Manifest.WireBytes <= smallPatch || len(feed.Parents()) == 0 {
		feed = source.Feed{Stripes: [][]string{p.Stored}}
	}
	ctx, cancel := context.WithCancel(d.ctx)
	context.AfterFunc(ctx, img.Close)
	held := &heldPatch{image: img}
	held.expiry = time.AfterFunc(patchLingers, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if held.users == 0 && d.patches[img.ID()] == held {
			cancel()
			delete(d.patches, img.ID())
			d.freeScratchLocked(img)
		}
	})
	d.patches[img.ID()] = held
	d.running.Go(func() {
		if err := d.fillScratch(ctx, img, feed); err != nil {
			img.Lose(err)
		}
	})
	return held
}

// findOrRelay is find that knows of patches and unwritten snapshots too. A node that is fetching a snapshot fetches
// its patch for a child that asks, even if it has no use for that itself.
func (d *Depot) findOrRelay(id snapshot.ID) (link.Stock, func(error)) {
	if stock, done := d.findUnwritten(id); stock != nil {
		return stock, done
	}
	if stock, done := d.find(id); stock != nil {
		return stock, done
	}
	if p, feed, known := d.knownPatch(id); known {
		if img, release := d.openPatch(p, feed); img != nil {
			return link.FromImage(img), func(error) { release() }
		}
	}
	return nil, nil
}

func (d *Depot) knownPatch(id snapshot.ID) (_ Patch, _ source.Feed, known bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.patches[id]; held != nil {
		return Patch{Manifest: held.image.Manifest()}, source.Feed{}, true
	}
	for _, e := range d.images {
		for _, p := range e.patches {
			if e.filling && p.Manifest.ID() == id {
				return p, e.feed, true
			}
		}
	}
	return Patch{}, source.Feed{}, false
}
