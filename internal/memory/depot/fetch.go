package depot

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// diskLoaders is how many goroutines load an image from the stored copy.
const diskLoaders = 8

// Fetch starts to bring a snapshot's image into memory, from the node's stored
// copy if it has one and otherwise along the feed, and returns at once. If the
// image is already on its way, it follows the new feed from now on.
//
// The image takes the blank, or else overwrites the least wanted suitable image
// that is not in use, and only otherwise gets fresh memory.
func (d *Depot) Fetch(m snapshot.Manifest, feed source.Feed) error {
	refusal := d.refuseLazy(m.ID())
	askedLazy := len(feed.Lazy) > 0
	if refusal != nil {
		feed.Lazy = nil
	}
	changed, err := d.fetch(order{manifest: m, feed: feed})
	if changed && askedLazy && refusal != nil {
		d.config.Event(event.Event{Kind: event.Refused, Snapshot: m.ID().String(), Mode: event.ModeLazy, Reason: refusal.Error()})
	}
	return err
}

// FetchSuccessor is Fetch for a function that has another image here to go on with.
// It takes the place of no image unless the memory limit demands it.
func (d *Depot) FetchSuccessor(m snapshot.Manifest, feed source.Feed) error {
	if feed.Eager { // lazy clones are asked for after all
		return d.Fetch(m, feed)
	}
	feed.Lazy = nil
	_, err := d.fetch(order{manifest: m, feed: feed, successor: true})
	return err
}

var errStranded = errors.New("the node's last copy of this image found no holder, so clones wait until it is whole")

// refuseLazy says why clones may not start before an image is whole, or returns nil.
// Orphans can pass a part of an image round for good. Clones of it would become ready
// again and again only to be killed, and hide from buyers that no copy can be reached.
func (d *Depot) refuseLazy(id snapshot.ID) error {
	d.mu.Lock()
	stranded := d.stranded[id] && d.copies[id] == nil
	d.mu.Unlock()
	if stranded {
		return errStranded
	}
	return image.LazySupported()
}

// An order asks for an image.
type order struct {
	manifest  snapshot.Manifest
	feed      source.Feed
	standby   bool
	preload   bool
	successor bool // see FetchSuccessor

	shortcuts Shortcuts
}

// hurried reports whether requests may be waiting for the image.
func (o order) hurried() bool { return !o.standby && !o.preload && !o.successor }

func (d *Depot) fetch(o order) (changed bool, err error) {
	if len(o.feed.Stripes) > source.MaxStripes {
		return false, fmt.Errorf("a feed may have %d stripes, not %d", source.MaxStripes, len(o.feed.Stripes))
	}
	if err := o.manifest.Validate(); err != nil { // before anything makes way for it
		return false, err
	}
	id := o.manifest.ID()
	// A cached copy may be raced by the network, which only a spike is worth.
	if d.config.Shortcuts != nil && (o.successor || !d.cache.Has(id)) {
		o.shortcuts = d.config.Shortcuts(id)
	}
	var evicted []eviction
	d.mu.Lock()
	if e := d.images[id]; d.closed {
		err = ErrClosed
	} else if e != nil && e.image.Err() == nil {
		e.dropped = false
		changed = !o.standby && !o.preload && d.demandLocked(e, o.feed)
	} else {
		if e != nil {
			d.retireLocked(e, e.image.Err())
		}
		evicted, err = d.startLocked(o)
		changed = err == nil
	}
	d.tidyAndUnlock()
	d.noteEvicted(evicted)
	if changed {
		d.config.Changed(id)
	}
	return changed, err
}

// demandLocked is Fetch for an image that is here, or on its way.
func (d *Depot) demandLocked(e *entry, feed source.Feed) (changed bool) {
	d.touchLocked(e)
	d.awaitLocked(e)
	e.preload = false
	if changed = e.standby && e.filling; e.standby {
		e.standby, e.lastBusy = false, time.Now()
		e.image.SetStandby(false)
		e.image.SetUnhurried(false)
	}
	if e.filling && len(feed.Lazy) > 0 {
		e.image.ExpectLazyClone()
		if e.fromDisk && !e.lazy {
			e.lazy, changed = true, true
		}
	}
	e.follow(feed)
	return changed
}

// Follow gives an image that is on its way other peers and sources. It starts nothing.
func (d *Depot) Follow(id snapshot.ID, feed source.Feed) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.images[id]; e != nil {
		feed.Lazy = nil
		e.follow(feed)
	}
}

func (e *entry) follow(feed source.Feed) {
	if e.feed = e.feed.Updated(feed); e.fetch != nil {
		e.fetch.Follow(feed)
	}
}

// startLocked finds memory for a new image, and starts to fill it.
func (d *Depot) startLocked(o order) (evicted []eviction, err error) {
	id, lazy := o.manifest.ID(), len(o.feed.Lazy) > 0
	place := d.placeDemandLocked
	if o.standby || o.preload {
		place = d.placeStandbyLocked
	}
	p, err := place(o)
	if err != nil {
		return nil, err
	}
	img, evicted, err := d.newImageLocked(o, p)
	if err != nil {
		return evicted, err
	}
	img.SetStandby(o.standby)
	img.SetUnhurried(o.standby)
	if lazy {
		img.ExpectLazyClone()
	}
	stored := d.copies[id]
	e := &entry{image: img, began: time.Now(), filling: true, standby: o.standby, preload: o.preload, feed: o.feed, fromDisk: stored != nil}
	e.bytes = image.Footprint(img.Manifest()) + img.Surplus()
	e.lazy = e.fromDisk && lazy // the disk resolves faults, and takes no slot
	e.status.LazyPending = !e.fromDisk && lazy
	var ctx context.Context
	ctx, e.stop = context.WithCancel(d.ctx)
	d.images[id] = e
	d.touchLocked(e)
	short := d.pinShortcutLocked(o)
	e.slowed, e.patches = o.standby || short != nil, o.shortcuts.Patches
	d.running.Go(func() { d.fill(ctx, e, o, stored, short) })
	return evicted, nil
}

// fill sees an image through to being whole or lost. stored and short may be nil.
func (d *Depot) fill(ctx context.Context, e *entry, o order, stored *storedCopy, short *shortcut) {
	defer e.stop()
	defer cores.Hold()()
	img, feed := e.image, o.feed
	before := d.client.Received.Totals()[img.ID()]
	started := event.Event{Kind: event.FetchStarted, Snapshot: img.ID().String(), Mode: mode(len(feed.Lazy) > 0)}
	if stored != nil {
		started.Reason = "from the stored copy"
	} else if feed.DiskFirst {
		started.Reason = "from the disk cache"
	} else if parents := feed.Parents(); len(parents) > 0 {
		started.Parent = parents[0]
	}
	if o.standby {
		started.Reason = strings.TrimSpace("slowly, for standby " + started.Reason)
	}
	d.config.Event(started)
	d.running.Go(func() {
		select {
		case <-img.CodeReady():
			d.config.Changed(img.ID())
		case <-ctx.Done():
		}
	})

	err := d.makeImage(ctx, o, img, stored, short)
	if err != nil && ctx.Err() == nil && img.Err() == nil {
		err = d.loadOrDownload(ctx, e, feed)
	}
	if err != nil {
		d.lose(e, err, ctx.Err() != nil)
		return
	}

	done := event.Event{Kind: event.FetchDone, Snapshot: started.Snapshot, Took: time.Since(e.began)}
	after := d.client.Received.Totals()[img.ID()]
	d.mu.Lock()
	done.Parent = topSender(before, after, e.feed.Peers)
	if done.Mode = mode(e.lazy); e.fetch != nil {
		done.Reason = e.fetch.Account()
	}
	if e.lazy && e.fetch != nil {
		done.Reason += fmt.Sprint("; a fault took ", e.fetch.FaultTime().Round(time.Millisecond/10))
	}
	if e.ahead = e.standby; !e.slowed {
		e.took = done.Took
	}
	delete(d.stranded, img.ID())
	e.filling, e.fetch, e.status.LazyPending = false, nil, false
	d.orphans.Rescued += min(e.orphans, 1) // made whole by its other parents
	d.touchLocked(e)
	if e.lastBusy = time.Now(); e.forDemand() && e.pins == 0 {
		d.awaitLocked(e)
	}
	d.tidyAndUnlock()
	d.config.Event(done)
	d.config.Changed(img.ID())
}

// makeImage fills an image from a stored copy and a shortcut, either of which may be nil.
func (d *Depot) makeImage(ctx context.Context, o order, img *image.Image, stored *storedCopy, short *shortcut) error {
	// A stored patch reads a twentieth of what the copy would, which is then not in the page cache either.
	if short != nil && short.base != nil && len(o.feed.Lazy) == 0 && d.copyOf(short.patch.Manifest.ID()) != nil {
		if d.patchImage(ctx, short, order{manifest: o.manifest, successor: true}, img) {
			return nil
		}
		short = nil
	}
	err := ErrNotStored
	if stored != nil {
		err = d.readCopy(ctx, stored, func(ctx context.Context, file *watchedFile) error { return load(ctx, img, file) })
		d.condemn(stored, err)
	}
	if short != nil && err == nil {
		d.unpinShortcut(short)
	} else if short != nil && d.patchImage(ctx, short, o, img) {
		return nil
	}
	return err
}

// load fills an image from the stored copy, taking faults out of turn.
func load(ctx context.Context, img *image.Image, file *watchedFile) error {
	wants := img.Wants()
	defer wants.Close()
	order := make(chan int, len(file.Order()))
	for _, i := range file.Order() {
		order <- i
	}
	close(order)

	g, ctx := errgroup.WithContext(ctx)
	for range min(diskLoaders, runtime.GOMAXPROCS(0)) {
		g.Go(func() error {
			for ctx.Err() == nil {
				i, ok := wants.Next()
				if !ok {
					if i, ok = <-order; !ok {
						return nil
					}
				}
				if img.Has(i) {
					continue
				}
				if err := file.WithChunk(i, img.Add); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return g.Wait()
}

// download fills the rest of an image from other nodes.
func (d *Depot) download(ctx context.Context, e *entry) error {
	d.mu.Lock()
	f := d.client.NewFetch(e.image.Manifest(), e.feed, e.image)
	e.fetch, e.fromDisk = f, false
	d.mu.Unlock()

	f.OnNews = func(a source.Action) { d.noteNews(e, a) }
	f.OnStatus = func(s link.Status) {
		d.mu.Lock()
		e.status = s
		if s.LazyParent != "" {
			e.lazy, e.lazyParent = true, s.LazyParent
		}
		d.mu.Unlock()
		d.config.Changed(e.image.ID())
	}
	return f.Run(ctx)
}

func (d *Depot) noteNews(e *entry, a source.Action) {
	ev := event.Event{
		Kind: event.Refused, Snapshot: e.image.ID().String(), Parent: a.Node,
		Mode: mode(a.Role == source.Lazy), Reason: string(a.Cause), Took: a.Took,
	}
	d.mu.Lock()
	switch a.Kind {
	case link.Connected:
		ev.Kind, ev.Mode = event.Connected, ""
	case link.FirstChunk:
		ev.Kind, ev.Mode = event.FirstByte, ""
	case source.Orphaned:
		ev.Kind = event.Orphaned
		if e.orphans++; e.orphans == 1 {
			d.orphans.Seen++
		}
	case source.Rescued:
		ev.Kind = event.Rescued
		if e.orphans--; e.orphans == 0 {
			d.orphans.Rescued++
		}
	}
	d.mu.Unlock()
	d.config.Event(ev)
}

// lose gives up an image that cannot be finished, which kills its clones.
func (d *Depot) lose(e *entry, reason error, unwanted bool) {
	id := e.image.ID()
	d.mu.Lock()
	d.retireLocked(e, reason)
	if errors.Is(reason, link.ErrNoHolder) {
		d.stranded[id] = true
	}
	if !unwanted && (e.orphans > 0 || errors.Is(reason, link.ErrNoHolder)) {
		if e.orphans == 0 { // its parent lived, but had nothing more
			d.orphans.Seen++
		}
		d.orphans.Killed++
	}
	d.mu.Unlock()
	if !unwanted {
		d.config.Log.Warn("lost an image", "snapshot", id.Short(), "err", reason)
		d.config.Event(event.Event{Kind: event.ImageLost, Snapshot: id.String(), Reason: reason.Error()})
		d.config.Changed(id)
	}
}

func mode(lazy bool) string {
	if lazy {
		return event.ModeLazy
	}
	return event.ModeFull
}

// topSender returns the node whose count has grown the most, if any has. Peers feed each
// other, so one is named only if no source sent anything.
func topSender(before, after map[string]int64, peers []string) (top string) {
	var most int64
	for node, total := range after {
		sent := total - before[node]
		if slices.Contains(peers, node) {
			sent = min(sent, 1)
		}
		if sent > most || sent == most && node < top {
			top, most = node, sent
		}
	}
	return top
}
