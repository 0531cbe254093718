package sim

import (
	"errors"
	"slices"

	"github.com/forktree/forktree/internal/lab/policy"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/source"
)

// The behaviour in this file mirrors the disk cache of packages depot and diskcache. A load here comes from the
// disk alone or from other nodes alone, whichever the planner predicts to be quicker. A real one may use both.

// The most bytes that a copy into the cache takes in a second.
const cachePackedPace, cacheUnpackedPace = 100e6, 200e6

func (n *node) cacheLimit() int64 {
	if !n.fillsStandby() {
		return 0
	}
	return policy.DiskCacheMB(n.Scenario.Fleet) << 20
}

func (m *machine) caches(s *snapshot) bool { return slices.Contains(m.cached, s) }

var errCacheFull = errors.New("the disk cache is full or busy")

func (p depotPort) KeepCached(wanted, spare []string) {
	unwanted := func(s *snapshot) bool { return !slices.Contains(wanted, s.id) && !slices.Contains(spare, s.id) }
	p.cached = slices.DeleteFunc(p.cached, unwanted)
	if p.caching != nil && unwanted(p.caching.snapshot) {
		p.StopCaching()
	}
}

func (p depotPort) Cache(r *rules.Revision, feed source.Feed, displace []string) error {
	s := p.snapshotOf[r.Snapshot]
	kept := slices.DeleteFunc(slices.Clone(p.cached), func(s *snapshot) bool { return slices.Contains(displace, s.id) })
	bytes := int64(s.wireBytes)
	for _, other := range kept {
		bytes += int64(other.wireBytes)
	}
	if p.caching != nil || bytes > p.cacheLimit() {
		return errCacheFull
	}
	// It travels as a standby image does, but is not among the node's.
	img := &image{node: p.node, snapshot: s, began: p.now, have: source.NewSet(s.runs), purpose: rules.Standby}
	img.threads.perSecond, img.pace.perSecond = 1, min(cachePackedPace, cacheUnpackedPace*s.wireBytes/s.memoryBytes)
	p.cached, p.caching = kept, img
	if p.copiesQuickly() {
		img.copyQuickly()
		return nil
	}
	if !p.hasWhole(s) {
		img.download(feed)
		return nil
	}
	p.after(seconds(s.wireBytes/img.pace.perSecond), func() { // it is written from the node's own image
		if p.caching == img {
			img.count = s.runs
			img.progressed()
		}
	})
	return nil
}

func (p depotPort) StopCaching() {
	if p.caching != nil {
		p.caching.stopFetching()
		p.caching = nil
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
