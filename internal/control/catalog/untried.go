package catalog

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// holdsOnceItServes has a revision that gains traffic start with its secrets' present values. It may return to a former
// value only if operators still have to keep one valid, because the revisions that had the traffic are on a former one too.
func (v *View) holdsOnceItServes(spec manifest.Function, before Function) *manifest.HeldSecrets {
	rotated := v.RotatedSince(spec)
	if len(rotated) == 0 {
		return spec.Holds
	}
	holds := spec.Holds.WithReplaced(rotated)
	for _, name := range rotated {
		keepsValid := func(r Revision) bool {
			return r.Percent > 0 && slices.Contains(v.RotatedSince(r.Spec), name) &&
				!(r.Spec.Holds.MayBeRevoked(name) && r.Spec.Holds.SetAt[name].Equal(holds.SetAt[name]))
		}
		if !spec.Holds.MayBeRevoked(name) && slices.ContainsFunc(before.Revisions(), keepsValid) {
			holds.Untried = append(holds.Untried, name)
		}
	}
	if v.CheckFormats() != nil { // an older node would start with those, and never return to the former values
		return holds.WithoutUntried()
	}
	return holds
}

// Unproven lists the secrets whose present values a revision would have to start with if it gained
// traffic, with no former one to return to, though no revision with its code has started with them yet.
// A main revision that runs has nothing to prove for a file that was replaced under it. runs is asked only then.
func (v *View) Unproven(f Function, r Revision, runs func() bool) []string {
	holds := r.Spec.Holds
	if !f.hasShare(r.Number) {
		holds = v.holdsOnceItServes(r.Spec, f)
	}
	names := slices.DeleteFunc(v.RotatedSince(r.Spec), func(name string) bool {
		return !holds.MayBeRevoked(name) || slices.ContainsFunc(f.Revisions(), func(other Revision) bool {
			return other.Code == r.Code && other.Spec.Holds != nil && other.Spec.Holds.SetAt[name].Equal(v.Secrets[name].Updated)
		})
	})
	// A replica's start is given these files too, and so is a clone's hook. No clone is tried with a secret's former value.
	// A Go function's hooks are in its code.
	hooked := r.Spec.AfterClone != "" && len(v.RotatedSince(r.Spec))+len(v.DeletedSince(r.Spec)) == 0
	if r.Spec.Runtime != manifest.RuntimeProcess || hooked || !r.Spec.Cloned() {
		for _, name := range slices.Concat(r.Spec.Secrets, r.Spec.Databases) {
			if v.Secrets[name].Updated.After(r.Spec.Start.At) && !slices.Contains(names, name) && (r.Number != f.Main || !runs()) {
				names = append(names, name)
			}
		}
	}
	return names
}

// KeepFormerSecrets follows a start of the snapshot's revision that did not work with the new values that were
// untried. Its instances get the snapshot's own again, as do those of any revision whose rotation has failed.
func (c *Catalog) KeepFormerSecrets(ctx context.Context, function string, id snapshot.ID) error {
	return c.updateFleet(ctx, []string{functionKey(function)}, func(r *reading) ([]clientv3.Op, error) {
		f, err := r.function(function)
		failed, kept := f.RevisionOf(id)
		if err != nil || !kept || !failed.Spec.TriesNewSecret() {
			return nil, err
		}
		f.editSecrets(func(number int64, spec manifest.Function) *manifest.HeldSecrets {
			if number != failed.Number {
				return spec.Holds
			}
			return spec.Holds.WithoutUntried()
		})
		return []clientv3.Op{putFunction(functionKey(function), f)}, nil
	})
}
