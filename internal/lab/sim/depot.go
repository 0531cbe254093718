package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// The behaviour in this file mirrors package depot.

// unlimited is the memory of a node that has no limit.
const unlimited = 1 << 46

// An image is a node's copy of a snapshot in memory.
type image struct {
	node             *node
	snapshot         *snapshot
	have             source.Set // runs of chunks
	count, codeCount int        // of those
	belief           belief
	version          int // changes with have and belief
	began            time.Duration

	whole, lost, dropped bool
	pins, feeding        int
	lastUse              time.Duration

	awaitedUntil time.Duration // by a demand's first clone

	purpose    rules.Purpose
	ahead      bool // it was whole before any demand
	fromDisk   bool
	pace       resource // of a standby copy
	lazy       bool     // faults have, or had, a fast way to be resolved
	faultTime  time.Duration
	hotFetched int
	threads    resource
	steering   *source.Machine // while it fills from other nodes
	feed       source.Feed
	parents    []string // that it came from, once it is whole
	streams    []*stream
	received   map[*machine]float64 // bytes
}

func (m *machine) stores(s *snapshot) bool { return slices.Contains(m.stored, s) }

func (n *node) image(s *snapshot) *image {
	for _, img := range n.images {
		if img.snapshot == s {
			return img
		}
	}
	return nil
}

// has reports whether a run of chunks is here. Nil stands for a stored copy.
func (img *image) has(run int) bool { return img == nil || img.whole || img.have.Has(run) }

func (img *image) add(run int) {
	if !img.have.Has(run) {
		img.have.Add(run)
		img.count, img.version = img.count+1, img.version+1
		if run < img.snapshot.codeRuns {
			img.codeCount++
			if img.hasCode() {
				img.node.copiesChanged(img.snapshot)
			}
		}
	}
}

func (img *image) hasCode() bool { return img.whole || img.codeCount == img.snapshot.codeRuns }

func (img *image) missing() float64 {
	if img.whole {
		return 0
	}
	return 1 - float64(img.count)/float64(img.snapshot.runs)
}

func (img *image) mode() string {
	if img.lazy {
		return "lazy"
	}
	return "full"
}

func (img *image) idle() bool { return img.pins == 0 && img.feeding == 0 && img.whole }

func (n *node) loadLazily(s *snapshot) error {
	return n.fetch(s, rules.Demand, source.Feed{Lazy: []string{n.name}})
}

// fetch starts to bring an image into memory, from the node's disk if it can.
func (n *node) fetch(s *snapshot, why rules.Purpose, feed source.Feed) error {
	if why == rules.Successor && feed.Eager {
		why = rules.Demand
	}
	if why != rules.Demand {
		feed.Lazy = nil
	}
	img := n.image(s)
	switch {
	case img != nil && why.Awaited():
		img.demand(feed)
		return nil
	case img != nil:
		img.dropped = false
		return nil
	case why == rules.Demand:
		n.fitStandby(s.memoryBytes, nil) // it overwrites them
	case !why.Awaited() && !n.keeps(s) && !n.fitStandby(s.memoryBytes, s):
		return errStandbyFull
	}
	return n.begin(s, why, feed)
}

// demand is fetch for an image that is here, or on its way.
func (img *image) demand(feed source.Feed) {
	n := img.node
	img.dropped, img.lastUse, img.awaitedUntil = false, n.now, n.now+firstCloneWait
	img.purpose, img.pace.perSecond = rules.Demand, math.MaxFloat32
	if img.steering != nil {
		img.follow(feed)
	} else if len(feed.Lazy) > 0 && !img.whole && !img.lazy {
		img.lazy = true
		n.copiesChanged(img.snapshot)
	}
}

func (n *node) begin(s *snapshot, why rules.Purpose, feed source.Feed) error {
	if free, idle := n.memory(); free+idle < s.memoryBytes {
		return rules.ErrNoMemory
	}
	n.evict(s.memoryBytes)
	img := &image{node: n, snapshot: s, began: n.now, fromDisk: n.stores(s), threads: resource{perSecond: n.Costs.FetchThreads}}
	img.have = source.NewSet(s.runs)
	img.purpose, img.pace.perSecond = why, standbyPace*s.wireBytes/s.memoryBytes
	n.images = append(n.images, img)
	started := event.Event{Kind: event.FetchStarted, Mode: (&image{lazy: len(feed.Lazy) > 0}).mode()}
	switch {
	case n.copiesQuickly():
		img.copyQuickly()
	case img.fromDisk:
		img.lazy, started.Reason = len(feed.Lazy) > 0, "from the stored copy"
		img.load()
	case feed.DiskFirst && n.caches(s):
		img.fromDisk, img.lazy, img.feed, started.Reason = true, len(feed.Lazy) > 0, feed, "from the disk cache"
		n.diskRate, img.pace.perSecond = n.disk.perSecond, math.MaxFloat32
		img.load()
	case n.hasWhole(s.base):
		img.patch()
	default:
		if parents := feed.Parents(); len(parents) > 0 {
			started.Parent = parents[0]
		}
		img.download(feed)
	}
	n.logAbout(s, started)
	n.copiesChanged(s)
	return nil
}

// quickCopy is long enough for planners to see the copy on its way.
const quickCopy = 50 * time.Millisecond

// copiesQuickly says that images arrive as a whole. A large fleet would take half an hour to simulate until it is
// at rest, and only where the planners have put the images by then matters. It takes no account of StandbyPatience.
func (w *world) copiesQuickly() bool { return w.quickSetUp && w.now < w.zero }

func (img *image) copyQuickly() {
	n, takes := img.node, quickCopy
	if img.purpose.Awaited() { // the node learns its speed from these
		takes = n.copyTime(img.snapshot)
	}
	n.after(takes, func() {
		if n.caching == img || n.image(img.snapshot) == img {
			n.copiedAt, img.count = n.now, img.snapshot.runs
			img.progressed()
		}
	})
}

// stage puts a whole image on the node, free of charge.
func (n *node) stage(s *snapshot) {
	if n.image(s) == nil {
		n.images = append(n.images, &image{node: n, snapshot: s, whole: true, ahead: true})
		n.copiesChanged(s)
	}
}

// progressed tells the node when the image has become whole.
func (img *image) progressed() {
	n := img.node
	if img.whole || img.count < img.snapshot.runs {
		return
	}
	img.whole, img.lastUse = true, n.now
	fed := ""
	if img.steering != nil {
		fed = img.steering.Account()
	}
	img.stopFetching()
	n.copiesChanged(img.snapshot)
	if img == n.caching {
		n.cached, n.caching = append(n.cached, img.snapshot), nil
		return
	}
	img.ahead = img.purpose == rules.Standby
	if img.purpose.Awaited() && img.pins == 0 {
		img.awaitedUntil = n.now + firstCloneWait
	}
	done := event.Event{Kind: event.FetchDone, Mode: img.mode(), Took: n.now - img.began, Reason: fed}
	most := 0.0
	for from, bytes := range img.received {
		if slices.Contains(img.feed.Peers, from.name) {
			bytes = min(bytes, 1)
		}
		if bytes > most || bytes == most && from.name < done.Parent {
			done.Parent, most = from.name, bytes
		}
	}
	n.logAbout(img.snapshot, done)
	img.parents = []string{done.Parent}
}

// discard frees the image, which kills its clones and cuts off its children.
func (img *image) discard() {
	n := img.node
	img.lost = true
	img.stopFetching()
	n.images = slices.DeleteFunc(n.images, func(other *image) bool { return other == img })
	n.outside(func() {
		for _, s := range slices.Clone(n.served) {
			if s.stock == img {
				s.end(source.NoSnapshot)
			}
		}
	})
	for _, in := range n.deployments[img.snapshot.fn.index].instances {
		if in.image == img {
			in.die("its image was lost", instanceFailed)
		}
	}
	if img == n.caching {
		n.caching = nil
		n.after(0, func() { n.deployments[img.snapshot.fn.index].rules.DeclineCache(n.age()) })
	}
	n.copiesChanged(img.snapshot)
}

// memory returns what is free under the limit, which may be less than nothing,
// and what evicting every idle image would add.
func (n *node) memory() (free, idle float64) {
	free = unlimited
	if limit := n.Scenario.Fleet.NodeMemoryMB; limit > 0 && !n.Policy.Staged {
		free = float64(limit) * 1e6
	}
	for _, d := range n.deployments {
		free -= float64(len(d.instances)) * d.fn.costs.PrivateMB * 1e6
	}
	for _, img := range n.images {
		if free -= img.snapshot.memoryBytes; img.idle() {
			idle += img.snapshot.memoryBytes
		}
	}
	return free, idle
}

// tidy frees the images that are dropped or over the limit.
func (n *node) tidy() {
	for i := len(n.images) - 1; i >= 0; i-- {
		if img := n.images[i]; img.dropped && img.pins == 0 && img.feeding == 0 {
			img.discard()
		}
	}
	n.evict(0)
	n.fitStandby(0, nil)
}

// evict frees idle images, least recently used first, until need bytes are free.
func (n *node) evict(need float64) {
	for free, idle := n.memory(); free < need && idle > 0; free, idle = n.memory() {
		candidates := slices.DeleteFunc(slices.Clone(n.images), func(img *image) bool { return !img.idle() })
		oldest := slices.MinFunc(candidates, func(a, b *image) int { return cmp.Compare(a.lastUse, b.lastUse) })
		oldest.discard()
		n.logAbout(oldest.snapshot, event.Event{Kind: event.Evicted, Reason: "the node is short of memory"})
	}
}

// A spot is a chunk that an instance touches.
type spot struct {
	run int
	hot int // its rank among the hot chunks, from 1; 0 for any other
}

// hotRun places the chunks that every request touches, which lie after the code.
func (s imageSize) hotRun(rank int) int { return min(s.codeRuns+rank/runChunks, s.runs-1) }

// drawSpot picks the chunk that a run touches next.
func (img *image) drawSpot(hotLeft int) *spot {
	n, s := img.node, img.snapshot
	if hotLeft > 0 {
		rank := img.snapshot.fn.costs.HotChunks - hotLeft
		return &spot{run: s.hotRun(rank), hot: rank + 1}
	}
	return &spot{run: n.drawChunk(s) / runChunks}
}

// maxFaultHops bounds a fault's way up a chain of lazy links, which may be a ring.
const maxFaultHops = 16

// fault returns how long a touch of the chunk takes, unless only a bulk stream
// can bring it. A fetched chunk is one that the bulk streams need not carry, so
// it is charged to neither the links nor the image's progress.
func (img *image) fault(at spot) (wait time.Duration, resolved bool) {
	if at.hot > 0 && at.hot <= img.hotFetched {
		return 0, true
	}
	costs := &img.node.Costs
	for holder, hops := img, 0; !holder.has(at.run); hops++ {
		if holder.steering != nil {
			holder.steering.Faulted(at.run)
		}
		if wait += costs.Fault; holder.fromDisk {
			break
		}
		link, child := holder.lazyLink(), holder.node
		if link == nil || hops == maxFaultHops {
			return 0, false
		}
		if !link.flowing() || !child.passes(child.machine, link.from) {
			return 0, false
		}
		wait += link.crossing()
		holder = link.stock
	}
	if wait > 0 {
		img.timeFault(wait)
	}
	img.hotFetched = max(img.hotFetched, at.hot)
	return wait, true
}

// crossing is how long a lazy link takes to bring a chunk that the parent has.
func (s *stream) crossing() time.Duration {
	child, snap := s.image.node, s.image.snapshot
	var onWire time.Duration
	for _, r := range path(nil, s.from, child.machine) {
		onWire = max(onWire, seconds(snap.wireBytes/float64(snap.chunks)/r.perSecond))
	}
	return child.roundTrip(s.from) + onWire + child.behindStreams(s.from, child.machine) +
		child.compute(child.machine, 0, faultWakes-1) + child.compute(s.from, 0, 1) + 2*(child.tunnel(child.machine, 0)+child.tunnel(s.from, 0))
}

// timeFault mirrors link's faultTimer.
func (img *image) timeFault(took time.Duration) {
	img.faultTime = cmp.Or(img.faultTime, took)
	img.faultTime += (took - img.faultTime) / 8
}

// timeCode times one of the code's chunks, which a lazy link asks for first.
func (img *image) timeCode() {
	for _, s := range img.streams {
		if s.role == source.Lazy && s.accepted {
			img.timeFault(img.node.Costs.Fault + s.crossing())
		}
	}
}

func (n *node) hasWhole(s *snapshot) bool {
	img := n.image(s)
	return img != nil && img.whole
}

func (n *node) imageOf(id string) *image { return n.image(n.snapshotOf[id]) }
