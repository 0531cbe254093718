package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/sys/poll"
)

// A node whose format is below View.neededFormat is kept out, so that all who run know the same
// functions and rank each other alike. From format 3 on, it ends with ErrTooOld by itself. An
// earlier one would carry on, so the others take its name from it, which ends it. Its rights stay its own.

// ErrTooOld ends a node that cannot read every function's record.
var ErrTooOld = errors.New("a newer version of forktree has deployed a function that this one cannot run; upgrade this node")

const (
	// evictionSpread, for each member, is the longest that a node waits before it evicts one, so that few of them write.
	evictionSpread = 2 * time.Millisecond
	// apiProtocol is one that every release handles while it serves.
	apiProtocol = "api/1"
)

// toEvict lists the other members that may be running although they are too old.
func (c *Catalog) toEvict() (old []Member) {
	for _, m := range c.View().Members {
		if m.Format < oldestFormat && m.counts() && m.Name != c.self.Name {
			old = append(old, m)
		}
	}
	return old
}

// checkRunningMembers fails if a node that this version cannot work beside is serving. The first
// node to be upgraded would otherwise end all the others.
func (c *Catalog) checkRunningMembers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxPatience)
	defer cancel()
	var probes errgroup.Group
	probes.SetLimit(copiesAtOnce)
	for _, m := range c.toEvict() {
		if c.transport == nil {
			continue
		}
		probes.Go(func() error {
			conn, err := c.transport.Dial(ctx, m.Name, m.PeerAddr, apiProtocol)
			if err != nil {
				return nil
			}
			defer conn.Close()
			if upgraded, err := c.transport.Dial(ctx, m.Name, m.PeerAddr, spoolProtocol); err == nil { // since it last registered
				upgraded.Close()
				return nil
			}
			return fmt.Errorf("node %s runs a version of forktree from before 0.3, which this one cannot work beside; "+
				"upgrade every node to 0.3 first, or stop all the old ones", m.Name)
		})
	}
	return probes.Wait()
}

// keepOldNodesOut runs until the catalog ends.
func (c *Catalog) keepOldNodesOut() {
	for c.Err() == nil {
		view := c.View()
		if len(c.toEvict()) == 0 {
			select {
			case <-view.Stale():
			case <-c.Done():
			}
			continue
		}
		poll.Sleep(c.lifetime, rand.N(time.Duration(len(view.Members))*evictionSpread))
		for _, m := range c.toEvict() {
			if err := c.keepOut(m.Name); err != nil {
				c.log.Debug("a node that is too old stays for now", "member", m.Name, "err", err)
				poll.Sleep(c.lifetime, minPatience)
			}
		}
	}
}

// keepOut also marks the member's record. The node rewrites that if it starts again, which every node then hears of.
func (c *Catalog) keepOut(node string) error {
	key := memberKey(node)
	var evicted *Member
	err := c.updateFleet(c.lifetime, []string{key}, func(r *reading) ([]clientv3.Op, error) {
		evicted = nil
		m, err := decodeJSON[Member](r.get(key))
		if err != nil || m.Format >= oldestFormat || !m.counts() {
			return nil, nil
		}
		m.TooOld, evicted = true, &m
		return []clientv3.Op{put(key, m), evict(node)}, nil
	})
	if err == nil && evicted != nil {
		c.log.Warn("keeping out a node whose version of forktree is too old for this cluster; upgrade it, or `forktree node remove` it",
			"member", node, "its_format", evicted.Format, "needed_format", c.View().neededFormat())
	}
	return err
}
