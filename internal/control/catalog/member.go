package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/sys/poll"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Member is a node that has joined and has not been removed. It may be dead.
type Member struct {
	Name       string `json:"name"`
	Site       string `json:"site"`
	PeerAddr   string `json:"peer_addr"`
	GatewayURL string `json:"gateway_url,omitempty"`
	ControlURL string `json:"control_url,omitempty"`
	Room       int    `json:"room"` // instances, of all functions together
	// Metrics has the addresses of its metrics port, which no function may reach.
	Metrics []netip.AddrPort `json:"metrics,omitempty"`
	// Machine is the same for nodes that share their cores.
	Machine string `json:"machine,omitempty"`
	// Temporary says that its disk may go with it. It is given no stored copy, and is a member only while it runs.
	Temporary bool `json:"temporary,omitempty"`
	// Draining says that the node is out of service, or was when it stopped.
	Draining bool `json:"draining,omitempty"`
	// Fenced says that its rights were reclaimed, and that it has not started since.
	Fenced bool `json:"fenced,omitempty"`
	// Format says what its version can take. Open sets it.
	Format int `json:"format,omitempty"`
	// TooOld says that it was stopped for its format, and has not started since.
	TooOld bool `json:"too_old,omitempty"`
}

// counts is false for a member that must register anew before it serves.
func (m Member) counts() bool { return !m.Fenced && !m.TooOld }

// SiteIsOut reports whether all of a site's nodes are kept out for their version, so that their silence says nothing of the network.
func (v *View) SiteIsOut(site string) bool {
	return !slices.ContainsFunc(v.Members, func(m Member) bool { return m.Site == site && !m.TooOld })
}

func searchMembers(sorted []Member, name string) (int, bool) {
	return slices.BinarySearchFunc(sorted, name, func(m Member, name string) int { return cmp.Compare(m.Name, name) })
}

// register makes the node a member, and this process the holder of its name.
// That fences off writes which an earlier process sent before it died: one
// could otherwise give away rights that this process has begun to use. An
// unchanged member record is left alone, since every node watches it.
func (c *Catalog) register(ctx context.Context) error {
	keys := []string{memberKey(c.self.Name), holderKey(c.self.Name)}
	for r := c.cache.guess(keys); holderError(r.get(keys[1]), c.holder) != nil; {
		conditions, writes, err := c.chooseNumber(ctx)
		if err != nil {
			return err
		}
		writes = append(writes, put(keys[1], c.holder))
		if string(r.get(keys[0]).GetValue()) != storedForm(keys[0], c.self) {
			writes = append(writes, put(keys[0], c.self))
		}
		response, err := c.send(ctx, append(conditions, r.unchanged(keys)...), append(writes, gets(keys...)...), gets(keys...))
		if errors.Is(err, rpctypes.ErrNoSpace) { // the node can forward until there is room again
			c.log.Warn("cannot join while etcd's database is full; still trying", "err", err)
			poll.Sleep(ctx, maxPatience)
			continue
		} else if err != nil {
			return err
		}
		r = readingOf(response, keys...)
		c.registeredAt = r.get(keys[1]).GetModRevision()
	}
	close(c.registered)
	return nil
}

// nobody holds a removed or fenced node's name. The key stays, because a registration
// that was sent while it did not exist may still be on its way.
const nobody = "nobody"

// evict lets no process write in a node's name until one registers again. Format 2 compares this
// value byte for byte, so it has no checksum. It needs none: damaged, it still names no process.
func evict(node string) clientv3.Op { return clientv3.OpPut(holderKey(node), encode(nobody)) }

// holderError says why a process may not act as the node whose holder record
// this is.
func holderError(record *mvccpb.KeyValue, holder string) error {
	switch {
	case record == nil || stringIn(record) == nobody:
		return ErrRemoved
	case stringIn(record) != holder:
		return ErrSuperseded
	}
	return nil
}

// RemoveNode ends another node's membership and takes over its rights. It is
// an operator's word that the node's instances are gone: a node that is still
// running stops when it hears of it, but one that is cut off cannot hear. That
// word does not cover a process that has started since it was given.
func (c *Catalog) RemoveNode(ctx context.Context, cmd Command, node string) error {
	if err := checkSegment("a node's name", node); err != nil {
		return err
	}
	if node == c.self.Name {
		return errors.New("a node cannot remove itself, as its rights need a new holder; ask another node")
	}
	return c.apply(ctx, cmd, nodeChange(node, rightsKeys(node), func(r *reading) ([]clientv3.Op, error) {
		if r.get(memberKey(node)) == nil {
			return nil, fmt.Errorf("node %s: %w", node, ErrNotFound)
		}
		return removal(r, node, c.self.Name), nil
	}))
}

// Leave ends this node's own membership, and gives what rights it still has to the first of the heirs that is
// a member. The node must have no instance left. The catalog is Done afterwards.
func (c *Catalog) Leave(ctx context.Context, heirs []string) error {
	keys := rightsKeys(c.self.Name)
	for _, heir := range heirs {
		keys = append(keys, memberKey(heir))
	}
	_, err := c.update(ctx, keys, func(r *reading) ([]clientv3.Op, error) {
		at := slices.IndexFunc(heirs, func(heir string) bool { return heir != c.self.Name && r.mayRun(heir) })
		if at < 0 {
			return nil, errors.New("no other member could take its rights")
		}
		return removal(r, c.self.Name, heirs[at]), nil
	})
	if errors.Is(err, ErrRemoved) { // as by a try whose answer was lost
		return nil
	}
	return err
}

// removal must be guarded by rightsKeys.
func removal(r *reading, node, heir string, will ...fencing.Bequest) []clientv3.Op {
	return append(moveRights(r, node, heir, will...), clientv3.OpDelete(memberKey(node)), clientv3.OpDelete(vouchKey(node)))
}

// nodeChange is a change to a node's service. A restart counts as one too.
func nodeChange(node string, reads []string, decide decision) change {
	return change{what: "node " + node, subjects: []string{nodeSubject(node)}, yieldsTo: []string{holderKey(node)}, reads: reads, decide: decide}
}
