package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/snapshot"
)

// SparesKept is how many revisions that are not in use keep their stored
// copies. The one that a rollback would return to always does.
const SparesKept = 2

// ErrOvertaken refuses a refresh of what is no longer the only revision in use.
var ErrOvertaken = errors.New("the function's traffic has moved since the refresh began; nothing was published, so run it again")

// A Revision is a published snapshot and the settings that it was published
// with. Only Stored and Percent ever change.
type Revision struct {
	Number    int64
	Spec      manifest.Function
	Snapshot  snapshot.Manifest
	Patch     *Patch
	Published time.Time
	Stored    []string
	Percent   int // of the traffic
}

// A Patch is a shortcut to a refreshed snapshot, for nodes that hold the one it
// was made from. Nothing depends on its being there.
type Patch struct {
	Base     snapshot.ID `json:"base"`
	Manifest []byte      `json:"manifest"` // it is stored and fetched as a small snapshot
}

// PatchManifest returns the manifest of the revision's patch, if it has one.
func (r Revision) PatchManifest() (snapshot.Manifest, bool) {
	if r.Patch == nil {
		return snapshot.Manifest{}, false
	}
	m, err := snapshot.ParseManifest(r.Patch.Manifest)
	return m, err == nil
}

// A Canary is the second revision of a split.
type Canary struct {
	Revision int64 `json:"revision"`
	Percent  int   `json:"percent"` // 50 at most, since the main revision is the one with more
}

// Kept is what it takes to give a Publication traffic again.
type Kept struct {
	Spec     manifest.Function `json:"spec"`
	Manifest []byte            `json:"manifest"`
	Patch    *Patch            `json:"patch,omitempty"`
}

// Revisions returns those that may be given traffic, the main one first. Each
// has two stored copies. A revision that has left this list never returns.
func (f Function) Revisions() []Revision {
	main := Revision{f.Main, f.Spec, f.Snapshot, f.Patch, f.Published, f.Stored, 100 - f.Canary.Percent}
	revisions := []Revision{main}
	for _, p := range f.Previous {
		if p.Kept == nil {
			continue
		}
		m, err := snapshot.ParseManifest(p.Kept.Manifest)
		if err != nil {
			continue // it was parsed before it was first written
		}
		r := Revision{p.Generation, p.Kept.Spec, m, p.Kept.Patch, p.Published, p.Stored, 0}
		if r.Number == f.Canary.Revision {
			r.Percent = f.Canary.Percent
		}
		revisions = append(revisions, r)
	}
	return revisions
}

// Numbered finds one of Revisions by its number.
func (f Function) Numbered(number int64) (Revision, bool) {
	return f.find(func(r Revision) bool { return r.Number == number })
}

// RevisionOf finds one of Revisions by its snapshot.
func (f Function) RevisionOf(id snapshot.ID) (Revision, bool) {
	return f.find(func(r Revision) bool { return r.Snapshot.ID() == id })
}

func (f Function) find(match func(Revision) bool) (Revision, bool) {
	revisions := f.Revisions()
	if at := slices.IndexFunc(revisions, match); at >= 0 {
		return revisions[at], true
	}
	return Revision{}, false
}

// RollbackTo returns the revision that a rollback would give all the traffic:
// the older side of a split, or else the former main revision. It never goes
// forward, so a second rollback cannot bring back what the first removed.
func (f Function) RollbackTo() (number int64, ok bool) {
	if f.Canary != (Canary{}) {
		return min(f.Main, f.Canary.Revision), true
	}
	if _, kept := f.Numbered(f.Former); !kept || f.Former > f.Main {
		return 0, false
	}
	return f.Former, true
}

// promote makes r the main revision, and ends any split.
func (f *Function) promote(r Revision) {
	if f.Main != 0 && f.Main != r.Number {
		former := f.History()[0]
		former.Kept = &Kept{f.Spec, f.Snapshot.Marshal(), f.Patch}
		id := r.Snapshot.ID()
		f.Previous = slices.DeleteFunc(append([]Publication{former}, f.Previous...), func(p Publication) bool { return p.Snapshot == id })
		f.Former = f.Main
	}
	scaling := f.Spec
	f.Main, f.Spec, f.Snapshot, f.Patch, f.Published, f.Stored = r.Number, r.Spec, r.Snapshot, r.Patch, r.Published, r.Stored
	f.Spec.TakeScaling(scaling)
	f.Canary = Canary{}
}

// split gives percent of the traffic to a, and the rest to b. Both are among
// Revisions; they may be the same.
func (f *Function) split(a, b Revision, percent int) {
	if percent < 50 || percent == 50 && b.Number == f.Main {
		a, b, percent = b, a, 100-percent
	}
	f.promote(a)
	if a.Number != b.Number {
		f.Canary = Canary{b.Number, 100 - percent}
	}
}

// forget bounds the history, and lets go of the stored copies of old revisions.
func (f *Function) forget() {
	var previous []Publication
	spares := 0
	for _, p := range f.Previous {
		if p.Generation == f.Canary.Revision {
			previous = slices.Insert(previous, 0, p)
			continue
		}
		if p.Kept != nil {
			spares++
		}
		if spares > SparesKept && p.Generation != f.Former {
			p.Kept = nil
		}
		previous = append(previous, p)
	}
	for i := len(previous) - 1; len(previous) > maxPrevious; i-- {
		if previous[i].Kept == nil {
			previous = slices.Delete(previous, i, i+1)
		}
	}
	f.Previous = previous
}

// SetTraffic gives each of one or two revisions its percentage of a function's
// traffic. A second revision with none is still brought to the nodes.
func (c *Catalog) SetTraffic(ctx context.Context, function string, percents map[int64]int) (Function, error) {
	var numbers []int64
	total := 0
	for number, percent := range percents {
		if percent < 0 || percent > 100 {
			return Function{}, fmt.Errorf("%d is no percentage", percent)
		}
		numbers, total = append(numbers, number), total+percent
	}
	if len(numbers) > 2 || total != 100 {
		return Function{}, errors.New("traffic goes to one revision or two, whose percentages add up to 100")
	}
	slices.Sort(numbers)
	return c.changeFunction(ctx, function, func(f *Function) error {
		var chosen []Revision
		for _, number := range numbers {
			r, ok := f.Numbered(number)
			if !ok {
				return fmt.Errorf("%s has no stored revision %d; `forktree revisions %s` lists those that it has", function, number, function)
			}
			chosen = append(chosen, r)
		}
		f.split(chosen[0], chosen[len(chosen)-1], percents[numbers[0]])
		f.forget()
		return nil
	})
}

// changeFunction edits a function's record once, even if a reply is lost.
func (c *Catalog) changeFunction(ctx context.Context, name string, change func(*Function) error) (Function, error) {
	if err := checkSegment("a function's name", name); err != nil {
		return Function{}, err
	}
	var next Function
	key := functionKey(name)
	err := c.updateOnce(ctx, []string{key}, func(r *reading) (_ []clientv3.Op, err error) {
		if next, err = r.function(name); err == nil {
			err = change(&next)
		}
		if err != nil {
			return nil, err
		}
		return []clientv3.Op{putFunction(key, next)}, nil
	})
	return next, err
}
