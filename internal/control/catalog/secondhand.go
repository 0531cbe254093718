package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

// A running node that has lost etcd follows the fleet's records through other nodes. It
// would otherwise sell a withdrawn release, and as a planner hold its members to one.
// Any one peer will do, since only a newer copy of the same catalog is taken.

const (
	// askingInterval is the pause between two rounds of asking. It doubles while no
	// peer has etcd, which is when the whole fleet asks.
	askingInterval = 500 * time.Millisecond
	// peersPerRound are asked in the node's own site, and as many in the others.
	peersPerRound = 2
	// longestCopy bounds the transfer of a copy that keeps arriving.
	longestCopy = 2 * time.Minute
	// verdictWait is how long a node that has heard of a new epoch waits for etcd, which
	// alone can say whether anything was lost. It is time enough to try every voter.
	verdictWait = 4 * maxPatience
)

// epochNews is a peer's word that another epoch has replaced the node's.
type epochNews struct {
	epochs lineage
	heard  time.Time
}

// CutOff reports whether this node lacks etcd while another has it. Rights that were
// given to it now could be neither used nor given back.
func (c *Catalog) CutOff() bool { return c.secondHand.Load() && !c.following.Load() }

// followPeers runs until the catalog ends.
func (c *Catalog) followPeers() {
	var sources, near, far []string // addresses: of peers that had etcd, and of those whose turn is to come
	for pause := askingInterval; poll.Sleep(c.lifetime, pause); {
		if pause = askingInterval; c.following.Load() || !poll.Closed(c.cache.loaded) {
			c.secondHand.Store(false)
			continue
		}
		if news := c.news.Load(); news != nil && !news.epochs.replaces(c.past().Epochs) {
			c.news.Store(nil) // etcd has answered since
		} else if news != nil && time.Since(news.heard) > verdictWait {
			c.end(errReplaced)
		}
		if len(sources) == 0 {
			sources = slices.Concat(c.nextPeers(&near, true), c.nextPeers(&far, false))
		}
		if sources = c.hear(sources); len(sources) == 0 {
			pause *= 2
		}
		sources = sources[:min(1, len(sources))]
		c.secondHand.Store(len(sources) > 0)
	}
}

// nextPeers takes a few addresses from a queue, which it refills in a random order.
func (c *Catalog) nextPeers(queue *[]string, sameSite bool) (next []string) {
	if len(*queue) == 0 {
		for _, m := range c.View().Members {
			if m.Name != c.self.Name && !m.Fenced && (m.Site == c.self.Site) == sameSite {
				*queue = append(*queue, m.PeerAddr)
			}
		}
		rand.Shuffle(len(*queue), func(i, j int) { (*queue)[i], (*queue)[j] = (*queue)[j], (*queue)[i] })
	}
	count := min(peersPerRound, len(*queue))
	next, *queue = (*queue)[:count], (*queue)[count:]
	return next
}

// hear takes what the peers know, until one that has etcd has answered. It returns that one first.
func (c *Catalog) hear(addrs []string) (sources []string) {
	ctx, cancel := context.WithTimeout(c.lifetime, longestCopy)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() {
			has, _ := c.cache.revision(&c.cache.fleet)
			theirs, err := c.fetchCopy(ctx, addr, has)
			if err == nil && c.heed(theirs) && theirs.Following {
				mu.Lock()
				defer mu.Unlock()
				sources = append(sources, addr)
				cancel()
			}
		})
	}
	asking.Wait()
	return sources
}

// heed reports whether a peer's copy is of this node's catalog, and acts on it.
func (c *Catalog) heed(theirs fleetCopy) bool {
	known := c.past().Epochs
	switch {
	case c.following.Load():
		return false
	case theirs.Epochs.replaces(known):
		c.news.CompareAndSwap(nil, &epochNews{theirs.Epochs, time.Now()})
		return false
	case !theirs.Epochs.continues(known):
		return false
	}
	if c.cache.adopt(theirs, nil) {
		c.log.Info("etcd does not answer; caught up from another node", "revision", theirs.ChangedAt)
		self, listed := c.View().Member(c.self.Name)
		if c.Registered() && theirs.Revision >= c.registeredAt && (!listed || self.Fenced) {
			c.end(ErrRemoved)
		}
	}
	return true
}
