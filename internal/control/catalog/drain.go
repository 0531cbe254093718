package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Operate records a command to drain or resume this node, which the caller then
// carries out, one at a time. A second copy passes only while no other has followed.
func (c *Catalog) Operate(ctx context.Context, cmd Command) error {
	cmd, err := c.Complete(ctx, cmd)
	if err != nil {
		return err
	}
	operation := nodeChange(c.self.Name, nil, func(*reading) ([]clientv3.Op, error) { return nil, nil })
	if err := c.apply(ctx, cmd, operation); err != nil {
		return err
	}
	subject, holder := nodeSubject(c.self.Name), holderKey(c.self.Name)
	r, err := c.read(ctx, subject, holder)
	if err == nil && (stringIn(r.get(subject)) != cmd.ID || r.get(holder).GetModRevision() > cmd.Since) {
		err = fmt.Errorf("%s %w", operation.what, ErrOvertaken)
	}
	return err
}

// SetDraining changes Member.Draining for this node. A restart clears it. It writes
// even what is there already, so that no earlier call that gave up can take effect later.
func (c *Catalog) SetDraining(ctx context.Context, draining bool) error {
	key, record := memberKey(c.self.Name), c.self
	record.Draining = draining
	return c.updateOnce(ctx, []string{key}, func(*reading) ([]clientv3.Op, error) {
		return []clientv3.Op{put(key, record)}, nil
	})
}

// ErrAllDrain refuses a drain that would leave none of its successors in service.
var ErrAllDrain = errors.New("the nodes that were to take its work are draining too")

// BeginDraining lists this node as draining, in one transaction with the check that one of its successors is not.
func (c *Catalog) BeginDraining(ctx context.Context, successors []string) error {
	key, record := memberKey(c.self.Name), c.self
	record.Draining = true
	keys := []string{key}
	for _, name := range successors {
		keys = append(keys, memberKey(name))
	}
	return c.updateOnce(ctx, keys, func(r *reading) ([]clientv3.Op, error) {
		if !slices.ContainsFunc(successors, func(name string) bool { return r.mayRun(name) && !r.drains(name) }) {
			return nil, ErrAllDrain
		}
		return []clientv3.Op{put(key, record)}, nil
	})
}

// YieldLeadership asks this node's embedded etcd to let another lead, if it
// leads and is not alone. It reports whether there was any need to ask.
func (c *Catalog) YieldLeadership() bool { return c.voter != nil && c.voter.Yield() }
