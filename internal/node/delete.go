package node

import (
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// A name keeps its pool through a deletion. So the instances of a deleted
// function and of its successor are counted against the same rights.

const wasDeleted = "the function was deleted"

// functionFor returns the parts for a deployed function, new or not.
func (l *loop) functionFor(record catalog.Function) *function {
	name := record.Spec.Name
	if f := l.function(name); f != nil {
		if f.record.Deletions != record.Deletions { // this node never saw the tombstone
			l.dismiss(f)
		}
		return f
	}
	f := l.deleted[name]
	delete(l.deleted, name)
	if f == nil {
		f = &function{name: name, pool: dispatch.New(l.shared, name)}
	}
	if f.front == nil {
		f.front = l.gateway.Add(record.Spec, f.pool, l.fleet.Rank(l.Name))
	} else {
		f.front.SetSpec(record.Spec)
		f.front.Reinstate()
	}
	return f
}

// noteDeleted runs while the loop's list still holds what the view has lost.
func (l *loop) noteDeleted(view *catalog.View) {
	for _, f := range *l.functions.Load() {
		if _, deployed := view.Functions[f.name]; !deployed {
			f.front.Withdraw()
			l.dismiss(f)
			l.deleted[f.name] = f
		}
	}
	for _, parcel := range view.Parcels {
		name := parcel.Function
		if _, deleted := view.Deleted[name]; deleted && l.deleted[name] == nil { // while this node was down
			l.deleted[name] = &function{name: name, pool: dispatch.New(l.shared, name)}
		}
	}
	for _, f := range l.deleted {
		l.syncRights(f, view)
	}
	l.clearDeleted()
}

// dismiss ends all that belongs to a function's former life, but its rights.
func (l *loop) dismiss(f *function) {
	f.pool.Dismiss(wasDeleted)
	f.takeover.Redirected()
	for _, publication := range f.record.History() {
		f.retired = append(f.retired, publication.Snapshot)
	}
	f.record, f.snapshot, f.canary = catalog.Function{}, snapshot.ID{}, nil
	l.agent.Forget(l.now(), f.name)
	l.databases.Forget(f.name)
	l.output.Forget(f.name)
	l.scaleOuts.fail(f.name, wasDeleted)
}

// clearDeleted frees deleted functions' images, and burns their rights. It is
// called again and again, since a gift may still arrive and etcd may be away.
func (l *loop) clearDeleted() {
	for _, f := range l.deleted {
		status := f.pool.Status()
		if len(f.retired) > 0 && status.Live == 0 {
			l.databases.Forget(f.name) // a last request may have connected again
		}
		l.dropRetired(f)
		if status.Rights > 0 {
			l.startGift(f, map[string]int{quota.Nobody: status.Rights}, false)
		}
	}
}
