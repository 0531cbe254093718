package depot

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/reserve"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/cores"
)

// Making its pages is most of the time that a successor's image takes, and can be done while that snapshot is
// still warming up. journal/decisions/notice-of-a-release.md has the evidence.

const (
	// mostHeirs bounds their memory, and the cores that touch it.
	mostHeirs = 4
	// heirLingers is how long one waits for its image once that has been published.
	heirLingers = 10 * time.Second
	// longestNotice bounds the effect of a wrong clock.
	longestNotice = time.Minute
)

// An heir is a blank for the successor of an image that is here. Like the two images
// during a release, it is outside the standby limit. It gives way to every image and instance.
type heir struct {
	until   time.Time
	due     bool             // the successor has yet to be published
	reserve *reserve.Reserve // nil while the image is not here, or there is no room
	bytes   int64            // of the image that is here
	free    context.CancelFunc
}

// Foresee names the snapshots whose successors are being made, and how long to wait for each.
func (d *Depot) Foresee(due map[snapshot.ID]time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(due)+len(d.heirs) == 0 {
		return
	}
	for id, h := range d.heirs {
		if _, still := due[id]; h.due && !still {
			h.due, h.until = false, time.Now().Add(heirLingers)
		}
	}
	for id, left := range due {
		if d.heirs[id] == nil {
			d.heirs[id] = &heir{}
		}
		d.heirs[id].due, d.heirs[id].until = true, time.Now().Add(min(left, longestNotice))
	}
	d.fitExtrasLocked()
}

// fitHeirsLocked gives heirs their memory out of what is free, those of the most wanted images first.
func (d *Depot) fitHeirsLocked(byWant []*entry, free *int64) {
	if len(d.heirs) == 0 {
		return
	}
	var fitted []*heir
	for _, e := range byWant {
		h, size := d.heirs[e.image.ID()], image.Size{Memory: e.image.Manifest().MemoryBytes}
		// A node without room for both images overwrites the old one, whose pages exist.
		if h == nil || e.filling || e.footprint() > *free || len(fitted) == mostHeirs || time.Now().After(h.until) {
			continue
		}
		if h.reserve == nil && h.due {
			var ctx context.Context
			ctx, h.free = context.WithCancel(d.ctx)
			h.reserve, h.bytes = reserve.NewYielding(ctx, d.config.Log, d.idleShare), size.Memory
		}
		if h.reserve != nil {
			*free, fitted = *free-h.reserve.Keep(size, *free), append(fitted, h)
		}
	}
	maps.DeleteFunc(d.heirs, func(_ snapshot.ID, h *heir) bool {
		if !slices.Contains(fitted, h) {
			h.drop()
		}
		return time.Now().After(h.until)
	})
}

func (d *Depot) idleShare() float64 {
	if d.config.IdleCores == nil {
		return 1
	}
	return d.config.IdleCores() / float64(cores.All())
}

func (h *heir) drop() {
	if h.reserve != nil {
		h.free()
		h.reserve = nil
	}
}

// inheritLocked returns the blank that was made for an order's image, or nil.
func (d *Depot) inheritLocked(o order, maxSurplus int64) *image.Blank {
	for id, h := range d.heirs {
		if h.reserve == nil || h.due || !o.successor && !o.shortcuts.from(id) {
			continue
		}
		if o.manifest.MemoryBytes > 2*h.bytes { // a blank's file has room for no more
			continue
		}
		if blank := h.reserve.Take(min(o.manifest.MemoryBytes, h.bytes), maxSurplus); blank != nil {
			h.drop()
			return blank
		}
	}
	return nil
}

// from reports whether a snapshot is one that they draw on.
func (s Shortcuts) from(id snapshot.ID) bool {
	return slices.ContainsFunc(s.Shares, func(share Share) bool { return share.ID == id }) ||
		slices.ContainsFunc(s.Patches, func(p Patch) bool { base, _, _ := p.Manifest.PatchEnds(); return base == id })
}

// heirBytesLocked returns what heirs hold, and what is still to be touched.
func (d *Depot) heirBytesLocked() (held, missing int64) {
	for _, h := range d.heirs {
		if h.reserve != nil {
			has, lacks := h.reserve.Bytes()
			held, missing = held+has, missing+lacks
		}
	}
	return held, missing
}
