package node

import (
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/takeover"
)

// Interim returns the replaced revision that the node serves until the main one is whole.
func (f *Function) Interim() (snapshot string, ok bool) { return f.takeover.Interim() }

// InHand returns the replaced revision whose copy the node is finishing.
func (f *Function) InHand() (snapshot string, ok bool) { return f.takeover.InHand() }

// replaceMain tells the takeover of a release, before the node turns to that.
func (f *Function) replaceMain() {
	old := &f.main
	f.takeover.Replaced(f.node.now)
	// A replica takes longer to start than its successor's files take to come.
	if old.copy == plan.Whole && old.fit.Fits() && !old.fit.Cold && !old.Program.HoldsFormerSecret() {
		f.takeover.StandIn(old.Snapshot)
	}
	f.endUnlessEntitled()
	if slices.Contains(f.takeover.MayStart(), old.Snapshot) {
		if f.replaced == nil {
			f.replaced = map[string]*holding{}
		}
		f.replaced[old.Snapshot] = &holding{Revision: old.Revision}
	}
}

// endUnlessEntitled lets a replaced revision start only on a node that has held rights ever since the release. A command
// reports the takeover as complete if a node that has none is silent, and rights that come later must not undo that.
// A node that can start nothing is sent no new image, so commands would wait for it in vain.
func (f *Function) endUnlessEntitled() {
	if len(f.takeover.MayStart()) == 0 {
		return
	}
	status := f.pool.Status()
	if status.Rights <= status.Leaving || status.Live == 0 && (f.node.phase >= Replacing || f.node.Machine.FreeRoom() == 0) {
		f.redirect()
	}
}

// redirect keeps every replaced revision from starting. One that already runs is taken over from as usual.
func (f *Function) redirect() {
	id, ok := f.takeover.Interim()
	f.takeover.Redirected()
	if ok && f.pool.Uses(id).Ready == 0 {
		f.withdraw(id, "its revision was withdrawn")
	}
}

// orInterim returns what the pool is to fork from, given what the node has of the main revision.
func (f *Function) orInterim(main *Source) *Source {
	f.takeover.Follow(f.node.now, f.main.Snapshot, func(id string) takeover.Image {
		c := f.main.copies
		if id != f.main.Snapshot {
			c = f.node.Depot.Copies(id)
		}
		return takeover.Image{Arriving: c.summary() == plan.Arriving, Arrived: c.Arrived, Whole: c.Whole, Local: c.InMemory || c.Stored}
	})
	f.endUnlessEntitled()
	// Whoever changes a secret looks for its former value only in the revisions that have traffic or instances.
	if slices.ContainsFunc(f.takeover.MayStart(), func(id string) bool { return f.replaced[id].Program.HoldsFormerSecret() }) {
		f.redirect()
	}
	for _, id := range f.takeover.MayStart() {
		replaced := f.replaced[id]
		replaced.update(f.node.Depot)
		if !replaced.fit.Fits() {
			f.takeover.Stop(id)
		} else if interim, _ := f.takeover.Interim(); id == interim && replaced.copies.Whole {
			main = replaced.source(true)
		}
	}
	return main
}

func (f *Function) forgetReplaced() {
	maps.DeleteFunc(f.replaced, func(id string, _ *holding) bool { return !slices.Contains(f.takeover.MayStart(), id) })
}

// describeInHand reports the copy that the node is finishing in place of the main revision's.
// Planners order no image to a node that names another snapshot than theirs.
func (f *Function) describeInHand(local *plan.Local) {
	if id, ok := f.takeover.InHand(); ok {
		h := f.replaced[id]
		local.Snapshot, local.Copy, local.Arrived, local.Parents = id, plan.Arriving, h.inMemory(), h.parents()
	}
}
