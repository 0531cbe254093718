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

// SetPermits takes or returns permits, to bring this node towards the number that it wants. While the fleet
// has more than limit, so many of the node's are in excess: it keeps those only for as long as they are in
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
	for swept := false; err == nil; r, err = c.read(ctx, all, user, holder) {
		if err := holderError(r.get(holder), c.holder); err != nil {
			return 0, 0, err
		}
		permits := c.sortPermits(r.records[all])
		want, inUse := need()
		held, free := permits.held, permits.free(limit)
		if !swept && want > permits.valid(limit)+len(free) {
			if sweep := c.sweepPermits(r.records[all]); len(sweep) > 0 {
				if _, err := c.commit(ctx, nil, sweep, nil); err != nil {
					return 0, 0, err
				}
				swept = true
				continue
			}
		}
		spare := held[min(len(held), max(inUse, min(want, permits.valid(limit)))):]
		spare = spare[max(0, len(spare)-permitBatch):]
		var writes []clientv3.Op
		for _, n := range free[:max(0, min(want-len(held), len(free), permitBatch))] {
			key := permitKey(host, n) // another node may be quicker
			writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", 0)}, []clientv3.Op{put(key, c.self.Name)}, nil))
		}
		for _, n := range spare {
			writes = append(writes, clientv3.OpDelete(permitKey(host, n)))
		}
		switch left := len(held) - len(spare); {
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
			permits = c.sortPermits(readingOf(response, all).records[all])
			return permits.valid(limit), len(permits.held) - permits.valid(limit), nil
		}
	}
	return 0, 0, err
}

// hostPermits are the numbers of one host's permits, which may date from a higher limit.
type hostPermits struct {
	held  []int // by this node, the lowest first
	taken map[int]bool
}

func (c *Catalog) sortPermits(records []*mvccpb.KeyValue) hostPermits {
	p := hostPermits{taken: map[int]bool{}}
	for _, record := range records {
		key := string(record.Key)
		n, err := strconv.Atoi(key[strings.LastIndexByte(key, '/')+1:])
		if err != nil {
			continue
		}
		if p.taken[n] = true; stringIn(record) == c.self.Name {
			p.held = append(p.held, n)
		}
	}
	slices.Sort(p.held)
	return p
}

// valid is how many of its permits the node may open connections under, whatever the others do with theirs.
func (p hostPermits) valid(limit int) int {
	return max(0, len(p.held)-max(0, len(p.taken)-limit))
}

// free returns the numbers that may be taken, in random order. They are the lowest, and just enough to reach the
// limit. So nodes that take some at the same moment choose among the same ones, and cannot pass it together.
func (p hostPermits) free(limit int) (numbers []int) {
	for n := 0; len(p.taken)+len(numbers) < limit; n++ {
		if !p.taken[n] {
			numbers = append(numbers, n)
		}
	}
	rand.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	return numbers
}

// sweepPermits returns writes that each free a permit whose node has been removed or fenced.
func (c *Catalog) sweepPermits(records []*mvccpb.KeyValue) (writes []clientv3.Op) {
	for _, record := range records {
		key, owner := string(record.Key), stringIn(record) // what names no node belongs to no member
		keys := []string{memberKey(owner)}
		if membership := c.cache.guess(keys); owner != c.self.Name && !membership.mayRun(owner) && len(writes) < permitBatch {
			same := append(membership.unchanged(keys), clientv3.Compare(clientv3.ModRevision(key), "=", record.ModRevision))
			writes = append(writes, clientv3.OpTxn(same, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		}
	}
	return writes
}
