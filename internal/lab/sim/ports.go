package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/plan/heat"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// This file joins the product's rules for a node to the simulated machine, depot and pools.

// A machinePort implements rules.Machine.
type machinePort struct{ *node }

func (p machinePort) Time() time.Time           { return time.Time{}.Add(p.now) }
func (p machinePort) Phase() rules.Phase        { return p.phase }
func (p machinePort) FreeRoom() int             { return p.room.Free }
func (p machinePort) LacksLedger() bool         { return p.lacksLedger }
func (p machinePort) MayCache(_, _ string) bool { return true }
func (p machinePort) Log(e event.Event)         { p.log(e) }

func (p machinePort) Observe(int64) (seen plan.Observation, freeMemory int64) {
	p.measureCores()
	p.tidy()
	seen.CacheBytes = p.cacheLimit()
	seen.Catalog.Revision, seen.Reached, seen.Offline = p.catalogRevision, p.catalogRevision, !p.reachesLedger(p.machine)
	free, idle := p.memory()
	freeMemory = int64(max(free+idle, 0))
	if p.staleHeat == 0 {
		seen.Heat = &heat.Report{
			Room: p.Scenario.Fleet.InstancesPerNode, FreeRoom: p.FreeRoom(), FreeMemory: freeMemory,
			Slots: p.Scenario.Fleet.LinkSlots, FreeSlots: p.freeSlots(), Streams: p.bulkStreams(), Disk: p.diskRate,
			Cores: p.machine.cores.count, IdleCPU: p.idleCPU,
		}
		if p.Costs.SharedCores {
			seen.Heat.Neighbours = len(p.machines) - 1
		}
	}
	return seen, freeMemory
}

// A depotPort implements rules.Depot.
type depotPort struct{ *node }

func (p depotPort) imageOf(id string) *image { return p.image(p.snapshotOf[id]) }

func (p depotPort) Copies(id string) rules.Copies {
	s := p.snapshotOf[id]
	c := rules.Copies{Stored: p.stores(s), Cached: p.caches(s), Caching: p.caching != nil && p.caching.snapshot == s}
	img := p.image(s)
	if img == nil {
		return c
	}
	c.InMemory, c.Whole, c.Bytes, c.Arrived = true, img.whole, int64(s.memoryBytes), 1-img.missing()
	c.Standby, c.Preload = !img.whole && img.purpose == rules.Standby, !img.whole && img.purpose == rules.Preload
	c.Idle, c.Ahead, c.FromDisk, c.Lazy, c.Feeding = img.idle(), img.ahead, img.fromDisk, img.lazy, img.feeding > 0
	c.Startable, c.Parents, c.Arrival.Eager = img.whole || img.lazy && img.hasCode(), img.parents, img.feed.Eager
	if img.steering != nil {
		c.Parents, c.LazyParent = img.steering.Parents(), img.steering.LazyParent()
	}
	if c.Startable && !c.Whole {
		c.Arrival = img.arrival()
	}
	return c
}

func (p depotPort) Available() int64 {
	free, idle := p.memory()
	return int64(free + idle)
}

func (p depotPort) Fetch(r *rules.Revision, why rules.Purpose, feed source.Feed) error {
	return p.fetch(p.snapshotOf[r.Snapshot], why, feed)
}

func (p depotPort) Follow(id string, feed source.Feed) {
	if img := p.imageOf(id); img != nil && img.steering != nil {
		img.follow(feed)
	}
}

// SetUnhurried leaves the image one core. A real node fills it on half of one, and receiving it takes about as much again.
func (p depotPort) SetUnhurried(id string, unhurried bool) {
	if img := p.imageOf(id); img != nil {
		img.threads.perSecond = p.Costs.FetchThreads
		if unhurried {
			img.threads.perSecond = min(1, p.Costs.FetchThreads)
		}
	}
}

func (p depotPort) CancelCopy(id string) {
	if img := p.imageOf(id); img != nil && !img.whole && !img.fromDisk && img.pins == 0 {
		img.discard()
	}
}

func (p depotPort) CancelStandby(id string) {
	if img := p.imageOf(id); img != nil && !img.whole && img.purpose == rules.Standby {
		img.discard()
	}
}

func (p depotPort) Drop(id string) {
	if img := p.imageOf(id); img != nil {
		img.dropped = true
		p.tidy()
	}
}

func (p depotPort) Prefer(ranked []rules.Preference) {
	p.preferences = ranked
	p.tidy()
}

// Expect does nothing, since copies cost the same here with a blank and without.
func (p depotPort) Expect([]*rules.Revision) {}

// A poolPort implements rules.Pool.
type poolPort struct{ *deployment }

func (p poolPort) Status() rules.PoolStatus {
	serving := p.source.snapshot != nil
	status := rules.PoolStatus{Local: plan.Local{
		Serving: serving, Slow: serving && !p.source.whole, Speed: p.sizer.Speed(),
		Ready: p.ready, Outgoing: p.remixer.Outgoing(), Live: len(p.instances),
		Rights: p.purse.Held(), Leaving: p.purse.Held() - p.purse.Usable(), Limit: p.allowed(), Capacity: p.sizer.Capacity(p.state()),
		Entered: p.entered, FromOtherSites: p.fromOtherSites, Lost: p.router.Lost(p.now),
		Service: p.sizer.Service(), StartTime: p.sizer.StartTime(), Usage: p.sizer.Usage(),
	}}
	p.describeOpen(&status.Local)
	if p.spare != nil {
		status.Spares = 1
	}
	if p.now < p.forkAt {
		status.Failure = p.failure
	}
	return status
}

func (p poolPort) SetSources(sources rules.Sources) {
	var from forkSource
	if s := sources.Main; s != nil {
		from = forkSource{snapshot: s.Program.(*snapshot), whole: s.Copies.Whole, onDisk: s.OnDisk, stall: s.Stall, mode: s.Mode}
	}
	p.setSource(from)
}

func (p poolPort) Advise(order *plan.Order) {
	p.sizer.Allowance, p.runsInFleet = order.Allowance, order.Outlook.FleetReady > 0
	p.setShare(allot.Share{Allotment: order.Allotment, Instances: p.share.Instances})
}

func (p poolPort) SetKeep(instances int)                         { p.sizer.Keep = instances }
func (p poolPort) SetCeiling(instances *int)                     { p.ceiling = instances }
func (p poolPort) SetRoutes(table *route.Table) (newlyLost bool) { return p.setRoutes(table) }

func (p poolPort) SetTarget(instances int) {
	p.sizer.Target = instances
	p.reconcile()
}

func (p poolPort) Give(to map[string]int, recall bool) {
	if !p.giving {
		p.give(to, recall)
	}
}

func (p poolPort) Serves() (ids []string) {
	for _, s := range p.serves() {
		ids = append(ids, s.id)
	}
	return ids
}

func (p poolPort) Uses(id string) (use rules.Use) {
	s := p.snapshotOf[id]
	for _, in := range p.instances {
		if in.snapshot == s {
			use.Live++
		}
		if in.snapshot == s && in.inService() {
			use.Ready++
		}
	}
	use.Source, use.PrivateBytes = s == p.source.snapshot, int64(float64(use.Live)*p.fn.costs.PrivateMB*1e6)
	return use
}

func (p poolPort) Withdraw(id, why string) { p.withdraw(p.snapshotOf[id], why) }

func (p poolPort) Dismiss(why string) {
	p.sizer.Target, p.sizer.Keep, p.source = 0, 0, forkSource{}
	for _, in := range slices.Clone(p.instances) {
		if in.ready {
			in.retire(why)
		}
	}
	p.recheck()
}

// Fit implements rules.Program, as does the next.
func (s *snapshot) Fit() rules.Fit {
	fit, w := rules.Fit{Known: true}, s.fn.world
	if private := int64(s.fn.costs.PrivateMB * 1e6); s.fn.costs.Servers {
		fit.OwnBytes = private
	} else {
		fit.DirtyBytes = private
	}
	if w.Policy.Cold && w.now >= w.zero {
		fit.Cold, fit.StartTime = true, s.fn.ColdStart
	}
	return fit
}

func (s *snapshot) HoldsFormerSecret() bool { return false }
