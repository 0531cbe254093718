package node

import (
	"time"

	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/image"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/source"
)

// A depotPort implements rules.Depot.
type depotPort struct{ *loop }

func (p depotPort) Copies(name string) rules.Copies {
	id := parseID(name)
	s := p.depot.Status(id)
	c := rules.Copies{Stored: s.Stored}
	c.Cached, c.Caching = p.depot.Caches(id)
	if s.Total == 0 {
		return c
	}
	c.InMemory, c.Whole, c.Bytes, c.Arrived = true, s.Whole, s.Bytes, float64(s.Have)/float64(s.Total)
	c.Idle, c.Standby, c.Preload, c.Ahead, c.FromDisk = s.Idle, s.Standby, s.Preload, s.Ahead, s.FromDisk
	c.Lazy, c.Startable, c.Feeding, c.Measured = s.Lazy, s.Startable, s.Feeding, s.Measured
	c.Arrival, c.ChunkTime, c.Parents, c.LazyParent = s.Arrival, s.Took/time.Duration(s.Total), s.Parents, s.LazyParent
	c.Arrival.Far = p.fleet.Has(s.LazyParent) && p.fleet.SiteOf(s.LazyParent) != p.Site
	c.Arrival.SharedCores = p.neighbours > 0
	return c
}

func (p depotPort) Fetch(r *rules.Revision, why rules.Purpose, feed source.Feed) error {
	m := revisionOf(r).Snapshot
	switch why {
	case rules.Successor:
		return p.depot.FetchSuccessor(m, feed)
	case rules.Standby:
		return p.depot.FetchStandby(m, feed)
	case rules.Preload:
		return p.depot.Preload(m)
	}
	return p.depot.Fetch(m, feed)
}

func (p depotPort) Available() int64                     { return p.depot.Available() }
func (p depotPort) Follow(name string, feed source.Feed) { p.depot.Follow(parseID(name), feed) }
func (p depotPort) SetUnhurried(name string, unhurried bool) {
	p.depot.SetUnhurried(parseID(name), unhurried)
}
func (p depotPort) CancelCopy(name string)    { p.depot.CancelCopy(parseID(name)) }
func (p depotPort) CancelStandby(name string) { p.depot.CancelStandby(parseID(name)) }
func (p depotPort) Drop(name string)          { p.depot.Drop(parseID(name)) }
func (p depotPort) StopCaching()              { p.depot.StopCaching() }

func (p depotPort) Prefer(ranked []rules.Preference) {
	preferences := make([]depot.Preference, len(ranked))
	for i, r := range ranked {
		preferences[i] = depot.Preference{ID: parseID(r.Snapshot), Kept: r.Kept}
	}
	p.depot.Prefer(preferences)
}

func (p depotPort) Expect(lacking []*rules.Revision) {
	var size image.Size
	for _, r := range lacking {
		size = size.Union(image.SizeOf(revisionOf(r).Snapshot))
	}
	p.depot.Expect(size)
}

func (p depotPort) Cache(r *rules.Revision, feed source.Feed, displace []string) error {
	cached := revisionOf(r)
	decline := func() { p.known[cached.Spec.Name].rules.DeclineCache(p.now()) }
	return p.depot.Cache(cached.Snapshot, feed, parseIDs(displace), func() { go p.do(decline) })
}

func (p depotPort) KeepCached(wanted, spare []string) {
	p.depot.KeepCached(parseIDs(wanted), parseIDs(spare))
}
