package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/snapshot"
)

// ErrTooFewCopies refuses a snapshot that one lost disk would lose.
var ErrTooFewCopies = errors.New("a snapshot is published only once it is stored on two nodes; add a node to the cluster")

// maxPrevious bounds a function's history, which every node holds.
const maxPrevious = 16

// A Function is a deployed function and its published snapshot.
type Function struct {
	Spec       manifest.Function `json:"spec"`
	Snapshot   snapshot.Manifest `json:"-"`
	Generation int64             `json:"generation"` // counts publishes, from 1
	Published  time.Time         `json:"published"`  // by the publisher's clock
	Stored     []string          `json:"stored"`     // nodes with a synced copy, sorted
	// Minted is the sum of all the function's parcels. It exceeds Spec.Quota
	// after the quota was lowered, until nodes have burnt the excess.
	Minted   int           `json:"minted"`
	Previous []Publication `json:"previous,omitempty"` // the last 16 at most, newest first
}

// A Publication is a snapshot that was once a function's current one.
type Publication struct {
	Snapshot   snapshot.ID `json:"snapshot"`
	Generation int64       `json:"generation"`
	Published  time.Time   `json:"published"`
	Stored     []string    `json:"stored"` // when it was replaced
}

// History returns the function's current snapshot, followed by Previous.
func (f Function) History() []Publication {
	return append([]Publication{{f.Snapshot.ID(), f.Generation, f.Published, f.Stored}}, f.Previous...)
}

// functionRecord keeps the snapshot's manifest as the bytes that its ID hashes.
type functionRecord struct {
	Function
	Manifest []byte `json:"manifest"`
}

func putFunction(key string, f Function) clientv3.Op {
	return put(key, functionRecord{f, f.Snapshot.Marshal()})
}

func decodeFunction(record *mvccpb.KeyValue) (Function, error) {
	decoded, err := decodeJSON[functionRecord](record)
	if err == nil {
		decoded.Snapshot, err = snapshot.ParseManifest(decoded.Manifest)
	}
	return decoded.Function, err
}

func (r *reading) function(name string) (Function, error) {
	record := r.get(functionKey(name))
	if record == nil {
		return Function{}, fmt.Errorf("function %s: %w", name, ErrNotFound)
	}
	return decodeFunction(record)
}

// Publish makes a snapshot the function's current one, in one transaction, and
// returns the new record. The caller vouches that the snapshot is synced to the
// disks of storedOn. Rights that the quota lacks are minted to this node.
// Publishing what is already current changes nothing.
func (c *Catalog) Publish(ctx context.Context, spec manifest.Function, m snapshot.Manifest, storedOn []string) (Function, error) {
	return c.PublishSince(ctx, math.MaxInt64, spec, m, storedOn)
}

// PublishSince is Publish for copies that were vouched for after the given
// Revision. It returns ErrFenced if one of their nodes has called FenceCopies since.
func (c *Catalog) PublishSince(ctx context.Context, since int64, spec manifest.Function, m snapshot.Manifest, storedOn []string) (Function, error) {
	stored := nodeSet(storedOn)
	if len(stored) < 2 {
		return Function{}, ErrTooFewCopies
	}
	_, unreadable := snapshot.ParseManifest(m.Marshal())
	if err := errors.Join(spec.Validate(), checkSegment("a function's name", spec.Name), unreadable); err != nil {
		return Function{}, err
	}
	var next Function
	key, receipt := functionKey(spec.Name), receiptsPrefix(c.self.Name)+newID()
	defer c.wroteReceipt()
	var fences []string
	for _, node := range stored {
		fences = append(fences, fenceKey(node))
	}
	err := c.updateFleet(ctx, append([]string{key, receipt}, fences...), func(r *reading) ([]clientv3.Op, error) {
		if r.get(receipt) != nil {
			return nil, nil // next is what the lost reply was about
		}
		if slices.ContainsFunc(fences, func(fence string) bool { return r.get(fence).GetModRevision() > since }) {
			return nil, ErrFenced
		}
		old, err := r.function(spec.Name)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		if next = old; old.Generation > 0 && old.Snapshot.ID() == m.ID() && encode(old.Spec) == encode(spec) && slices.Equal(old.Stored, stored) {
			return nil, nil
		}
		next = successor(old, spec, m, stored)
		writes := []clientv3.Op{putFunction(key, next), put(receipt, true)}
		if missing := next.Minted - old.Minted; missing > 0 {
			writes = append(writes, put(parcelKey(c.self.Name, spec.Name, newID()), missing))
		}
		return writes, nil
	})
	if err != nil {
		return Function{}, err
	}
	return next, nil
}

func successor(old Function, spec manifest.Function, m snapshot.Manifest, stored []string) Function {
	next := Function{
		Spec: spec, Snapshot: m, Stored: stored,
		Generation: old.Generation + 1,
		Published:  time.Now().UTC(),
		Minted:     max(old.Minted, spec.Quota),
	}
	if old.Generation > 0 {
		history := slices.DeleteFunc(old.History(), func(p Publication) bool { return p.Snapshot == m.ID() })
		next.Previous = history[:min(len(history), maxPrevious)]
	}
	return next
}

// SetStored changes the nodes that store a function's current snapshot. It
// returns ErrConflict unless that snapshot is id and they are from, or already to.
func (c *Catalog) SetStored(ctx context.Context, function string, id snapshot.ID, from, to []string) error {
	if err := checkSegment("a function's name", function); err != nil {
		return err
	}
	from, to = nodeSet(from), nodeSet(to)
	return c.updateFleet(ctx, []string{functionKey(function)}, func(r *reading) ([]clientv3.Op, error) {
		f, err := r.function(function)
		switch {
		case err != nil:
			return nil, err
		case f.Snapshot.ID() == id && slices.Equal(f.Stored, to):
			return nil, nil
		case f.Snapshot.ID() != id || !slices.Equal(f.Stored, from):
			return nil, ErrConflict
		}
		f.Stored = to
		return []clientv3.Op{putFunction(functionKey(function), f)}, nil
	})
}

// nodeSet sorts names, and drops repeated and empty ones.
func nodeSet(names []string) []string {
	set := slices.Compact(slices.Sorted(slices.Values(names)))
	return slices.DeleteFunc(set, func(name string) bool { return name == "" })
}
