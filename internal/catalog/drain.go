package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// SetDraining changes Member.Draining for this node. A restart clears it.
func (c *Catalog) SetDraining(ctx context.Context, draining bool) error {
	key, record := memberKey(c.self.Name), c.self
	record.Draining = draining
	return c.updateFleet(ctx, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		if string(r.get(key).GetValue()) == encode(record) {
			return nil, nil
		}
		return []clientv3.Op{put(key, record)}, nil
	})
}

// YieldLeadership asks this node's embedded etcd to let another lead, if it
// leads and is not alone. It reports whether there was any need to ask.
func (c *Catalog) YieldLeadership() bool { return c.voter != nil && c.voter.Yield() }
