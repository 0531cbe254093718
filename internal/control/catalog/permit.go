package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A permit lets its node have one connection open to a host. A host's permits are
// numbered from 0 up to its limit and each is a key of its own, so nodes that take
// some at the same moment seldom collide. A permit does not expire, since a node that
// is frozen or cut off still has its connections.

// permitBatch keeps a transaction within etcd's default of 128 operations.
const permitBatch = 48

func permitsPrefix(host string) string     { return root + "permits/" + host + "/" }
func permitUsersPrefix(node string) string { return root + "permit-users/" + node + "/" }
func permitKey(host string, n int) string  { return permitsPrefix(host) + strconv.Itoa(n) }

// PermitHosts lists the hosts for which this node, or an earlier process of it, may hold permits.
func (c *Catalog) PermitHosts(ctx context.Context) (hosts []string, err error) {
	prefix := permitUsersPrefix(c.self.Name)
	r, err := c.read(ctx, prefix)
	if err != nil {
		return nil, err
	}
	for _, record := range r.records[prefix] {
		hosts = append(hosts, strings.TrimPrefix(string(record.Key), prefix))
	}
	return hosts, nil
}

// PermitsTaken counts a host's permits in the whole fleet. It is much cheaper than SetPermits.
func (c *Catalog) PermitsTaken(ctx context.Context, host string) (int, error) {
	response, err := c.commit(ctx, nil, []clientv3.Op{clientv3.OpGet(permitsPrefix(host), clientv3.WithPrefix(), clientv3.WithCountOnly())}, nil)
	if err != nil {
		return 0, err
	}
	return int(response.Responses[0].GetResponseRange().GetCount()), nil
}

// SetPermits takes or returns permits, to bring this node towards the number that it
// wants of those below limit. Of those from a higher limit it keeps as many as are in
// use. It returns how many the node now has of each kind.
//
// It asks need once etcd has answered. From then on the node must not count on more
// than it said it wants, also after an error. Calls for one host must not overlap.
func (c *Catalog) SetPermits(ctx context.Context, host string, limit int, need func() (want, inUse int)) (valid, excess int, err error) {
	// Every write changes the user key and depends on it, so none that was given up
	// on can take effect after a later one.
	all, user, holder := permitsPrefix(host), permitUsersPrefix(c.self.Name)+host, holderKey(c.self.Name)
	if err := checkSegment("a host", host); err != nil {
		return 0, 0, err
	}
	r, err := c.read(ctx, all, user, holder)
	for ; err == nil; r, err = c.read(ctx, all, user, holder) {
		if err := holderError(r.get(holder), c.holder); err != nil {
			return 0, 0, err
		}
		held, beyond, taken := c.sortPermits(r.records[all], limit)
		want, inUse := need()
		keep := min(len(held), want)
		spare := slices.Concat(held[keep:], beyond[min(len(beyond), max(inUse-keep, 0)):])
		spare = spare[:min(len(spare), permitBatch)]
		writes := c.claims(host, limit, min(want-keep, permitBatch), taken)
		for _, n := range spare {
			writes = append(writes, clientv3.OpDelete(permitKey(host, n)))
		}
		switch left := len(held) + len(beyond) - len(spare); {
		case len(writes) == 0 && left == 0 && r.get(user) == nil:
			return 0, 0, nil
		case len(writes) == len(spare) && left == 0:
			writes = append(writes, clientv3.OpDelete(user))
		default:
			writes = append(writes, put(user, true))
		}
		response, err := c.commit(ctx, r.unchanged([]string{user, holder}), append(writes, gets(all)...), nil)
		if err != nil {
			return 0, 0, err
		}
		if response.Succeeded {
			held, beyond, _ = c.sortPermits(readingOf(response, all).records[all], limit)
			return len(held), len(beyond), nil
		}
	}
	return 0, 0, err
}

// sortPermits returns this node's numbers below the limit and from it on, and everyone's records.
func (c *Catalog) sortPermits(records []*mvccpb.KeyValue, limit int) (held, beyond []int, taken map[int]*mvccpb.KeyValue) {
	taken = map[int]*mvccpb.KeyValue{}
	for _, record := range records {
		key := string(record.Key)
		n, err := strconv.Atoi(key[strings.LastIndexByte(key, '/')+1:])
		switch {
		case err != nil:
			continue
		case stringIn(record) == c.self.Name && n < limit:
			held = append(held, n)
		case stringIn(record) == c.self.Name:
			beyond = append(beyond, n)
		}
		taken[n] = record
	}
	return held, beyond, taken
}

// claims returns writes that each take a permit, unless another node is quicker. One
// whose node has been removed or fenced is free.
func (c *Catalog) claims(host string, limit, count int, taken map[int]*mvccpb.KeyValue) (writes []clientv3.Op) {
	for _, n := range rand.Perm(limit) {
		if len(writes) == count {
			break
		}
		key := permitKey(host, n)
		free := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", taken[n].GetModRevision())}
		if taken[n] != nil {
			owner := stringIn(taken[n]) // what names no node belongs to no member
			keys := []string{memberKey(owner)}
			membership := c.cache.guess(keys)
			if membership.mayRun(owner) {
				continue
			}
			free = append(free, membership.unchanged(keys)...)
		}
		writes = append(writes, clientv3.OpTxn(free, []clientv3.Op{put(key, c.self.Name)}, nil))
	}
	return writes
}
