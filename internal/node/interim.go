package node

import (
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// A replacedRevision was the main one when the node copied it, or began to. The catalog may no longer list it.
type replacedRevision struct {
	spec     manifest.Function
	manifest snapshot.Manifest
	fit      fitness
	holding
}

// followRelease tells the takeover of a function's next record, before the node turns to that.
func (l *loop) followRelease(f *function, next catalog.Function) {
	old := f.record
	switch {
	case next.Redirections != old.Redirections || next.Canary != old.Canary || next.Generation < old.Generation:
		l.redirect(f)
	case !next.Published.Equal(old.Published) && next.Snapshot.ID() != f.snapshot:
		f.takeover.Replaced(l.now())
		// A replica takes longer to start than its successor's files take to come.
		if f.copy == plan.Whole && f.fit.fits() && !f.fit.cold && !l.holdsFormerSecret(old.Spec) {
			f.takeover.StandIn(f.snapshot)
		}
		if id := f.snapshot; slices.Contains(f.takeover.MayStart(), id) {
			if f.replaced == nil {
				f.replaced = map[snapshot.ID]*replacedRevision{}
			}
			f.replaced[id] = &replacedRevision{spec: old.Spec, manifest: old.Snapshot, fit: f.fit}
		}
	}
}

// holdsFormerSecret keeps a replaced revision from starting, since `secret set` looks for
// a former value only in the revisions that have traffic or instances.
func (l *loop) holdsFormerSecret(spec manifest.Function) bool {
	return len(l.catalog.View().RotatedSince(spec)) > 0
}

// redirect keeps every replaced revision from starting. One that already runs is taken over from as usual.
func (l *loop) redirect(f *function) {
	id, ok := f.takeover.Interim()
	f.takeover.Redirected()
	runs := func(in dispatch.Info) bool { return in.Ready && in.Snapshot == id.String() }
	if ok && !slices.ContainsFunc(f.pool.Instances(), runs) {
		l.withdraw(f, id, "its revision was withdrawn")
	}
}

// orInterim returns what the pool is to fork from, given what the node has of the main revision.
func (l *loop) orInterim(f *function, main *dispatch.Source, images []depot.ImageStatus, stored []snapshot.ID) *dispatch.Source {
	f.takeover.Follow(l.now(), f.snapshot, func(id snapshot.ID) takeover.Image {
		var h holding
		status := h.update(id, images, stored)
		local := h.copy != plan.None || h.filling
		return takeover.Image{Arriving: h.copy == plan.Arriving, Arrived: h.inMemory, Whole: status.Whole, Local: local}
	})
	for _, id := range f.takeover.MayStart() {
		if l.holdsFormerSecret(f.replaced[id].spec) {
			l.redirect(f)
		}
	}
	for _, id := range f.takeover.MayStart() {
		r := f.replaced[id]
		l.syncFit(&r.fit, r.spec, r.manifest, id)
		status := r.update(id, images, stored)
		if !r.fit.fits() {
			f.takeover.Stop(id)
		} else if interim, _ := f.takeover.Interim(); id == interim {
			main = r.fit.apply(memorySource(r.spec, status))
		}
	}
	return main
}

// forgetReplaced runs once the pool has its source, so that mayServe never misses a revision on its way into the pool.
func (f *function) forgetReplaced() {
	ids := f.takeover.MayStart()
	maps.DeleteFunc(f.replaced, func(id snapshot.ID, _ *replacedRevision) bool { return !slices.Contains(ids, id) })
	f.mayStart.Store(&ids)
}

// mayServe lists the snapshots that may yet be given a request here. It is safe outside the loop.
func (f *function) mayServe() []snapshot.ID {
	mayStart := f.mayStart.Load() // first, so that the pool is no older
	ids := f.pool.Serves()
	if mayStart == nil {
		return ids
	}
	for _, id := range *mayStart {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// describeInHand reports the copy that the node is finishing in place of the main revision's.
// Planners order no image to a node that names another snapshot than theirs.
func (f *function) describeInHand(local *plan.Local) {
	if id, ok := f.takeover.InHand(); ok {
		r := f.replaced[id]
		local.Snapshot, local.Copy, local.Arrived, local.Parents = id.String(), plan.Arriving, r.inMemory, r.parents
	}
}
