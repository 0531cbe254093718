package depot

import (
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/sys/ram"
)

// standbySurplusShare bounds the pages that a standby copy may hold for nothing, as
// a fraction of its size. It stays for long, and has the time to touch new ones.
const standbySurplusShare = 16

// A placement says whose memory a new image may take.
type placement struct {
	victims    []*entry // it may overwrite any one of these, the least wanted first
	displaced  []*entry // these go, even if they are not overwritten
	maxSurplus int64    // see image.Blank.Suits
}

func (d *Depot) placeDemandLocked(o order) (p placement, err error) {
	need := image.Footprint(o.manifest)
	free, idle := d.memoryLocked()
	if free+idle < need {
		return p, errNoMemory(need, free+idle)
	}
	base := d.baseLocked(o) // patching it is quicker than any fetch
	for _, e := range slices.Backward(d.byWantLocked()) {
		if o.successor && free < need && e.idle() || !o.successor && d.spareLocked(e) {
			p.victims = append(p.victims, e)
		}
	}
	if at := slices.Index(p.victims, base); at >= 0 && free+idle-base.footprint() >= need {
		p.victims = slices.Delete(p.victims, at, at+1)
	}
	p.maxSurplus = free + idle - need
	return p, nil
}

func (d *Depot) placeStandbyLocked(o order) (p placement, err error) {
	need, rank := image.Footprint(o.manifest), d.rankLocked(o.manifest.ID())
	free, _ := d.memoryLocked()
	room := d.config.StandbyLimit
	var lesser []*entry // the most wanted first
	for _, e := range d.byWantLocked() {
		if d.spareLocked(e) && d.rankLocked(e.image.ID()) >= rank {
			free, lesser = free+e.footprint(), append(lesser, e)
		} else if d.countsLocked(e) {
			room -= e.footprint()
		}
	}
	if free < need {
		return p, errNoMemory(need, free)
	}
	if rank >= 0 && room < need {
		return p, fmt.Errorf("%w: it needs %d MB and %d MB are left", ErrStandbyFull, need/1e6, max(room, 0)/1e6)
	}
	if rank >= 0 {
		room -= need
	}
	room = min(room, free-need)
	var within []*entry
	within, p.displaced = d.fitStandbyLocked(lesser, room)
	for _, e := range within {
		room -= e.footprint()
	}
	// What must go anyway is overwritten before what could stay.
	p.victims = slices.Clone(p.displaced)
	slices.Reverse(p.victims)
	base := d.baseLocked(o)
	for _, e := range slices.Backward(within) {
		if _, listed := d.ranks[e.image.ID()]; !listed && e != base {
			p.victims = append(p.victims, e)
		}
	}
	if p.maxSurplus = max(0, room); o.standby {
		p.maxSurplus = min(p.maxSurplus, o.manifest.MemoryBytes/standbySurplusShare)
	}
	return p, nil
}

// newImageLocked makes an empty image of the best memory that a placement allows.
func (d *Depot) newImageLocked(o order, p placement) (_ *image.Image, evicted []eviction, _ error) {
	m := o.manifest
	reason := "to make room for snapshot " + m.ID().Short()
	blank := d.inheritLocked(o, p.maxSurplus)
	if blank == nil {
		blank = d.reserve.Take(m.MemoryBytes, p.maxSurplus)
	}
	suits := func(e *entry) bool { return e.image.Suits(m.MemoryBytes, p.maxSurplus) }
	if at := slices.IndexFunc(p.victims, suits); blank == nil && at >= 0 {
		victim := p.victims[at]
		d.removeLocked(victim)
		blank, evicted = victim.image.Recycle(), []eviction{{victim.image.ID(), "overwritten by snapshot " + m.ID().Short()}}
	}
	for _, e := range p.displaced {
		if !e.retired {
			evicted = append(evicted, d.evictLocked(e, reason))
		}
	}
	need := image.Footprint(m)
	if blank != nil {
		need += max(0, blank.Floor()-m.MemoryBytes)
	} else if o.standby {
		// As with the blank, the machine must keep as much again.
		if spare := ram.Available(); spare < 2*need {
			return nil, evicted, fmt.Errorf("%w: it needs %d MB, and the machine has only %d MB free", ErrNoMemory, need/1e6, spare/1e6)
		}
		blank, _ = image.NewBlank(image.Size{Memory: m.MemoryBytes}) // for huge pages; a sparse image will do
	}
	evicted = append(evicted, d.makeRoomLocked(need, reason)...)
	if blank == nil {
		img, err := freshImage(m, o.feed.DiskFirst || o.preload || o.successor)
		if err == nil && o.preload {
			img.KeepPayloads()
		}
		return img, evicted, err
	}
	img, err := image.NewDense(m, blank)
	if err == nil && (o.successor || o.standby) {
		img.MakeHugePages()
	}
	return img, evicted, err
}

// freshImage returns an image that has no pages yet.
func freshImage(m snapshot.Manifest, fromDisk bool) (*image.Image, error) {
	if !fromDisk {
		return image.New(m)
	}
	blank, err := image.NewBlank(image.Size{Memory: m.MemoryBytes})
	if err != nil {
		return image.New(m) // the kernel has no dense images
	}
	img, err := image.NewDense(m, blank)
	if err == nil {
		img.MakeHugePages()
	}
	return img, err
}
