package catalog

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A reading holds the records of some keys and prefixes at one revision.
type reading struct {
	revision int64 // zero for a guess from the cache
	records  map[string][]*mvccpb.KeyValue
}

// get returns nil if the key is absent.
func (r *reading) get(key string) *mvccpb.KeyValue {
	if found := r.records[key]; len(found) > 0 {
		return found[0]
	}
	return nil
}

// number returns the integer under a key, or zero if there is none.
func (r *reading) number(key string) int64 {
	n, _ := decodeJSON[int64](r.get(key))
	return n
}

// unchanged returns the conditions under which the reading is still true. For
// a prefix they notice new and changed keys, but not deleted ones.
func (r *reading) unchanged(keys []string) []clientv3.Cmp {
	conditions := make([]clientv3.Cmp, len(keys))
	for i, key := range keys {
		if isPrefix(key) {
			conditions[i] = clientv3.Compare(clientv3.ModRevision(key), "<", r.revision+1).WithPrefix()
		} else {
			conditions[i] = clientv3.Compare(clientv3.ModRevision(key), "=", r.get(key).GetModRevision())
		}
	}
	return conditions
}

func gets(keys ...string) []clientv3.Op {
	ops := make([]clientv3.Op, len(keys))
	for i, key := range keys {
		if ops[i] = clientv3.OpGet(key); isPrefix(key) {
			ops[i] = clientv3.OpGet(key, clientv3.WithPrefix())
		}
	}
	return ops
}

// readingOf collects the answers to gets(keys...), a transaction's last operations.
func readingOf(response *clientv3.TxnResponse, keys ...string) *reading {
	r := &reading{revision: response.Header.Revision, records: map[string][]*mvccpb.KeyValue{}}
	for i, answer := range response.Responses[len(response.Responses)-len(keys):] {
		r.records[keys[i]] = answer.GetResponseRange().GetKvs()
	}
	return r
}

// read is linearizable.
func (c *Catalog) read(ctx context.Context, keys ...string) (*reading, error) {
	response, err := c.commit(ctx, nil, gets(keys...), nil)
	if err != nil {
		return nil, err
	}
	return readingOf(response, keys...), nil
}

// A decision looks at a reading, and returns what to write if it is still
// true. It is called again whenever it is not, also when the change was its
// own earlier write whose reply got lost: it must recognise that and return
// nothing to write.
type decision func(*reading) ([]clientv3.Op, error)

// update is the only way in which a registered node writes. It fails unless
// this process still holds the node's name. The first try is made on cached
// records, to save a round trip, but a refusal is only ever based on a real
// reading. By the time it returns a definite outcome, View.Parcels includes it.
func (c *Catalog) update(ctx context.Context, keys []string, decide decision) (revision int64, err error) {
	holder, own := holderKey(c.self.Name), rightsPrefix(c.self.Name)
	guarded := append(slices.Clone(keys), holder)
	all := append(slices.Clone(guarded), own)
	for r := c.cache.guess(guarded); ; {
		var writes []clientv3.Op
		if err = holderError(r.get(holder), c.holder); err == nil {
			writes, err = decide(r)
		}
		if err == nil && len(writes) > 0 {
			response, err := c.commit(ctx, r.unchanged(guarded), append(writes, gets(own)...), gets(all...))
			if err != nil {
				return 0, err
			}
			if response.Succeeded {
				r = readingOf(response, own)
				c.cache.replace(&c.cache.rights, r.revision, r.records[own])
				return r.revision, nil
			}
			r = readingOf(response, all...)
		} else if r.revision != 0 {
			return r.lastFleetChange(), err
		} else if r, err = c.read(ctx, all...); err != nil {
			return 0, err
		}
		c.cache.replace(&c.cache.rights, r.revision, r.records[own])
	}
}

// updateFleet is update for a decision that writes below fleet/, if at all. It
// waits for View to show the outcome, unless ctx ends first.
func (c *Catalog) updateFleet(ctx context.Context, keys []string, decide decision) error {
	revision, err := c.update(ctx, keys, decide)
	_ = c.AwaitFleet(ctx, revision) // the outcome stands, whether View shows it or not
	return err
}

// lastFleetChange returns a revision that the fleet's watch is sure to reach.
// What a receipt or a command left counts, for a reading made by updateFleet: it
// was written together with a change below fleet/.
func (r *reading) lastFleetChange() (revision int64) {
	for key := range r.records {
		if !isPrefix(key) && (strings.HasPrefix(key, fleetPrefix) || strings.HasPrefix(key, receiptsRoot) || strings.HasPrefix(key, commandsRoot)) {
			revision = max(revision, r.get(key).GetModRevision())
		}
	}
	return revision
}
