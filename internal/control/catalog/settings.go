package catalog

import (
	"context"
	"fmt"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/manifest"
)

// An Adjustment changes a function's settings, and makes no revision.
type Adjustment struct {
	Reset  bool // go back to the manifest's values first
	Values manifest.Settings
}

// Adjusted returns the function as an adjustment leaves it. A value that equals the manifest's no longer counts as set.
func (f Function) Adjusted(a Adjustment) (Function, error) {
	declared := f.Spec.With(f.Declared)
	if a.Reset {
		f.Spec = declared
	}
	f.Spec = f.Spec.With(a.Values)
	f.Declared = overridden(declared, f.Spec)
	f.Minted, f.Format = max(f.Minted, f.Spec.Quota), max(f.Format, oldestFormat) // which has Declared
	f.Adjustments++
	return f, f.Spec.Validate()
}

// overridden returns those of a manifest's settings that are not in force.
func overridden(declared, inForce manifest.Function) manifest.Settings {
	settings, actual := declared.Settings(), inForce.Settings()
	maps.DeleteFunc(settings, func(key string, value int) bool { return actual[key] == value })
	return settings
}

// Merged returns a deploy's manifest with the settings that it would put in force. A value that was set
// stays until a manifest changes that key. A manifest that would take back part of a raise is refused,
// since its author may not know of the sale that the raise is for.
func (f Function) Merged(next manifest.Function) (manifest.Function, error) {
	kept, inForce, asked := manifest.Settings{}, f.Spec.Settings(), next.Settings()
	for _, key := range manifest.SettableKeys {
		switch declared, set := f.Declared[key]; {
		case !set:
		case asked[key] == declared:
			kept[key] = inForce[key]
		case inForce[key] > max(declared, asked[key]):
			return next, fmt.Errorf("nothing was published, because `forktree set` has raised the %[1]s of %[2]s from %[3]d to %[4]d, "+
				"and this deploy would lower it to %[5]d; deploy with `%[1]s: %[4]d`, or first run `forktree set %[2]s --%[1]s %[5]d`",
				key, next.Name, declared, inForce[key], asked[key])
		}
	}
	next = next.With(kept)
	if err := next.Validate(); err != nil {
		return next, fmt.Errorf("nothing was published, because the manifest does not go with the %s from `forktree set` (%w); "+
			"change one of them, or run `forktree set %s --reset`", kept, err, next.Name)
	}
	return next, nil
}

// Adjust changes a function's settings, and returns a record that is no older than that change. Rights that the
// quota lacks are minted to this node. Those above it are left for their holders to burn.
func (c *Catalog) Adjust(ctx context.Context, cmd Command, name string, a Adjustment) (Function, error) {
	if err := checkSegment("a function's name", name); err != nil {
		return Function{}, err
	}
	key := functionKey(name)
	decide := func(r *reading) ([]clientv3.Op, error) {
		old, err := r.function(name)
		if err != nil {
			return nil, err
		}
		next, err := old.Adjusted(a)
		if err != nil {
			return nil, err
		}
		return append(c.mint(old, next), putFunction(key, next)), nil
	}
	err := c.apply(ctx, cmd, change{
		what: "function " + name, reads: []string{key}, decide: decide,
		subjects: []string{settingsSubject(name)}, yieldsTo: []string{releaseSubject(name)},
	})
	if err != nil {
		return Function{}, err
	}
	r, err := c.read(ctx, key) // another copy of the command may be the one that took effect
	if err != nil {
		return Function{}, err
	}
	return r.function(name)
}

// mint gives this node the rights that a change of a function's record adds.
func (c *Catalog) mint(old, next Function) []clientv3.Op {
	if next.Minted <= old.Minted {
		return nil
	}
	return []clientv3.Op{put(parcelKey(c.self.Name, next.Spec.Name, newID()), next.Minted-old.Minted)}
}

// mergeDeploy is Merged for a deploy that began at since. It may not undo an adjustment that was made after that.
func (r *reading) mergeDeploy(old Function, declared manifest.Function, since int64) (manifest.Function, error) {
	merged, err := old.Merged(declared)
	adjusted := since != 0 && r.get(settingsSubject(declared.Name)).GetModRevision() > since
	if err == nil && adjusted && !maps.Equal(merged.Settings(), old.Spec.Settings()) {
		err = fmt.Errorf("the quota, min or priority of %s %w", declared.Name, ErrOvertaken)
	}
	return merged, err
}

func settingsSubject(function string) string { return functionSubjects(function) + "settings" }
