package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// restoreKey names the archive whose restore has begun and not ended. That one may be restored again.
const restoreKey = root + "restore"

// ErrNotEmpty refuses a restore that would meet what a cluster has.
var ErrNotEmpty = errors.New("an archive is restored only into a cluster with no functions and no secrets")

// Portable returns the function with the revisions whose snapshots are at hand, and nothing that holds only
// in this cluster. It is of no use without those that have traffic.
func (f Function) Portable(atHand func(snapshot.ID) bool) (_ Function, usable bool) {
	if slices.ContainsFunc(f.revisionsInUse(), func(r Revision) bool { return !atHand(r.Snapshot.ID()) }) {
		return f, false
	}
	withoutShortcuts := func(p *Patch) *Patch {
		if p == nil {
			return nil
		}
		return &Patch{Base: p.Base}
	}
	f.Stored, f.Outgoing, f.Patch, f.Previous = nil, nil, withoutShortcuts(f.Patch), slices.Clone(f.Previous)
	for i, p := range f.Previous {
		f.Previous[i].Stored, f.Previous[i].Kept = nil, nil
		if p.Kept != nil && atHand(p.Snapshot) {
			kept := *p.Kept
			kept.Patch = withoutShortcuts(kept.Patch)
			f.Previous[i].Kept = &kept
		}
	}
	return f, true
}

// Record returns the function as etcd would hold it, which every later version reads.
func (f Function) Record() []byte {
	return []byte(encode(wrapFunction(functionRecord{f, f.Snapshot.Marshal(), f.Snapshot.Hot})))
}

// ParseRecord is the inverse of Record.
func ParseRecord(record []byte) (Function, error) {
	f, err := decodeFunction(&mvccpb.KeyValue{Value: record})
	if err != nil {
		return f, err
	}
	return f, checkSegment("a function's name", f.Spec.Name)
}

// CheckRestore says why an archive may not be restored here.
func (c *Catalog) CheckRestore(ctx context.Context, archive string) error {
	if _, err := c.Begin(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	r, err := c.read(ctx, restoreKey)
	if err != nil {
		return err
	}
	return c.View().checkRestore(r, archive)
}

func (v *View) checkRestore(r *reading, archive string) error {
	var has []string
	for _, name := range slices.Sorted(maps.Keys(v.Functions)) {
		has = append(has, "function "+name)
	}
	for _, name := range slices.Sorted(maps.Keys(v.Secrets)) {
		has = append(has, "secret "+name)
	}
	if len(has) == 0 || stringIn(r.get(restoreKey)) == archive {
		return v.CheckFormats()
	}
	if shown := 8; len(has) > shown {
		has = append(has[:shown], fmt.Sprintf("and %d more", len(has)-shown))
	}
	return fmt.Errorf("%w, and this one has %s; delete them, or start a new cluster", ErrNotEmpty, strings.Join(has, ", "))
}

// BeginRestore fails as CheckRestore does. The steps after it add what the cluster lacks, and replace nothing.
func (c *Catalog) BeginRestore(ctx context.Context, archive string) error {
	return c.apply(ctx, Command{}, change{reads: []string{lastCommandKey, restoreKey}, decide: func(r *reading) ([]clientv3.Op, error) {
		return []clientv3.Op{put(restoreKey, archive)}, c.View().checkRestore(r, archive)
	}})
}

// EndRestore makes the cluster one that is not empty, for this archive too.
func (c *Catalog) EndRestore(ctx context.Context) error {
	return c.apply(ctx, Command{}, change{decide: func(*reading) ([]clientv3.Op, error) {
		return []clientv3.Op{clientv3.OpDelete(restoreKey)}, nil
	}})
}

// RestoreSecret keeps the time at which the value was set, by which snapshots know it.
func (c *Catalog) RestoreSecret(ctx context.Context, name string, sealed []byte, updated time.Time) error {
	if err := checkSegment("a secret's name", name); err != nil {
		return err
	}
	key := secretsPrefix + name
	return c.apply(ctx, Command{}, change{
		what: "secret " + name, subjects: []string{secretSubject(name)}, reads: []string{key},
		decide: func(r *reading) ([]clientv3.Op, error) {
			if r.get(key) != nil {
				return nil, nil
			}
			return []clientv3.Op{put(key, Secret{sealed, 1, updated})}, nil
		},
	})
}

// Reprieve takes snapshots off deleted functions' records, so that nodes keep new copies of them.
func (c *Catalog) Reprieve(ctx context.Context, wanted func(snapshot.ID) bool) error {
	for name, tombstone := range c.View().Deleted {
		if !slices.ContainsFunc(tombstone.Snapshots, wanted) {
			continue
		}
		err := c.updateFleet(ctx, []string{functionKey(name)}, func(r *reading) ([]clientv3.Op, error) {
			f, _ := r.function(name)
			listed := len(f.Previous)
			f.Previous = slices.DeleteFunc(f.Previous, func(p Publication) bool { return wanted(p.Snapshot) })
			if !f.Deleted || len(f.Previous) == listed {
				return nil, nil
			}
			return []clientv3.Op{putFunction(functionKey(name), f)}, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RestoreFunction publishes a Portable function, whose rights are minted to this node. The caller
// vouches for each revision's stored copies as for PublishSince, and may likewise get ErrFenced.
func (c *Catalog) RestoreFunction(ctx context.Context, since int64, f Function, stored map[snapshot.ID][]string) error {
	name, key := f.Spec.Name, functionKey(f.Spec.Name)
	f.Stored, f.Previous = nodeSet(stored[f.Snapshot.ID()]), slices.Clone(f.Previous)
	for i, p := range f.Previous {
		f.Previous[i].Stored = nodeSet(stored[p.Snapshot])
	}
	var fences []string
	for _, r := range f.Revisions() {
		if len(r.Stored) < 2 {
			return ErrTooFewCopies
		}
		for _, node := range r.Stored {
			fences = append(fences, fenceKey(node))
		}
	}
	return c.apply(ctx, Command{}, releaseChange(name, append(nodeSet(fences), key, holdKey(name)), func(r *reading) ([]clientv3.Op, error) {
		old, err := r.function(name)
		if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		if slices.ContainsFunc(fences, func(fence string) bool { return r.get(fence).GetModRevision() > since }) {
			return nil, ErrFenced
		}
		writes := []clientv3.Op{put(hostClaimsKey, name)}
		if old.Deleted {
			writes = append(writes, c.endHolds(r, name)...)
		}
		if old, err = old.revive(f.Spec.Quota); err != nil {
			return nil, err
		}
		next := f
		next.Generation, next.Minted, next.Deletions = max(f.Generation, old.Generation), f.Spec.Quota, old.Deletions
		return slices.Concat(writes, []clientv3.Op{putFunction(key, next)}, c.mint(old, next)), c.View().CheckHosts(next.Spec)
	}))
}
