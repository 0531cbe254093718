package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/plan/fencing"
)

// A Holding is a node's part of the ledger.
type Holding struct {
	// Incarnation changes whenever another process takes the node's name, or it is taken from one.
	Incarnation int64
	Rights      map[string]int // by function
}

// Holdings returns those of the nodes that have any rights now, by node.
func (c *Catalog) Holdings(ctx context.Context) (map[string]Holding, error) {
	return c.holdingsUnder(ctx, ledgerPrefix)
}

// HoldingsOf is Holdings for a few nodes. For many it returns the others' too, since one read of all is then cheaper.
func (c *Catalog) HoldingsOf(ctx context.Context, nodes []string) (map[string]Holding, error) {
	if len(nodes) > 100 { // etcd's default limit is 128 operations
		return c.Holdings(ctx)
	}
	var prefixes []string
	for _, node := range nodeSet(nodes) {
		prefixes = append(prefixes, rightsPrefix(node))
	}
	return c.holdingsUnder(ctx, append(prefixes, holderKey(c.self.Name))...) // so that etcd must answer even for none
}

func (c *Catalog) holdingsUnder(ctx context.Context, prefixes ...string) (map[string]Holding, error) {
	r, err := c.read(ctx, prefixes...)
	if err != nil {
		return nil, err
	}
	records, written := slices.Concat(slices.Collect(maps.Values(r.records))...), map[string]int64{}
	for _, record := range records {
		written[string(record.Key)] = record.ModRevision
	}
	holdings := map[string]Holding{}
	for _, parcel := range decodeParcels(records) {
		if _, known := holdings[parcel.Node]; !known {
			holdings[parcel.Node] = Holding{written[holderKey(parcel.Node)], map[string]int{}}
		}
		holdings[parcel.Node].Rights[parcel.Function] += parcel.Count
	}
	return holdings, nil
}

// Incarnation returns the node's Holding.Incarnation as it is now.
func (c *Catalog) Incarnation(ctx context.Context, node string) (int64, error) {
	r, err := c.read(ctx, holderKey(node))
	if err != nil {
		return 0, err
	}
	return r.get(holderKey(node)).GetModRevision(), nil
}

// Reclaim takes over another node's rights, and marks it as fenced, or removes it if it is temporary. The caller
// vouches that the node's machine has been off at some moment since it read the
// incarnation. If that has changed, the node may be running again, and Reclaim
// returns ErrConflict.
//
// The will is carried out as far as the node has the rights, and its heirs may take them.
func (c *Catalog) Reclaim(ctx context.Context, node string, incarnation int64, will ...fencing.Bequest) error {
	keys := append(rightsKeys(node), holderKey(node))
	for _, b := range will {
		if key := memberKey(b.Heir); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return c.updateOnce(ctx, keys, func(r *reading) ([]clientv3.Op, error) {
		member, err := decodeJSON[Member](r.get(memberKey(node)))
		if err != nil || node == c.self.Name || r.get(holderKey(node)).GetModRevision() != incarnation {
			return nil, fmt.Errorf("node %s: %w", node, ErrConflict)
		}
		if member.Temporary {
			return removal(r, node, c.self.Name, will...), nil
		}
		member.Fenced = true
		return append(moveRights(r, node, c.self.Name, will...), put(memberKey(node), member)), nil
	})
}

// rightsKeys are what moveRights must be guarded by. The node's own Give may only
// delete parcels, which the guard on a prefix would miss, but it always adds a receipt.
func rightsKeys(node string) []string {
	return []string{memberKey(node), rightsPrefix(node), receiptsPrefix(node)}
}

// moveRights gives a node's rights to an heir, but for what a will bequeaths, and lets no process write in its
// name until one registers again.
//
// It is one transaction for any number of functions. etcd limits the operations at each
// level of one, so the new parcels go in nested groups.
func moveRights(r *reading, node, heir string, will ...fencing.Bequest) []clientv3.Op {
	prefix, holder := rightsPrefix(node), holderKey(node)
	writes := []clientv3.Op{
		evict(node), clientv3.OpDelete(receiptsPrefix(node), clientv3.WithPrefix()),
		// All but the holder's key, which one transaction cannot both delete and write.
		clientv3.OpDelete(prefix, clientv3.WithRange(holder)),
		clientv3.OpDelete(holder+"\x00", clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix))),
	}
	held := map[string]int{}
	for _, parcel := range decodeParcels(r.records[prefix]) {
		held[parcel.Function] += parcel.Count
	}
	var parcels []clientv3.Op
	give := func(function, to string, count int) {
		if count = min(count, held[function]); count > 0 {
			held[function] -= count
			parcels = append(parcels, put(parcelKey(to, function, newID()), count))
		}
	}
	for _, b := range will {
		if b.Heir != node && r.mayRun(b.Heir) && !r.drains(b.Heir) {
			give(b.Function, b.Heir, b.Count)
		}
	}
	for function, count := range held {
		give(function, heir, count)
	}
	for group := range slices.Chunk(parcels, 100) {
		writes = append(writes, clientv3.OpTxn(nil, group, nil))
	}
	return writes
}
