package sim

import (
	"math"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/instances"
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
			Cores: p.machine.cores.count, IdleCPU: p.idleCPU, Weight: p.reading,
		}
		if p.Costs.SharedCores {
			seen.Heat.Neighbours = len(p.machines) - 1
		}
	}
	return seen, freeMemory
}

// A depotPort implements rules.Depot.
type depotPort struct{ *node }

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
		if img.pace.perSecond = math.MaxFloat32; unhurried && img.purpose == rules.Standby && !img.fromDisk {
			img.pace.perSecond = standbyPace * img.snapshot.wireBytes / img.snapshot.memoryBytes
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
	status := rules.PoolStatus{Local: p.core.Describe()}
	status.Entered, status.FromOtherSites, status.Lost = p.entered, p.fromOtherSites, p.router.Lost(p.now)
	status.CallCounts = p.callCounts()
	if p.spare != nil {
		status.Spares = 1
	}
	if why, holdsBack := p.core.Failure(); holdsBack {
		status.Failure = why
	}
	return status
}

func (p poolPort) SetSources(sources rules.Sources) {
	p.core.SetCanary(p.describe(sources.Canary), sources.Percent)
	p.core.SetSource(p.newest.id, p.describe(sources.Main))
	p.core.Reconcile()
}

func (p poolPort) Advise(order *plan.Order) {
	p.core.Sizer.Allowance = order.Allowance
	p.core.Stay, p.core.Fleet = order.Stay, order.Outlook
	p.core.SetAllotment(order.Allotment)
}

func (p poolPort) SetKeep(instances int)                         { p.core.Sizer.Keep = instances }
func (p poolPort) SetCeiling(instances *int)                     { p.core.Ceiling = instances }
func (p poolPort) SetRoutes(table *route.Table) (newlyLost bool) { return p.setRoutes(table) }

func (p poolPort) SetTarget(instances int) {
	p.core.Sizer.Target = instances
	p.core.Reconcile()
}

func (p poolPort) Give(to map[string]int, recall bool) {
	if !p.giving {
		p.give(to, recall)
	}
}

func (p poolPort) Serves() []string             { return p.core.Serves() }
func (p poolPort) Uses(id string) instances.Use { return p.core.Uses(id) }

func (p poolPort) Withdraw(id, why string) {
	p.core.Withdraw(id, why)
	p.core.Recheck()
	p.changed()
}

func (p poolPort) Dismiss(why string) {
	p.core.Dismiss(why)
	p.core.Recheck()
}

// Fit implements rules.Program, as does the next.
func (s *snapshot) Fit() rules.Fit {
	fit, w := rules.Fit{Known: true, CostlyForks: s.fn.costs.Servers}, s.fn.world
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
