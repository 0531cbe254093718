package depot

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/link"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/snapshot"
)

// An entry is an image in memory. The depot's mutex guards all but image.
type entry struct {
	image *image.Image

	pins, feeding int
	lastUse       uint64
	dropped       bool // goes as soon as nobody uses it
	plain         bool // its compressed payloads were given up for lack of memory
	retired       bool // it is out of the map, and lost

	stop     context.CancelFunc // ends the filling
	filling  bool
	fetch    *link.Fetch // while it fills from other nodes
	fromDisk bool
	status   link.Status

	feed       source.Feed // its lazy parents are from the latest that named any
	startable  bool        // before it was whole
	lazy       bool        // faults have, or had, a fast way to be resolved
	lazyParent string      // the latest that granted a link
	orphans    int         // streams and links that are looking for a parent
}

func (e *entry) footprint() int64 { return image.Footprint(e.image.Manifest()) }

func (e *entry) idle() bool { return e.pins == 0 && e.feeding == 0 && !e.filling }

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
	return e.image, sync.OnceFunc(func() { d.unpin(e, &e.pins) }), true
}

// Drop frees a snapshot's image as soon as it is neither acquired nor feeding
// another node, unless Fetch asks for it again first. The stored copy stays.
func (d *Depot) Drop(id snapshot.ID) {
	d.mu.Lock()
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
	}
}

// Reserve sets the total of other memory, the instances' private pages, that
// counts against the limit. It evicts idle images to make up for it.
func (d *Depot) Reserve(bytes int64) {
	d.mu.Lock()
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

// fitExtrasLocked gives what the images and instances leave free to two things
// that only save time: first compressed payloads, those of the images used
// last going first, and then the reserve.
func (d *Depot) fitExtrasLocked() {
	free, _ := d.memoryLocked()
	for _, e := range slices.Backward(slices.SortedFunc(maps.Values(d.images), byLastUse)) {
		if size := e.image.Manifest().PackedBytes; !e.plain && size <= free {
			free -= size
		} else if !e.plain && size > 0 {
			e.plain = true
			go e.image.DropPayloads()
		}
	}
	size, most := d.expected, min(free, d.config.StandbyLimit)
	if size.Bytes() > most {
		size.Arena = 0
	}
	if size.Bytes() > most {
		size.Memory = 0
	}
	d.reserve.Keep(size)
}

func byLastUse(a, b *entry) int { return cmp.Compare(a.lastUse, b.lastUse) }

func (d *Depot) unpin(e *entry, count *int) {
	d.mu.Lock()
	*count--
	d.touchLocked(e)
	e.freeIfUnused()
	d.tidyAndUnlock()
}

// retireLocked takes an image out of the depot and loses it.
func (d *Depot) retireLocked(e *entry, reason error) {
	if id := e.image.ID(); d.images[id] == e {
		delete(d.images, id)
	}
	e.retired = true
	e.stop()
	e.image.Lose(reason)
	e.freeIfUnused()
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

// tidyAndUnlock frees the images that are dropped or over the limit.
func (d *Depot) tidyAndUnlock() {
	before := len(d.images)
	for _, e := range d.images {
		if e.dropped && e.pins == 0 && e.feeding == 0 {
			d.retireLocked(e, image.ErrClosed)
		}
	}
	evicted := d.evictLocked(0)
	d.fitExtrasLocked()
	changed := len(d.images) < before
	d.mu.Unlock()
	d.noteEvicted(evicted, "the node is over its memory limit")
	if changed {
		d.config.Changed()
	}
}

// memoryLocked returns what is free under the limit, which may be less than
// nothing, and what evicting every idle image would add.
func (d *Depot) memoryLocked() (free, idle int64) {
	free = cmp.Or(d.config.MemoryLimit, unlimited) - d.reserved - d.overrun
	for _, e := range d.images {
		free -= e.footprint()
		if e.idle() {
			idle += e.footprint()
		}
	}
	return free, idle
}

// makeRoomLocked evicts enough for a new image, or nothing if that would not do.
func (d *Depot) makeRoomLocked(m snapshot.Manifest) (evicted []*entry, err error) {
	need := image.Footprint(m)
	if free, idle := d.memoryLocked(); free+idle < need {
		return nil, fmt.Errorf("%w: it needs %d MB and %d MB can be had; raise the node's memory limit or run less on it",
			ErrNoMemory, need/1e6, max(free+idle, 0)/1e6)
	}
	return d.evictLocked(need), nil
}

// evictLocked takes out idle images, least recently used first, until need
// bytes are free or none is left.
func (d *Depot) evictLocked(need int64) []*entry {
	free, _ := d.memoryLocked()
	if free >= need {
		return nil
	}
	var idle []*entry
	for _, e := range d.images {
		if e.idle() {
			idle = append(idle, e)
		}
	}
	slices.SortFunc(idle, byLastUse)
	n := 0
	for ; n < len(idle) && free < need; n++ {
		free += idle[n].footprint()
		d.retireLocked(idle[n], image.ErrClosed)
	}
	return idle[:n]
}

func (d *Depot) noteEvicted(entries []*entry, reason string) {
	for _, e := range entries {
		d.config.Event(event.Event{Kind: event.Evicted, Snapshot: e.image.ID().String(), Reason: reason})
	}
}
