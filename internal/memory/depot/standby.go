package depot

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/ram"
)

const (
	// firstCloneWait is how long a demanded image that is whole stays in use for a
	// clone that has not acquired it yet.
	firstCloneWait = 2 * time.Second

	// payloadWait is how long compressed payloads wait for a further child.
	payloadWait = 5 * time.Second

	expireEvery = 500 * time.Millisecond
)

// A Preference is an image's place in the order of what the node wants to keep.
type Preference struct {
	ID   snapshot.ID
	Kept bool // it is outside the standby limit and is never overwritten
}

// Prefer ranks images, the most wanted first. Unlisted ones are the least wanted
// of all, and go by their last use. Until the first call every image is kept.
func (d *Depot) Prefer(ranked []Preference) {
	d.mu.Lock()
	if d.ranks != nil && slices.Equal(ranked, d.ranked) {
		d.mu.Unlock()
		return
	}
	d.ranked, d.ranks = slices.Clone(ranked), map[snapshot.ID]int{}
	for rank, p := range slices.Backward(ranked) {
		d.ranks[p.ID] = rank
	}
	d.tidyAndUnlock()
}

// FetchStandby is Fetch for an image that nobody waits for. It displaces no image
// that is wanted more, and fails with ErrStandbyFull or ErrNoMemory instead. The
// copy is slow enough to go unnoticed, unless SetUnhurried or Fetch hurries it.
func (d *Depot) FetchStandby(m snapshot.Manifest, feed source.Feed) error {
	feed.Lazy = nil
	_, err := d.fetch(order{manifest: m, feed: feed, standby: true})
	return err
}

// Preload brings a stored copy into memory at full speed, though nobody waits for it.
// It finds room, or fails, as a standby copy does, and counts against the standby
// limit from the start.
func (d *Depot) Preload(m snapshot.Manifest) error {
	_, err := d.fetch(order{manifest: m, preload: true})
	return err
}

// CancelStandby stops a standby copy that is still arriving, unless it has a clone.
// Its children must find other parents. Its memory becomes the blank, as with Drop.
func (d *Depot) CancelStandby(id snapshot.ID) {
	d.cancelIf(id, func(e *entry) bool { return e.standby })
}

// CancelCopy is CancelStandby for any image that is arriving from other nodes.
func (d *Depot) CancelCopy(id snapshot.ID) {
	d.cancelIf(id, func(e *entry) bool { return !e.fromDisk })
}

func (d *Depot) cancelIf(id snapshot.ID, applies func(*entry) bool) {
	d.mu.Lock()
	e := d.images[id]
	if e == nil || !applies(e) || !e.filling || e.pins > 0 {
		d.mu.Unlock()
		return
	}
	d.recycleLocked(e)
	d.tidyAndUnlock()
	d.config.Changed(id)
}

// rankLocked is lower for an image that is wanted more, and negative if it is kept.
func (d *Depot) rankLocked(id snapshot.ID) int {
	rank, listed := d.ranks[id]
	switch {
	case d.ranks == nil:
		return -1
	case !listed:
		return len(d.ranked)
	case d.ranked[rank].Kept:
		return rank - len(d.ranked)
	}
	return rank
}

// byWantLocked lists the images, the most wanted first.
func (d *Depot) byWantLocked() []*entry {
	all := make([]*entry, 0, len(d.images))
	for id, e := range d.images {
		e.rank, all = d.rankLocked(id), append(all, e)
	}
	slices.SortFunc(all, func(a, b *entry) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.lastUse, a.lastUse)) })
	return all
}

// countsLocked reports whether an image counts against the standby limit. One
// that is being read does, though it cannot go before its readers have done.
func (d *Depot) countsLocked(e *entry) bool {
	return d.rankLocked(e.image.ID()) >= 0 && !e.demanded() && e.awaited == nil
}

// awaitLocked keeps an image outside the standby limit for its first clone. The wait
// ends under the same lock that makes room for the image, so the limit holds throughout.
func (d *Depot) awaitLocked(e *entry) {
	e.stopAwaiting()
	var timer *time.Timer
	timer = time.AfterFunc(firstCloneWait, func() {
		d.mu.Lock()
		if e.awaited == timer {
			e.awaited = nil
		}
		d.tidyAndUnlock()
	})
	e.awaited = timer
}

func (e *entry) stopAwaiting() {
	if e.awaited != nil {
		e.awaited.Stop()
		e.awaited = nil
	}
}

// spareLocked reports whether an image may be overwritten.
func (d *Depot) spareLocked(e *entry) bool { return e.idle() && d.countsLocked(e) }

// fitStandbyLocked gives room to those of the images that count, in their order.
func (d *Depot) fitStandbyLocked(images []*entry, room int64) (within, over []*entry) {
	for _, e := range images {
		switch {
		case !d.countsLocked(e):
		case e.footprint() <= room:
			room, within = room-e.footprint(), append(within, e)
		default:
			over = append(over, e)
		}
	}
	return within, over
}

// expire does what only the passing of time, or the rest of the machine, calls for.
func (d *Depot) expire() {
	ticker := time.NewTicker(expireEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-d.ctx.Done():
			return
		}
		d.mu.Lock()
		var leastWanted *entry
		for _, e := range d.byWantLocked() {
			if !e.filling && e.feeding == 0 && (e.pins == 0 || e.standby) && time.Since(e.lastBusy) >= payloadWait {
				e.dropPayloads()
			}
			if d.spareLocked(e) {
				leastWanted = e
			}
		}
		var evicted []eviction
		// The kernel cannot take an image back by itself.
		if leastWanted != nil && ram.Available() < leastWanted.footprint()/2 {
			evicted = append(evicted, d.evictLocked(leastWanted, "the machine is short of memory"))
		}
		d.tidyAndUnlock()
		d.noteEvicted(evicted)
	}
}
