package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/sys/poll"
)

// A write that must not happen twice leaves a receipt in its own transaction.
// A node keeps the receipts of its last receiptsKept such writes at least.
const receiptsKept = 256

// updateOnce is updateFleet for a decision that cannot tell its own earlier write
// from someone else's. Once a write of decide's has taken effect, decide is not
// called again, so what it last worked out is what the catalog holds.
func (c *Catalog) updateOnce(ctx context.Context, keys []string, decide decision) error {
	receipt := receiptsPrefix(c.self.Name) + newID()
	defer c.wroteReceipt()
	return c.updateFleet(ctx, append(slices.Clone(keys), receipt), func(r *reading) ([]clientv3.Op, error) {
		if r.get(receipt) != nil {
			return nil, nil
		}
		writes, err := decide(r)
		if err != nil || len(writes) == 0 {
			return nil, err
		}
		return append(writes, put(receipt, true)), nil
	})
}

// wroteReceipt asks for old receipts to be dropped, now and then.
func (c *Catalog) wroteReceipt() {
	if c.receipts.Add(1)%(receiptsKept/2) == 1 {
		poll.Nudge(c.manyReceipts)
	}
}

func (c *Catalog) pruneReceipts() {
	for {
		select {
		case <-c.Done():
			return
		case <-c.manyReceipts:
		}
		if err := errors.Join(c.dropOldReceipts(), c.forgetOldCommands(commandKeysKept)); err != nil {
			c.log.Debug("old receipts stay for now", "err", err)
		}
	}
}

func (c *Catalog) dropOldReceipts() error {
	ctx, cancel := context.WithTimeout(c.lifetime, time.Minute)
	defer cancel()
	old, err := c.allButNewest(ctx, receiptsPrefix(c.self.Name), receiptsKept)
	if err != nil {
		return err
	}
	return c.deleteUnchanged(ctx, old)
}

// allButNewest lists the keys below a prefix, from the newest down, less the first few.
func (c *Catalog) allButNewest(ctx context.Context, prefix string, keep int) ([]*mvccpb.KeyValue, error) {
	list := clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend))
	response, err := c.commit(ctx, nil, []clientv3.Op{list}, nil)
	if err != nil {
		return nil, err
	}
	records := response.Responses[0].GetResponseRange().GetKvs()
	return records[min(keep, len(records)):], nil
}

// deleteUnchanged deletes records in batches. It leaves a batch for another time
// if one of its keys has been written again.
func (c *Catalog) deleteUnchanged(ctx context.Context, records []*mvccpb.KeyValue) error {
	for batch := range slices.Chunk(records, 100) { // within etcd's default limit
		var unchanged []clientv3.Cmp
		var deletes []clientv3.Op
		for _, record := range batch {
			unchanged = append(unchanged, clientv3.Compare(clientv3.ModRevision(string(record.Key)), "<", record.ModRevision+1))
			deletes = append(deletes, clientv3.OpDelete(string(record.Key)))
		}
		if _, err := c.commit(ctx, unchanged, deletes, nil); err != nil {
			return err
		}
	}
	return nil
}
