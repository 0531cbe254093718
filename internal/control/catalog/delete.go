package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
)

// A Tombstone is what stays of a deleted function, for good.
//
// Deleting lowers the quota to zero, and takes no right from anyone: a node that
// is cut off may still be running instances on its own. Each node burns its
// rights once its instances are gone. Those that are left count against the
// quota of the next function of that name.
type Tombstone struct {
	Minted    int
	Snapshots []snapshot.ID // that it had, and its patches; their stored copies can go
}

// ErrRightsLeft refuses a new function whose quota the instances of a deleted
// one of the same name could exceed.
var ErrRightsLeft = errors.New("the deleted function of this name may still have instances")

// Delete ends a function. Deleting it again changes nothing.
func (c *Catalog) Delete(ctx context.Context, cmd Command, name string) error {
	if err := checkSegment("a function's name", name); err != nil {
		return err
	}
	key := functionKey(name)
	deletion := releaseChange(name, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		f, err := r.function(name)
		if f.Deleted {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		remains := Function{Deleted: true, Spec: manifest.Function{Name: name}, Generation: f.Generation, Minted: f.Minted, Deletions: f.Deletions + 1}
		for _, p := range f.History() {
			remains.Previous = append(remains.Previous, Publication{Snapshot: p.Snapshot, Generation: p.Generation})
		}
		for _, o := range f.Outgoing {
			if !slices.ContainsFunc(remains.Previous, func(p Publication) bool { return p.Snapshot == o.Snapshot }) {
				remains.Previous = append(remains.Previous, Publication{Snapshot: o.Snapshot})
			}
		}
		for _, revision := range f.Revisions() {
			for _, patch := range revision.Patch.Manifests() {
				remains.Previous = append(remains.Previous, Publication{Snapshot: patch.ID()})
			}
		}
		writes := []clientv3.Op{putFunction(key, remains)}
		if c.lastOrder(r, name) > 0 { // those that etcd has not heard of end when the name is used again
			writes = append(c.endHolds(r, name), writes...)
		}
		return writes, nil
	})
	deletion.subjects = append(deletion.subjects, deletionSubject(name))
	deletion.yieldsTo = []string{functionSubjects(name), holdKey(name)}
	return c.apply(ctx, cmd, deletion)
}

// endHolds writes a request for no instances. That outranks the function's holds, even those
// still on their way, so that none of them applies to a later function of this name.
func (c *Catalog) endHolds(r *reading, name string) []clientv3.Op {
	id, now, order := newID(), time.Now(), orderWithEtcd(c.lastOrder(r, name), c.agreedTime())
	return []clientv3.Op{put(holdKey(name), order), put(scaleOutKey(id), ScaleOut{
		ID: id, Function: name, Order: order, Created: now, Deadline: now, HoldUntil: now, Result: &ScaleResult{Outcome: OutcomeReady},
		Sequence: plan.Sequence{Replaces: plan.Earlier{Below: order}},
	})}
}

// revive prepares a deleted function's record for a publish. It keeps only the counts.
func (f Function) revive(quota int) (Function, error) {
	if f.Minted > quota {
		return f, fmt.Errorf("%w: nodes have yet to give up %d of its rights, more than the new quota of %d; "+
			"`forktree status` names any that are down, to bring back or remove", ErrRightsLeft, f.Minted, quota)
	}
	return Function{Generation: f.Generation, Minted: f.Minted, Deletions: f.Deletions}, nil
}

// splitDeleted sorts the records into functions and tombstones.
func splitDeleted(records map[string]Function) (map[string]Function, map[string]Tombstone) {
	functions, deleted := make(map[string]Function, len(records)), map[string]Tombstone{}
	for name, f := range records {
		if !f.Deleted {
			functions[name] = f
			continue
		}
		tombstone := Tombstone{Minted: f.Minted}
		for _, p := range f.Previous {
			tombstone.Snapshots = append(tombstone.Snapshots, p.Snapshot)
		}
		deleted[name] = tombstone
	}
	return functions, deleted
}
