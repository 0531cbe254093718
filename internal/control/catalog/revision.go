package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// SparesKept is how many revisions that are not in use keep their stored
// copies, beside the one that a rollback would return to. A record that
// would be too large keeps fewer.
const SparesKept = 2

// A Revision is a published snapshot and the settings that it was published
// with. Stored and Percent may change, and a renewal replaces the snapshot.
type Revision struct {
	Number    int64
	Code      int64 // the number of the deploy that its code came with; a refresh keeps it
	Spec      manifest.Function
	Snapshot  snapshot.Manifest
	Patch     *Patch
	Published time.Time
	Stored    []string
	Percent   int // of the traffic
}

// Refreshed reports whether the revision comes from a refresh, and not from a deploy.
func (r Revision) Refreshed() bool { return r.Code != r.Number }

// BaseOf returns the revision that r was refreshed from, if that is kept. After a renewal of either
// no patch names it. It is then the older one with r's code that was last the main one.
func (f Function) BaseOf(r Revision) (Revision, bool) {
	if r.Patch != nil && r.Spec.Clone.MaxAge == manifest.Never {
		return f.RevisionOf(r.Patch.Base)
	}
	return f.find(func(base Revision) bool { return base.Code == r.Code && base.Number < r.Number })
}

// Unreachable words the loss of all the revision's copies, for an operator.
func (r Revision) Unreachable() string {
	return fmt.Sprintf("no copy of snapshot %s (revision %d) can be reached; it was stored on %s, so bring one of those back, or deploy again",
		r.Snapshot.ID().Short(), r.Number, strings.Join(r.Stored, " and "))
}

// A Canary is the second revision of a split.
type Canary struct {
	Revision int64 `json:"revision"`
	Percent  int   `json:"percent"` // 50 at most, since the main revision is the one with more
}

// Kept is what it takes to give a Publication traffic again.
type Kept struct {
	Code     int64             `json:"code,omitempty"`
	Spec     manifest.Function `json:"spec"`
	Manifest []byte            `json:"manifest"`
	Patch    *Patch            `json:"patch,omitempty"`
	Hot      snapshot.Bitmap   `json:"hot,omitempty"`
}

// Revisions returns those that may be given traffic, the main one first. Each
// has two stored copies. A revision that has left this list never returns.
func (f Function) Revisions() []Revision {
	main := Revision{f.Main, f.Code, f.Spec, f.Snapshot, f.Patch, f.Published, f.Stored, 100 - f.Canary.Percent}
	revisions := []Revision{main}
	for _, p := range f.Previous {
		if p.Kept == nil {
			continue
		}
		m, err := snapshot.ParseManifest(p.Kept.Manifest)
		if err != nil {
			continue // it was parsed before it was first written
		}
		m.Hot = p.Kept.Hot
		r := Revision{p.Generation, cmp.Or(p.Kept.Code, p.Generation), p.Kept.Spec, m, p.Kept.Patch, p.Published, p.Stored, 0}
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

// RollbackTo returns the revision that a rollback would give all the traffic: the
// side of a split with the older code, or else the code before, as it was last
// refreshed. It never goes forward, so a second rollback cannot bring back what
// the first removed. Only a function that has never had other code goes back to
// its data before the last refresh.
func (f Function) RollbackTo() (number int64, ok bool) {
	canary, split := f.Numbered(f.Canary.Revision)
	former, kept := f.Numbered(f.Former)
	switch {
	case split && canary.Code < f.Code:
		return canary.Number, true
	case split && canary.Code > f.Code:
		return f.Main, true
	case kept && former.Code < f.Code:
		return former.Number, true
	case split:
		return min(f.Main, canary.Number), true
	case kept && former.Code == f.Code && former.Number < f.Main:
		return former.Number, true
	}
	return 0, false
}

// recoverCodes completes a record of version 0.1, which did not say whose code a revision
// has. There only a refresh had a patch, and Former was the last main revision of all.
func (f *Function) recoverCodes() {
	history := f.History()
	history[0].Kept = &Kept{Patch: f.Patch}
	code := func(p Publication) int64 {
		for p.Kept != nil && p.Kept.Patch != nil {
			base := slices.IndexFunc(history, func(b Publication) bool { return b.Snapshot == p.Kept.Patch.Base && b.Generation < p.Generation })
			if base < 0 {
				break
			}
			p = history[base]
		}
		return p.Generation
	}
	f.Code = code(history[0])
	for _, p := range f.Previous {
		if p.Kept != nil {
			p.Kept.Code = code(p)
		}
	}
	// If the code before is no longer kept, there is nothing to go back to.
	if former, kept := f.Numbered(f.Former); kept && former.Code == f.Code && f.Code > 1 {
		before, _ := f.find(func(r Revision) bool { return r.Code < f.Code })
		f.Former = before.Number
	}
}

// promote makes r the main revision, and ends any split.
func (f *Function) promote(r Revision) {
	if f.Main != 0 && f.Main != r.Number {
		if back, kept := f.Numbered(f.Former); r.Code != f.Code || !kept || back.Code == f.Code {
			f.Former = f.Main
		}
		former := f.History()[0]
		former.Kept = &Kept{f.Code, f.Spec, f.Snapshot.Marshal(), f.Patch, f.Snapshot.Hot}
		id := r.Snapshot.ID()
		f.Previous = slices.DeleteFunc(append([]Publication{former}, f.Previous...), func(p Publication) bool { return p.Snapshot == id })
	}
	scaling := f.Spec
	f.Main, f.Spec, f.Snapshot, f.Patch, f.Published, f.Stored = r.Number, r.Spec, r.Snapshot, r.Patch, r.Published, r.Stored
	f.Spec.TakeScaling(scaling)
	f.Code, f.Canary = r.Code, Canary{}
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
		if p.Kept != nil && p.Generation != f.Former {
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
func (c *Catalog) SetTraffic(ctx context.Context, cmd Command, function string, percents map[int64]int) error {
	var numbers []int64
	total := 0
	for number, percent := range percents {
		if percent < 0 || percent > 100 {
			return fmt.Errorf("%d is no percentage", percent)
		}
		numbers, total = append(numbers, number), total+percent
	}
	if len(numbers) > 2 || total != 100 {
		return errors.New("traffic goes to one revision or two, whose percentages add up to 100")
	}
	slices.Sort(numbers)
	return c.redirect(ctx, cmd, function, func(f *Function) error {
		return f.giveTraffic(numbers, percents[numbers[0]])
	})
}

// Rollback gives all of a function's traffic to the revision that RollbackTo names.
func (c *Catalog) Rollback(ctx context.Context, cmd Command, function string) error {
	return c.redirect(ctx, cmd, function, func(f *Function) error {
		number, ok := f.RollbackTo()
		if !ok {
			return fmt.Errorf("%s has no release to undo; name one of those that `forktree revisions %[1]s` lists", function)
		}
		return f.giveTraffic([]int64{number}, 100)
	})
}

// redirect applies a change of traffic.
func (c *Catalog) redirect(ctx context.Context, cmd Command, function string, edit func(*Function) error) error {
	if _, err := c.Begin(ctx); err != nil { // the view must have every rotation that has been confirmed
		return err
	}
	return c.changeFunction(ctx, cmd, function, releaseChange, func(f *Function) error {
		before, view := *f, c.View()
		if err := edit(f); err != nil {
			return err
		}
		for _, r := range f.Revisions() {
			was, _ := before.Numbered(r.Number)
			if gone := slices.Concat(view.DeletedSince(r.Spec), view.unset(r.Spec)); len(gone) > 0 && r.Percent > was.Percent {
				return fmt.Errorf("nothing was changed, because revision %d starts with the deleted secret %s; set that again first", r.Number, gone[0])
			}
		}
		f.editSecrets(func(number int64, spec manifest.Function) *manifest.HeldSecrets {
			if before.hasShare(number) || !f.hasShare(number) {
				return spec.Holds
			}
			return view.holdsOnceItServes(spec, before)
		})
		*f = c.withOutgoing(before, *f)
		return nil
	})
}

func (f Function) hasShare(number int64) bool {
	return number == f.Main || number == f.Canary.Revision && f.Canary.Percent > 0
}

// giveTraffic gives percent to the first of one or two revisions, and the rest to the last.
func (f *Function) giveTraffic(numbers []int64, percent int) error {
	var chosen []Revision
	for _, number := range numbers {
		r, ok := f.Numbered(number)
		if !ok {
			return fmt.Errorf("%s has no stored revision %d; `forktree revisions %[1]s` lists those that it has", f.Spec.Name, number)
		}
		chosen = append(chosen, r)
	}
	f.split(chosen[0], chosen[len(chosen)-1], percent)
	f.Redirections++
	f.forget()
	return nil
}

// changeFunction applies a command that edits a function's record.
func (c *Catalog) changeFunction(ctx context.Context, cmd Command, name string,
	kind func(function string, reads []string, decide decision) change, edit func(*Function) error,
) error {
	if err := checkSegment("a function's name", name); err != nil {
		return err
	}
	key := functionKey(name)
	return c.apply(ctx, cmd, kind(name, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		f, err := r.function(name)
		if err == nil {
			err = edit(&f)
		}
		if err != nil {
			return nil, err
		}
		return []clientv3.Op{putFunction(key, f)}, nil
	}))
}
