package sim

import (
	"slices"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/standby"
)

// The behaviour in this file mirrors the disk cache of packages node, depot and diskcache. A load here comes from the
// disk alone or from other nodes alone, whichever the planner predicts to be quicker. A real one may use both.

func (n *node) cacheLimit() int64 {
	if n.Standby != policy.StandbyOn || n.Policy.Staged {
		return 0
	}
	return policy.DiskCacheMB(n.Scenario.Fleet) << 20
}

func (m *machine) caches(s *snapshot) bool { return slices.Contains(m.cached, s) }

func (d *deployment) diskHolding() standby.Holding {
	writing := d.caching != nil && d.caching.snapshot == d.newest
	return d.use.DiskHolding(d.age(), d.stores(d.newest), d.caches(d.newest), writing)
}

// syncCache drops the copies of replaced revisions, and of those that the node has come to store.
func (n *node) syncCache() {
	unwanted := func(s *snapshot) bool { return n.deployments[s.fn.index].newest != s || n.stores(s) }
	n.cached = slices.DeleteFunc(n.cached, unwanted)
	switch img := n.caching; {
	case img == nil:
	case unwanted(img.snapshot):
		n.stopCaching()
	case img.lost:
		n.deployments[img.snapshot.fn.index].use.DeclineCache(n.age())
		n.caching = nil
	case img.whole:
		n.cached, n.caching = append(n.cached, img.snapshot), nil
	}
}

func (d *deployment) obeyCache(order *plan.Cache) {
	if order == nil || order.Snapshot != d.newest.id || d.diskHolding() != standby.Lacks {
		return
	}
	s := d.newest
	kept := slices.DeleteFunc(slices.Clone(d.cached), func(s *snapshot) bool { return slices.Contains(order.Displaces, s.fn.Name) })
	bytes := int64(s.wireBytes)
	for _, other := range kept {
		bytes += int64(other.wireBytes)
	}
	if d.caching != nil || bytes > d.cacheLimit() {
		d.use.DeclineCache(d.age())
		return
	}
	// It travels as a standby image does, but is not among the node's.
	img := &image{node: d.node, snapshot: s, began: d.now, have: source.NewSet(s.runs), standby: true}
	img.threads.perSecond, img.pace.perSecond = 1, standbyPace*s.wireBytes/s.memoryBytes
	d.cached, d.caching = kept, img
	if !d.hasWhole(s) {
		img.download(order.Feed)
		return
	}
	d.after(seconds(s.memoryBytes/standbyPace), func() { // it is written from the node's own image
		if d.caching == img {
			img.count = s.runs
			img.progressed()
		}
	})
}

func (n *node) stopCaching() {
	if n.caching != nil {
		n.caching.stopFetching()
		n.caching = nil
	}
}

// cacheRead returns the machine whose disk cache a stream is read from, or nil.
func (s *stream) cacheRead() *machine {
	from := s.from
	if from == nil {
		from = s.image.node.machine
	}
	if s.stock != nil || from.stores(s.image.snapshot) {
		return nil
	}
	return from
}
