package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/calendar"
)

// ErrTooFewCopies refuses a snapshot that one lost disk would lose.
var ErrTooFewCopies = errors.New("a snapshot is published only once it is stored on two nodes; add a node to the cluster")

// maxPrevious bounds a function's history, which every node holds.
const maxPrevious = 16

// A Function is a deployed function and its main revision: the one with the
// most traffic.
type Function struct {
	Spec       manifest.Function `json:"spec"`
	Snapshot   snapshot.Manifest `json:"-"`
	Generation int64             `json:"generation"` // counts publishes, from 1
	Published  time.Time         `json:"published"`  // by the publisher's clock
	Stored     []string          `json:"stored"`     // nodes with a synced copy, sorted
	// Minted is the sum of all the function's parcels. It exceeds Spec.Quota
	// after the quota was lowered, until nodes have burnt the excess.
	Minted   int           `json:"minted"`
	Previous []Publication `json:"previous,omitempty"` // the others, 16 at most, the last in use first

	Main    int64             `json:"main"`             // the main revision's number
	Code    int64             `json:"code,omitempty"`   // the main revision's Revision.Code
	Patch   *Patch            `json:"patch,omitempty"`  // to Snapshot
	Canary  Canary            `json:"canary,omitzero"`  // zero unless the traffic is split
	Former  int64             `json:"former,omitempty"` // the last main revision with other code, or else the last of all
	Windows []calendar.Window `json:"windows,omitempty"`

	Outgoing []Outgoing `json:"outgoing,omitempty"` // the latest first

	// Redirections counts rollbacks and changes of traffic. It tells them from releases, even for a node that skips records.
	Redirections int `json:"redirections,omitempty"`

	// Declared holds the manifest's value for each setting that an Adjustment has replaced in Spec.
	Declared    manifest.Settings `json:"declared,omitempty"`
	Adjustments int               `json:"adjustments,omitempty"` // counts them

	Deleted   bool `json:"deleted,omitempty"`   // the record is a Tombstone; never true in a View's Functions
	Deletions int  `json:"deletions,omitempty"` // of earlier functions of this name

	// Format is the least that a node needs in order to run all the revisions that the function has had.
	Format int `json:"format,omitempty"`
	// Written is the catalog's revision at which the record last changed. It is set only on one that was read.
	Written int64 `json:"-"`
}

// A Publication is a revision other than the main one.
type Publication struct {
	Snapshot   snapshot.ID `json:"snapshot"`
	Generation int64       `json:"generation"` // the revision's number
	Published  time.Time   `json:"published"`
	Stored     []string    `json:"stored"`
	Kept       *Kept       `json:"kept,omitempty"` // nil once its copies have been let go
}

// History returns the function's current snapshot, followed by Previous.
func (f Function) History() []Publication {
	return append([]Publication{{f.Snapshot.ID(), f.Main, f.Published, f.Stored, nil}}, f.Previous...)
}

// CheckCloning refuses a deploy that would turn clones into replicas without saying so.
func (f Function) CheckCloning(next manifest.Function) error {
	cloned := func(r Revision) bool {
		return f.InUse(r.Number) && (r.Spec.Cloned() || r.Spec.Clone.Mode == manifest.CloneRefused)
	}
	if f.Deleted || next.Clone.Mode != manifest.CloneUnset || !slices.ContainsFunc(f.Revisions(), cloned) {
		return nil
	}
	return fmt.Errorf(`nothing was published, because %s was deployed to be cloned, and its manifest does not say whether it still should be. Add one of these to %s:
    clone: true    # copies of one start, ready in milliseconds; docs/cloning.md says what that asks of the program
    clone: false   # replicas, which each start themselves, and are right for any program`, next.Name, manifest.FileName)
}

// functionRecord keeps the snapshot's manifest as the bytes that its ID hashes.
type functionRecord struct {
	Function
	Manifest []byte          `json:"manifest"`
	Hot      snapshot.Bitmap `json:"hot,omitempty"`
}

func putFunction(key string, f Function) clientv3.Op {
	return put(key, wrapFunction(functionRecord{f, f.Snapshot.Marshal(), f.Snapshot.Hot}))
}

func decodeFunction(record *mvccpb.KeyValue) (Function, error) {
	decoded, err := unwrapFunction(record)
	if err == nil && !decoded.Deleted {
		decoded.Snapshot, err = snapshot.ParseManifest(decoded.Manifest)
		decoded.Snapshot.Hot = decoded.Hot
	}
	decoded.Written = record.GetModRevision()
	decoded.Main = cmp.Or(decoded.Main, decoded.Generation)
	if decoded.Code == 0 {
		decoded.recoverCodes()
	}
	return decoded.Function, err
}

// function returns a deleted function's record along with ErrNotFound.
func (r *reading) function(name string) (Function, error) {
	record := r.get(functionKey(name))
	if record == nil {
		return Function{}, fmt.Errorf("function %s: %w", name, ErrNotFound)
	}
	f, err := decodeFunction(record)
	if f.Deleted {
		err = fmt.Errorf("function %s: %w", name, ErrNotFound)
	}
	return f, err
}

// A Rollout says how a new revision starts out. The zero value gives it all the traffic.
type Rollout struct {
	// Since is that of the Command that asked for the revision. A deploy has no ID:
	// a second copy makes another snapshot, and is refused as overtaken.
	Since int64
	// Percent, if set, is its share. The main revision keeps the rest.
	Percent *int
	// Base is set for a refresh, and is the snapshot of the main revision at Since.
	Base snapshot.ID
	// BaseNumber is that revision's number. With it, a renewal meanwhile does not overtake the refresh.
	BaseNumber int64
	// Renews is set for a renewal, which makes no revision. It is the snapshot to replace.
	Renews snapshot.ID
	Patch  *Patch
	// Automatic says that no operator asked for the refresh, so that it overtakes no command.
	Automatic bool
	// Domain is that under which the nodes give each function a name, if any.
	Domain string
}

// PublishSince makes a snapshot a revision of the function, in one transaction, and
// returns the new record. Rights that the quota lacks are minted to this node.
// Publishing what is already current changes nothing.
//
// The caller vouches that the snapshot was synced to the disks of storedOn after
// Begin returned since. It returns ErrFenced if one of those nodes has
// called FenceCopies from then on.
func (c *Catalog) PublishSince(ctx context.Context, since int64, spec manifest.Function, m snapshot.Manifest, storedOn []string, rollout Rollout) (Function, error) {
	stored := nodeSet(storedOn)
	if len(stored) < 2 {
		return Function{}, ErrTooFewCopies
	}
	_, unreadable := snapshot.ParseManifest(m.Marshal())
	tooLarge := checkRevisionSize(Revision{Spec: spec, Snapshot: m, Patch: rollout.Patch})
	if err := errors.Join(spec.Validate(), checkSegment("a function's name", spec.Name), unreadable, tooLarge); err != nil {
		return Function{}, err
	}
	if spec.Holds != nil { // the view must have every rotation that has been confirmed
		if _, err := c.Begin(ctx); err != nil {
			return Function{}, err
		}
	}
	var next Function
	key := functionKey(spec.Name)
	var fences []string
	for _, node := range stored {
		fences = append(fences, fenceKey(node))
	}
	reads := append([]string{key, holdKey(spec.Name), settingsSubject(spec.Name)}, fences...)
	reads = append(reads, c.View().rivalsOf(spec, rollout.Domain)...)
	release := releaseChange(spec.Name, reads, func(r *reading) ([]clientv3.Op, error) {
		if slices.ContainsFunc(fences, func(fence string) bool { return r.get(fence).GetModRevision() > since }) {
			return nil, ErrFenced
		}
		old, err := r.function(spec.Name)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		view, spec := c.View(), spec
		rotated := view.RotatedSince(spec)
		// The newest value has not been seen to work.
		if changed := slices.Concat(rotated, view.DeletedSince(spec)); len(changed) > 0 && rollout.Automatic {
			return nil, fmt.Errorf("secret %s %w", changed[0], ErrOvertaken)
		}
		spec.Holds = spec.Holds.WithReplaced(rotated)
		if rollout.Renews != (snapshot.ID{}) {
			if err := view.CheckFormats(); err != nil {
				return nil, err
			}
			if next, err = old.renewed(rollout.Renews, Revision{Spec: spec, Snapshot: m, Patch: rollout.Patch, Stored: stored}); err != nil {
				return nil, err
			}
			next = c.withOutgoing(old, next)
			return []clientv3.Op{putFunction(key, next)}, nil
		}
		declared := spec
		if rollout.Base != (snapshot.ID{}) && err == nil {
			spec.TakeScaling(old.Spec) // a refresh leaves these alone, and they may have changed since it began
			declared = spec.With(old.Declared)
		}
		if err := errors.Join(view.CheckFormats(), view.CheckSecrets(spec), view.CheckHosts(spec), view.CheckDomain(spec, rollout.Domain)); err != nil {
			return nil, err
		}
		if rollout.Base == (snapshot.ID{}) {
			if err := old.CheckCloning(spec); err != nil {
				return nil, err
			}
			if spec, err = r.mergeDeploy(old, declared, rollout.Since); err != nil {
				return nil, err
			}
		}
		var writes []clientv3.Op
		hostsBefore := old.Spec.Hosts
		if old.Deleted {
			hostsBefore = nil
			writes = c.endHolds(r, spec.Name) // a node that is cut off may have taken one since the deletion
			if old, err = old.revive(spec.Quota); err != nil {
				return nil, err
			}
		}
		sameSpec := encode(old.Spec) == encode(spec) && maps.Equal(old.Declared, overridden(declared, spec))
		if next = old; old.Generation > 0 && old.Snapshot.ID() == m.ID() && sameSpec && slices.Equal(old.Stored, stored) {
			return nil, nil
		}
		revision := Revision{Number: old.Generation + 1, Code: old.Generation + 1, Spec: spec, Snapshot: m, Patch: rollout.Patch, Stored: stored}
		if rollout.Base != (snapshot.ID{}) {
			if old.Snapshot.ID() != rollout.Base && old.Main != rollout.BaseNumber || old.Canary != (Canary{}) {
				return nil, fmt.Errorf("the traffic of %s %w", spec.Name, ErrOvertaken)
			}
			revision.Code = old.Code
		}
		next = c.withOutgoing(old, successor(old, revision, rollout.Percent))
		next.Declared = overridden(declared, spec)
		writes = append(writes, putFunction(key, next))
		if slices.ContainsFunc(next.Spec.Hosts, func(host string) bool { return !slices.Contains(hostsBefore, host) }) {
			writes = append(writes, put(hostClaimsKey, spec.Name))
		}
		return append(writes, c.mint(old, next)...), nil
	})
	if rollout.Automatic {
		release.subjects = nil
	}
	if err := c.apply(ctx, Command{Since: rollout.Since}, release); err != nil {
		return Function{}, err
	}
	return next, nil
}

// releaseChange is a change to a function's revisions or their traffic.
func releaseChange(function string, reads []string, decide decision) change {
	return change{what: "function " + function, subjects: []string{releaseSubject(function)}, reads: reads, decide: decide}
}

func successor(old Function, r Revision, percent *int) Function {
	next := old
	next.Generation, next.Format = r.Number, format
	next.Minted = max(old.Minted, r.Spec.Quota)
	next.Spec.TakeScaling(r.Spec)
	r.Published = time.Now().UTC()
	next.promote(r)
	if before, ok := next.Numbered(old.Main); ok && percent != nil && *percent < 100 {
		if *percent == 50 { // a tie leaves the main revision as it was
			next.promote(before)
		}
		if next.split(r, before, max(*percent, 0)); next.Main == old.Main {
			next.Former = old.Former
		}
	}
	next.noteReplacedSecrets(r.Spec.Holds)
	next.forget()
	return next
}

// noteReplacedSecrets tells the other revisions which of their secrets have a newer value that is known to work.
// That may not hold for other code, so one that keeps traffic only tries the value.
func (f *Function) noteReplacedSecrets(working *manifest.HeldSecrets) {
	f.editSecrets(func(number int64, spec manifest.Function) *manifest.HeldSecrets {
		holds := spec.Holds.ReplacedBy(working)
		if holds == spec.Holds || !f.hasShare(number) {
			return holds
		}
		holds.Untried = slices.DeleteFunc(slices.Clone(holds.Replaced), spec.Holds.MayBeRevoked)
		return holds
	})
}

// editSecrets replaces what each of Revisions is known to hold.
func (f *Function) editSecrets(edit func(number int64, spec manifest.Function) *manifest.HeldSecrets) {
	f.Spec.Holds = edit(f.Main, f.Spec)
	f.Previous = slices.Clone(f.Previous)
	for i, p := range f.Previous {
		if p.Kept != nil {
			kept := *p.Kept
			kept.Spec.Holds = edit(p.Generation, kept.Spec)
			f.Previous[i].Kept = &kept
		}
	}
}

// SetStored changes the nodes that store one of a function's Revisions. It
// returns ErrConflict unless id is among those and they are from, or already to.
func (c *Catalog) SetStored(ctx context.Context, function string, id snapshot.ID, from, to []string) error {
	if err := checkSegment("a function's name", function); err != nil {
		return err
	}
	from, to = nodeSet(from), nodeSet(to)
	return c.updateFleet(ctx, []string{functionKey(function)}, func(r *reading) ([]clientv3.Op, error) {
		f, err := r.function(function)
		revision, kept := f.RevisionOf(id)
		switch {
		case err != nil:
			return nil, err
		case kept && slices.Equal(revision.Stored, to):
			return nil, nil
		case !kept || !slices.Equal(revision.Stored, from):
			return nil, ErrConflict
		case revision.Number == f.Main:
			f.Stored = to
		default:
			f.Previous[slices.IndexFunc(f.Previous, func(p Publication) bool { return p.Snapshot == id })].Stored = to
		}
		return []clientv3.Op{putFunction(functionKey(function), f)}, nil
	})
}

// nodeSet sorts names, and drops repeated and empty ones.
func nodeSet(names []string) []string {
	set := slices.Compact(slices.Sorted(slices.Values(names)))
	return slices.DeleteFunc(set, func(name string) bool { return name == "" })
}
