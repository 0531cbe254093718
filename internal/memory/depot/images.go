package depot

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/link"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// An entry is an image in memory. The depot's mutex guards all but image.
type entry struct {
	bytes int64 // of memory that the image takes

	image *image.Image

	pins     int // clones, and others who may have its files
	feeding  int // children, and images that are being patched from it
	lastUse  uint64
	rank     int         // only for byWantLocked, which would otherwise look it up for each comparison
	lastBusy time.Time   // when its payloads were last worth having
	awaited  *time.Timer // not nil while a demand's first clone may be on its way
	standby  bool        // it was fetched in case, and nobody has demanded it since
	preload  bool        // the same, but by Preload
	dropped  bool        // goes as soon as nobody uses it
	plain    bool        // its compressed payloads were given up
	retired  bool        // it is out of the map, and lost

	stop      context.CancelFunc // ends the filling
	filling   bool
	fetch     *link.Fetch // while it fills from other nodes
	fromDisk  bool
	fromCache bool // and there from a cached copy, not a stored one
	status    link.Status

	began  time.Time     // to fill; it never changes
	ahead  bool          // it became whole as a standby copy
	slowed bool          // it was held back for a while, or patched, so its time says nothing of a spike's
	took   time.Duration // to become whole, unless it was slowed

	feed       source.Feed // the latest advice
	patches    []Patch     // that lead to it
	lazy       bool        // faults have, or had, a fast way to be resolved
	lazyParent string      // the latest that granted a link
	orphans    int         // streams and links that are looking for a parent
}

func (e *entry) footprint() int64 { return e.bytes }

// payloadBytes returns what its compressed payloads take once it is whole.
func (e *entry) payloadBytes() int64 {
	if e.plain {
		return 0
	}
	return e.image.Manifest().PackedBytes
}

func (e *entry) dropPayloads() {
	if !e.plain {
		e.plain = true
		go e.image.DropPayloads()
	}
}

func (e *entry) forDemand() bool { return !e.standby && !e.preload }

// demanded reports whether it runs clones, or is arriving in order to.
func (e *entry) demanded() bool { return e.pins > 0 || e.filling && e.forDemand() }

func (e *entry) idle() bool { return !e.demanded() && e.feeding == 0 }

// Acquire returns a snapshot's image, which may still be arriving, and keeps
// it from being evicted until release is called. It can still be lost.
func (d *Depot) Acquire(id snapshot.ID) (img *image.Image, release func(), ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e := d.images[id]
	if e == nil || e.image.Err() != nil {
		return nil, nil, false
	}
	e.pins++
	e.stopAwaiting()
	if e.isServers() {
		d.cushion.Give()
	}
	return e.image, sync.OnceFunc(func() { d.unpin(e, &e.pins) }), true
}

// Peek returns a snapshot's image, or nil. That is no use of it, and it may be lost at any time.
func (d *Depot) Peek(id snapshot.ID) *image.Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.images[id]; e != nil {
		return e.image
	}
	return nil
}

// Drop gives up a snapshot's image as soon as it is neither acquired nor feeding
// another node, unless a fetch asks for it again first. Its memory becomes the
// blank, if one is wanted. The stored copy stays.
func (d *Depot) Drop(id snapshot.ID) {
	d.mu.Lock()
	delete(d.stranded, id)
	if e := d.images[id]; e != nil {
		e.dropped = true
	}
	d.tidyAndUnlock()
}

// SetUnhurried says whether an image that is on its way can take its time.
func (d *Depot) SetUnhurried(id snapshot.ID, unhurried bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.images[id]; e != nil {
		e.image.SetUnhurried(unhurried)
		e.slowed = e.slowed || unhurried
	}
}

// Reserve sets the total of other memory, the instances' private pages, that
// counts against the limit. It evicts idle images to make up for it.
func (d *Depot) Reserve(bytes int64) {
	d.mu.Lock()
	if bytes == d.reserved {
		d.mu.Unlock()
		return
	}
	d.reserved = bytes
	d.tidyAndUnlock()
}

// Overrun is Reserve for what instances hold beyond the memory reserved for them. It
// returns what is then free under the limit, which may be less than nothing.
func (d *Depot) Overrun(bytes int64) (free int64) {
	d.mu.Lock()
	if bytes != d.overrun {
		d.overrun = bytes
		d.tidyAndUnlock()
		d.mu.Lock()
	}
	defer d.mu.Unlock()
	free, _ = d.memoryLocked()
	return free
}

// Expect says how large an image may be fetched next. The depot keeps touched
// memory ready for it, if that fits under the limits without evicting anything.
func (d *Depot) Expect(size image.Size) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expected = size
	d.fitExtrasLocked()
}

// fitExtrasLocked gives what the images and instances leave free to things
// that only save time. Heirs come first, then the compressed payloads of images in use, the
// blank, the other payloads, and a cushion no larger than the largest image of a server.
func (d *Depot) fitExtrasLocked() {
	free, _ := d.memoryLocked()
	room := d.config.StandbyLimit
	var counted []*entry
	var cushion int64
	byWant := d.byWantLocked()
	d.fitHeirsLocked(byWant, &free)
	for _, e := range byWant {
		if e.isServers() {
			cushion = max(cushion, e.image.Manifest().MemoryBytes)
		}
		if d.countsLocked(e) {
			room, counted = room-e.footprint(), append(counted, e)
		} else {
			e.fitPayloads(&free)
		}
	}
	room = min(room, free)
	room -= d.reserve.Keep(d.expected, max(room, 0))
	for _, e := range counted {
		e.fitPayloads(&room)
	}
	d.cushion.Keep(min(cushion, room))
}

// isServers reports whether the image is that of an ordinary server, whose collector goes through much new memory before it reuses any.
func (e *entry) isServers() bool { return e.image.Manifest().Runtime == manifest.RuntimeProcess }

// fitPayloads takes the payloads' bytes from room, or else drops them.
func (e *entry) fitPayloads(room *int64) {
	if size := e.payloadBytes(); size <= *room {
		*room -= size
	} else {
		e.dropPayloads()
	}
}

func (d *Depot) unpin(e *entry, count *int) {
	d.mu.Lock()
	*count--
	d.touchLocked(e)
	if count == &e.feeding || !e.standby {
		e.lastBusy = time.Now()
	}
	e.freeIfUnused()
	d.tidyAndUnlock()
}

// retireLocked takes an image out of the depot and loses it.
func (d *Depot) retireLocked(e *entry, reason error) {
	d.removeLocked(e)
	e.image.Lose(reason)
	e.freeIfUnused()
}

// removeLocked takes an image out of the depot, and leaves closing it to the caller.
func (d *Depot) removeLocked(e *entry) {
	if id := e.image.ID(); d.images[id] == e {
		delete(d.images, id)
	}
	e.retired = true
	e.stopAwaiting()
	e.stop()
}

// freeIfUnused waits for the last pin, so that a descriptor is never closed,
// and its number reused, while it is being handed to a clone.
func (e *entry) freeIfUnused() {
	if e.retired && e.pins == 0 {
		go e.image.Close() // giving 600 MB back to the kernel is too slow to do under a lock
	}
}

func (d *Depot) touchLocked(e *entry) {
	d.uses++
	e.lastUse = d.uses
}

// recycleLocked takes an image that is not acquired out of the depot, and offers
// its memory to the reserve.
func (d *Depot) recycleLocked(e *entry) {
	d.removeLocked(e)
	d.fitExtrasLocked()
	d.reserve.Recycle(e.image)
}

// tidyAndUnlock gives up what is dropped or over a limit.
func (d *Depot) tidyAndUnlock() {
	var dropped []snapshot.ID
	for id, e := range d.images {
		if e.dropped && e.pins == 0 && e.feeding == 0 {
			d.recycleLocked(e)
			dropped = append(dropped, id)
		}
	}
	var evicted []eviction
	_, over := d.fitStandbyLocked(d.byWantLocked(), d.config.StandbyLimit)
	for _, e := range over {
		if e.idle() {
			evicted = append(evicted, d.evictLocked(e, "the standby memory is full of images that are wanted more"))
		}
	}
	evicted = append(evicted, d.makeRoomLocked(0, "the node is over its memory limit")...)
	d.fitExtrasLocked()
	d.mu.Unlock()
	d.noteEvicted(evicted)
	for _, id := range dropped {
		d.config.Changed(id)
	}
}

// memoryLocked returns what is free under the limit, which may be less than
// nothing, and what evicting every idle image would add.
func (d *Depot) memoryLocked() (free, idle int64) {
	free = cmp.Or(d.config.MemoryLimit, unlimited) - d.reserved - d.overrun - d.scratch
	for _, e := range d.images {
		free -= e.footprint()
		if e.idle() {
			idle += e.footprint()
		}
	}
	return free, idle
}

// errNoMemory explains that an image needs more than can be had.
func errNoMemory(need, most int64) error {
	return fmt.Errorf("%w: it needs %d MB and %d MB can be had; raise the node's memory limit or run less on it",
		ErrNoMemory, need/1e6, max(most, 0)/1e6)
}

// makeRoomLocked evicts idle images, the least wanted first, until need bytes
// are free or none is left.
func (d *Depot) makeRoomLocked(need int64, reason string) (evicted []eviction) {
	free, _ := d.memoryLocked()
	for _, e := range slices.Backward(d.byWantLocked()) {
		if free < need && e.idle() {
			free += e.footprint()
			evicted = append(evicted, d.evictLocked(e, reason))
		}
	}
	return evicted
}

// An eviction is noted once the depot's mutex is free.
type eviction struct {
	id     snapshot.ID
	reason string
}

func (d *Depot) evictLocked(e *entry, reason string) eviction {
	d.retireLocked(e, image.ErrClosed)
	return eviction{e.image.ID(), reason}
}

func (d *Depot) noteEvicted(evicted []eviction) {
	for _, e := range evicted {
		d.config.Event(event.Event{Kind: event.Evicted, Snapshot: e.id.String(), Reason: e.reason})
		d.config.Changed(e.id)
	}
}
