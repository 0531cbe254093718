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

	"github.com/forktree/forktree/internal/manifest"
)

// maxSecrets bounds what every node holds.
const maxSecrets = 1024

// A Secret reaches the catalog already encrypted.
type Secret struct {
	Sealed  []byte    `json:"sealed"`
	Version int64     `json:"version"` // counts the values it has had, from 1
	Updated time.Time `json:"updated"`
}

// PutSecret sets a secret, or replaces it.
func (c *Catalog) PutSecret(ctx context.Context, cmd Command, name string, sealed []byte) error {
	if err := c.revokeIfDeleted(ctx, name); err != nil { // its deletion may have been cut short
		return err
	}
	return c.changeSecret(ctx, cmd, name, nil, func(key string, old *mvccpb.KeyValue) (clientv3.Op, error) {
		if old == nil && len(c.View().Secrets) >= maxSecrets {
			return clientv3.Op{}, fmt.Errorf("the cluster has %d secrets already; delete one first", maxSecrets)
		}
		return put(key, Secret{sealed, old.GetVersion() + 1, time.Now().UTC()}), nil
	})
}

// DeleteSecret returns ErrNotFound if there is no such secret. Unless it is
// forced, it refuses one that a function uses.
func (c *Catalog) DeleteSecret(ctx context.Context, cmd Command, name string, force bool) error {
	err := c.changeSecret(ctx, cmd, name, []string{lastCommandKey}, func(key string, old *mvccpb.KeyValue) (clientv3.Op, error) {
		if old == nil {
			return clientv3.Op{}, fmt.Errorf("secret %s: %w", name, ErrNotFound)
		}
		if users := c.View().UsersOf(name); len(users) > 0 && !force {
			return clientv3.Op{}, fmt.Errorf("%s is used by %s; add --force to delete it all the same", name, strings.Join(users, ", "))
		}
		return clientv3.OpDelete(key), nil
	})
	if err != nil {
		return err
	}
	return c.revokeIfDeleted(ctx, name)
}

// revokeIfDeleted marks the values that snapshots hold of a secret which is not set, so that a new value does not bring them back.
func (c *Catalog) revokeIfDeleted(ctx context.Context, name string) error {
	unmarked := func(r Revision) bool {
		return slices.Contains(c.View().DeletedSince(r.Spec), name) && !r.Spec.Holds.MayBeRevoked(name)
	}
	for function, known := range c.View().Functions {
		if !slices.ContainsFunc(known.Revisions(), unmarked) {
			continue
		}
		err := c.updateFleet(ctx, []string{functionKey(function)}, func(r *reading) ([]clientv3.Op, error) {
			f, err := r.function(function)
			if err != nil {
				return nil, err
			}
			f.editSecrets(func(_ int64, spec manifest.Function) *manifest.HeldSecrets {
				if !unmarked(Revision{Spec: spec}) {
					return spec.Holds
				}
				return spec.Holds.WithReplaced([]string{name})
			})
			return []clientv3.Op{putFunction(functionKey(function), f)}, nil
		})
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

func (c *Catalog) changeSecret(ctx context.Context, cmd Command, name string, reads []string,
	edit func(key string, old *mvccpb.KeyValue) (clientv3.Op, error),
) error {
	if err := checkSegment("a secret's name", name); err != nil {
		return err
	}
	key := secretsPrefix + name
	return c.apply(ctx, cmd, change{
		what: "secret " + name, subjects: []string{secretSubject(name)}, reads: append(reads, key),
		decide: func(r *reading) ([]clientv3.Op, error) {
			write, err := edit(key, r.get(key))
			if write.IsDelete() {
				return []clientv3.Op{write, put(secretDeletionsKey, name)}, err
			}
			return []clientv3.Op{write}, err
		},
	})
}

// UsersOf names the functions that use a secret, in any revision that may be given traffic.
func (v *View) UsersOf(secret string) (functions []string) {
	for _, name := range slices.Sorted(maps.Keys(v.Functions)) {
		if slices.ContainsFunc(v.Functions[name].Revisions(), func(r Revision) bool { return slices.Contains(r.Spec.SecretsUsed(), secret) }) {
			functions = append(functions, name)
		}
	}
	return functions
}

// CheckSecrets fails for a function whose requests would fail for want of a secret.
func (v *View) CheckSecrets(fn manifest.Function) error {
	if names := v.unset(fn); len(names) > 0 {
		return fmt.Errorf("the manifest names the secret %s, which is not set; run `forktree secret set %[1]s` first", names[0])
	}
	return nil
}

// unset lists the secrets that a manifest names under any key, and that are not set.
func (v *View) unset(fn manifest.Function) []string {
	return slices.DeleteFunc(fn.SecretsUsed(), v.hasSecret)
}

// Missing lists the deleted secrets that a revision's instances read as they go, and that its snapshot does not hold.
func (v *View) Missing(revision manifest.Function) []string {
	return slices.DeleteFunc(v.unset(revision), func(name string) bool { return slices.Contains(revision.SecretsInSnapshot(), name) })
}

func (v *View) hasSecret(name string) bool {
	_, set := v.Secrets[name]
	return set
}

// RotatedSince lists the secrets of which a revision's snapshot holds a former value.
func (v *View) RotatedSince(revision manifest.Function) []string { return v.rotated(revision.Holds) }

func (v *View) rotated(held *manifest.HeldSecrets) (names []string) {
	if held == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(held.SetAt)) {
		if secret, set := v.Secrets[name]; set && !secret.Updated.Equal(held.SetAt[name]) {
			names = append(names, name)
		}
	}
	return names
}

// DeletedSince lists the secrets that a revision's snapshot holds, and that are no longer set.
func (v *View) DeletedSince(revision manifest.Function) []string {
	if revision.Holds == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(revision.Holds.SetAt)), v.hasSecret)
}

// Lacking lists those of DeletedSince without which no instance of the revision starts.
func (v *View) Lacking(revision manifest.Function) []string {
	return slices.DeleteFunc(v.DeletedSince(revision), func(name string) bool { return !revision.Holds.Needs(name) })
}
