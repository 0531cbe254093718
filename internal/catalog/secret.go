package catalog

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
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
func (c *Catalog) PutSecret(ctx context.Context, name string, sealed []byte) (Secret, error) {
	if err := checkSegment("a secret's name", name); err != nil {
		return Secret{}, err
	}
	var next Secret
	key := secretsPrefix + name
	err := c.updateOnce(ctx, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		if r.get(key) == nil && len(c.View().Secrets) >= maxSecrets {
			return nil, fmt.Errorf("the cluster has %d secrets already; delete one first", maxSecrets)
		}
		next = Secret{sealed, r.get(key).GetVersion() + 1, time.Now().UTC()}
		return []clientv3.Op{put(key, next)}, nil
	})
	return next, err
}

// DeleteSecret returns ErrNotFound if there is no such secret.
func (c *Catalog) DeleteSecret(ctx context.Context, name string) error {
	if err := checkSegment("a secret's name", name); err != nil {
		return err
	}
	key := secretsPrefix + name
	return c.updateOnce(ctx, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		if r.get(key) == nil {
			return nil, fmt.Errorf("secret %s: %w", name, ErrNotFound)
		}
		return []clientv3.Op{clientv3.OpDelete(key)}, nil
	})
}
