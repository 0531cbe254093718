package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/renewal"
)

// InUse reports whether a revision is the main one, or the other side of a split.
func (f Function) InUse(number int64) bool { return number == f.Main || number == f.Canary.Revision }

// Expirable lists the revisions in use whose snapshots may go out of date, by their age or by a secret. It is cheap.
func (f Function) Expirable() (numbers []int64) {
	if f.Spec.Holds != nil || f.Spec.Clone.MaxAge != manifest.Never {
		numbers = append(numbers, f.Main)
	}
	if f.Canary.Revision != 0 {
		numbers = append(numbers, f.Canary.Revision)
	}
	return numbers
}

// Age is what the revision's renewal goes by.
func (r Revision) Age() renewal.Snapshot {
	age := renewal.Snapshot{Started: r.Spec.Start.At, Took: r.Published.Sub(r.Spec.Start.At)}
	age.Took = min(max(age.Took, 0), 4*r.Spec.WarmupTimeout) // the publisher's own clock may be wrong
	if r.Spec.Cloned() {
		age.MaxAge = r.Spec.Clone.MaxAge
	}
	return age
}

// renewed returns the function with a fresh snapshot in the place of an old one. The revision keeps its
// number, its share and its place in the history, so no command that names it has to know.
func (f Function) renewed(old snapshot.ID, fresh Revision) (Function, error) {
	r, kept := f.RevisionOf(old)
	if !kept {
		return f, fmt.Errorf("snapshot %s %w", old.Short(), ErrOvertaken)
	}
	f.noteReplacedSecrets(fresh.Spec.Holds)
	r.Spec.Start, r.Spec.Holds = fresh.Spec.Start, fresh.Spec.Holds
	f.Format = format
	m, now := fresh.Snapshot, time.Now().UTC()
	if r.Number == f.Main {
		f.Spec, f.Snapshot, f.Patch, f.Published, f.Stored = r.Spec, m, fresh.Patch, now, fresh.Stored
		return f, nil
	}
	f.Previous = slices.Clone(f.Previous)
	at := slices.IndexFunc(f.Previous, func(p Publication) bool { return p.Snapshot == old })
	f.Previous[at] = Publication{m.ID(), r.Number, now, fresh.Stored, &Kept{r.Code, r.Spec, m.Marshal(), fresh.Patch, m.Hot}}
	return f, nil
}
