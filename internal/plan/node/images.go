package node

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/plan/workset"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A holding is what the node has of one revision.
type holding struct {
	*Revision
	fit    Fit
	copies Copies
	copy   plan.Copy // as planners are told it; a standby copy does not show until it is whole

	preloaded bool           // the stored copy has been brought into memory once, unasked
	reload    takeover.Retry // of the stored copy, while it is needed

	// What a chunk took when demand last brought an image from other nodes, and from the disk.
	chunkCopy, chunkLoad time.Duration
}

func (h *holding) update(depot Depot) {
	h.fit, h.copies = h.Program.Fit(), depot.Copies(h.Snapshot)
	h.copy = h.copies.summary()
	if took := h.copies.ChunkTime; took > 0 && h.copies.FromDisk {
		h.chunkLoad = took
	} else if took > 0 {
		h.chunkCopy = took
	}
}

func (c *Copies) summary() plan.Copy {
	switch {
	case c.Whole:
		return plan.Whole
	case c.Stored:
		return plan.Stored
	case c.InMemory && !c.Standby:
		return plan.Arriving
	}
	return plan.None
}

func (h *holding) arriving() bool { return h.copies.InMemory && !h.copies.Whole }

// filling says that a standby copy is on its way.
func (h *holding) filling() bool { return h.arriving() && h.copies.Standby }

// inMemory is the share of the image that is here, not counting a standby copy that is on its way.
func (h *holding) inMemory() float64 {
	if h.filling() {
		return 0
	}
	return h.copies.Arrived
}

func (h *holding) parents() []string {
	if !h.arriving() {
		return nil
	}
	return h.copies.Parents
}

// source describes the image in memory, or returns nil if the node cannot run it.
// lazily says that clones were to start before it was whole.
func (h *holding) source(lazily bool) *Source {
	if !h.fit.Fits() {
		return nil
	}
	c := &h.copies
	from := &Source{Revision: h.Revision, Fit: h.fit, Copies: *c}
	switch {
	case c.FromDisk, c.Ahead:
	case c.Lazy && lazily: // a link that no clone used makes no lazy fork
		from.Mode, from.Parent = event.ModeLazy, c.LazyParent
	case len(c.Parents) > 0:
		from.Mode, from.Parent = event.ModeFull, c.Parents[0] // it stands for them all
	}
	return from
}

// sync tells the pool what it can fork from, and tends the function's images.
func (f *Function) sync() {
	if !f.Deployed() {
		f.dropRetired()
		return
	}
	f.main.update(f.node.Depot)
	f.syncCalendar()
	f.findPredecessor()
	if f.main.copies.Preload {
		f.use.Preloading(f.node.now)
	} else if f.main.arriving() {
		f.noteArrival(!f.main.filling())
	}
	f.syncLazy()

	sources := Sources{Percent: f.record.Percent}
	sources.Main = f.orInterim(f.mainSource())
	sources.Canary = f.syncCanary()
	sources.Coming = f.takeover.MayStart()
	f.syncKeep()
	f.pool.SetSources(sources)
	f.endOverdue()
	f.forgetReplaced()

	if f.main.copy == plan.Stored && !f.main.preloaded {
		f.preload()
	} else {
		f.loadSuccessor()
	}
	f.paceImages()
	f.dropRetired()
	f.syncCache()
}

// mainSource returns nil if nothing can be forked from the main revision yet.
func (f *Function) mainSource() *Source {
	main, forecast := &f.main, f.lazy.forecast
	switch {
	case !main.fit.Fits():
	case main.copies.Whole:
		return main.source(forecast.Start || main.copies.Arrival.Eager)
	case forecast.Start:
		from := main.source(true)
		from.Stall = forecast.Stall
		return from
	case main.copies.Stored:
		return &Source{Revision: main.Revision, Fit: main.fit, OnDisk: true, Stall: workset.FromDisk}
	}
	return nil
}

// paceImages holds back the images that arrive beside one that serves.
func (f *Function) paceImages() {
	now, depot := f.node.now, f.node.Depot
	if f.main.copy != plan.None && f.main.copy != plan.Whole && !f.main.filling() {
		status := f.pool.Status()
		heldBack := takeover.HeldBack(now-f.changedAt, status.Ready, f.node.idleCores)
		depot.SetUnhurried(f.main.Snapshot, f.unhurried || heldBack && status.Serving && !status.Slow && !f.takeover.Urgent(now))
	}
	if id, ok := f.takeover.InHand(); ok {
		depot.SetUnhurried(id, false)
	}
	if f.split() {
		depot.SetUnhurried(f.canary.Snapshot, true)
	}
}

// dropRetired frees older snapshots' images once no instance runs on them, or is about to.
func (f *Function) dropRetired() {
	f.retired = slices.DeleteFunc(f.retired, func(id string) bool {
		if f.Deployed() && id == f.main.Snapshot || f.isCanary(id) {
			return true
		}
		use := f.pool.Uses(id)
		if use.Source || slices.Contains(f.takeover.MayStart(), id) {
			return false
		}
		if f.takeover.Outpaced() {
			f.node.Depot.CancelCopy(id)
		}
		if id == f.predecessor || use.Live > 0 {
			return false
		}
		f.node.Depot.Drop(id)
		return true
	})
}
