package node

import (
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
)

const wasDeleted = "the function was deleted"

// noteDeleted reports whether the view has lost any function that the node had.
func (l *loop) noteDeleted(view *catalog.View) (lost bool) {
	for _, f := range *l.functions.Load() {
		if _, deployed := view.Functions[f.name]; !deployed {
			f.front.Withdraw()
			l.dismiss(f)
			lost = true
		}
	}
	for _, parcel := range view.Parcels {
		if _, deleted := view.Deleted[parcel.Function]; deleted { // perhaps while this node was down
			l.partsOf(parcel.Function)
		}
	}
	return lost
}

// dismiss ends all that belongs to a deleted function, but its rights and the connections that its instances need to finish their work.
func (l *loop) dismiss(f *function) {
	var snapshots []string
	for _, publication := range f.record.History() {
		snapshots = append(snapshots, publication.Snapshot.String())
	}
	f.rules.Delete(l.now(), wasDeleted, snapshots)
	f.record, f.main, f.canary, f.dismissed = catalog.Function{}, nil, nil, true
	delete(l.unservable, f)
	l.output.Forget(f.name)
	l.forgetHistory(f)
	l.past.NoteDeleted(f.name, time.Now())
	l.scaleOuts.fail(f.name, wasDeleted)
}

// clearDeleted closes a deleted function's connections once its last instance has gone.
func (l *loop) clearDeleted(f *function) {
	if f.dismissed && f.pool.Status().Live == 0 {
		f.dismissed = false
		l.databases.Forget(f.name)
	}
}
