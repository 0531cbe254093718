package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A holding is what the node has of one snapshot.
type holding struct {
	copy      plan.Copy
	parents   []string       // while the image arrives
	filling   bool           // a standby copy is on its way, which copy does not show
	preloaded bool           // the stored copy has been brought into memory once, unasked
	reload    takeover.Retry // of the stored copy, while it is needed
	readied   *image.Image   // the one that the runtime was last told of
	inMemory  float64        // the share of the image; 0 while filling

	// Of the main revision alone: what the disk has of it, and the last one that the cache had.
	disk       standby.Holding
	lastCached snapshot.ID

	// What a chunk took when demand last brought an image from other nodes, and from the disk.
	chunkCopy, chunkLoad time.Duration
}

// update takes the depot's lists. It returns the status of the snapshot's image,
// which is zero if that is not in memory.
func (h *holding) update(id snapshot.ID, images []depot.ImageStatus, stored []snapshot.ID) depot.ImageStatus {
	h.copy, h.parents, h.filling, h.inMemory = plan.None, nil, false, 0
	if slices.Contains(stored, id) {
		h.copy = plan.Stored
	}
	at := slices.IndexFunc(images, func(s depot.ImageStatus) bool { return s.ID == id })
	switch {
	case at < 0:
		return depot.ImageStatus{}
	case images[at].Whole:
		h.copy = plan.Whole
	case images[at].Standby:
		h.filling, h.parents = true, images[at].Parents
	default:
		h.copy, h.parents = max(h.copy, plan.Arriving), images[at].Parents
	}
	h.measure(images[at])
	return images[at]
}

func (h *holding) measure(status depot.ImageStatus) {
	if !h.filling {
		h.inMemory = float64(status.Have) / float64(status.Total)
	}
	if chunk := status.Took / time.Duration(status.Total); chunk > 0 && status.FromDisk {
		h.chunkLoad = chunk
	} else if chunk > 0 {
		h.chunkCopy = chunk
	}
}

// syncImages tells each pool what it can fork from.
func (l *loop) syncImages() {
	images, stored := l.depot.Images(), l.depot.Stored()
	for _, f := range *l.functions.Load() {
		var from *dispatch.Source
		l.syncFit(&f.fit, f.record.Spec, f.record.Snapshot, f.snapshot)
		status := f.holding.update(f.snapshot, images, stored)
		f.findPredecessor(images)
		if status.Preload {
			f.use.Preloading(l.now())
		} else if status.Total > 0 && !status.Whole {
			l.noteArrival(f, !f.filling)
		}
		if l.syncLazy(f, status); status.Whole || f.lazy.forecast.Start {
			status.Lazy = status.Lazy && (f.lazy.forecast.Start || status.Arrival.Eager) // a link that no clone used makes no lazy fork
			if from = memorySource(f.record.Spec, status); !status.Whole {
				from.Stall = f.lazy.forecast.Stall
			}
		} else if slices.Contains(stored, f.snapshot) {
			from = l.storedSource(f)
		}
		from = l.orInterim(f, f.fit.apply(from), images, stored)
		l.makeReady(f)
		l.syncCanary(f, status, images, stored)
		l.syncKeep(f)
		f.pool.SetSource(f.snapshot, from)
		l.endOverdue(f)
		f.forgetReplaced()
		if f.copy == plan.Stored && !f.preloaded {
			l.preload(f)
		} else {
			l.loadSuccessor(f, status)
		}
		l.paceImages(f)
		l.dropRetired(f)
	}
	l.syncCache(stored)
	l.syncPreferences()
}

// makeReady tells the runtime once of each image that this node could fork from.
func (l *loop) makeReady(f *function) {
	readier, able := l.runtime.(runtime.Readier)
	if !able || l.Room == 0 || !f.fit.fits() {
		return
	}
	if img := l.depot.Peek(f.snapshot); img != f.readied {
		if f.readied = img; img != nil {
			readier.Ready(img)
		}
	}
}

func (l *loop) storedSource(f *function) *dispatch.Source {
	manifest := f.record.Snapshot
	return &dispatch.Source{Function: f.record.Spec, Snapshot: f.snapshot, Stall: workset.FromDisk, Load: func() error {
		return l.depot.Fetch(manifest, source.Feed{Lazy: []string{l.Name}})
	}}
}

func memorySource(spec manifest.Function, status depot.ImageStatus) *dispatch.Source {
	from := &dispatch.Source{Function: spec, Snapshot: status.ID, Whole: status.Whole, Stored: status.Stored, Feeding: status.Feeding, Measured: status.Measured}
	switch {
	case status.FromDisk, status.Ahead:
	case status.Lazy:
		from.Mode, from.Parent = event.ModeLazy, status.LazyParent
	case len(status.Parents) > 0:
		from.Mode, from.Parent = event.ModeFull, status.Parents[0] // it stands for them all
	}
	return from
}

// dropRetired frees older snapshots' images once no instance runs on them, or is about to.
func (l *loop) dropRetired(f *function) {
	f.retired = slices.DeleteFunc(f.retired, func(id snapshot.ID) bool {
		if id == f.snapshot || f.canary != nil && id == f.canary.snapshot {
			return true
		}
		if f.pool.ForksFrom(id) || slices.Contains(f.takeover.MayStart(), id) {
			return false
		}
		if f.takeover.Outpaced() {
			l.depot.CancelCopy(id)
		}
		if id == f.predecessor {
			return false
		}
		name := id.String()
		if slices.ContainsFunc(f.pool.Instances(), func(in dispatch.Info) bool { return in.Snapshot == name }) {
			return false
		}
		l.depot.Drop(id)
		return true
	})
}

// nextImage returns a size that would hold any image that a spike could bring.
func (l *loop) nextImage() (size image.Size) {
	for _, f := range *l.functions.Load() {
		if f.copy == plan.None && !f.filling && !f.outdated() && l.Room > 0 && f.fit.fits() {
			size = size.Union(image.SizeOf(f.record.Snapshot))
		}
	}
	return size
}
