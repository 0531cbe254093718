package node

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// observe is all that the agent learns of the node.
func (l *loop) observe() plan.Observation {
	l.syncImages()
	l.clearDeleted()
	cache := l.depot.Cached()
	seen := plan.Observation{StandbyBytes: l.standbyBytes(), CacheBytes: cache.Limit, Draining: l.drainer.reached(replacing)}
	poll.Nudge(l.observed)
	progress := l.catalog.Progress()
	seen.Catalog = plan.CatalogVersion{Epoch: crc32.ChecksumIEEE([]byte(progress.Epoch)), Revision: progress.Changed}
	seen.Reached, seen.Offline = progress.Reached, !progress.Following
	var private int64
	for _, f := range *l.functions.Load() {
		status, counters := f.pool.Status(), f.front.Counters()
		private += status.PrivateMemoryCeiling
		f.use.Observe(l.now(), status.Live > 0, f.record.Spec.Idle)
		l.syncCopySearch(f, counters.Refused)
		local := status.Local()
		local.Function, local.Snapshot, local.Copy, local.Arrived, local.Parents = f.name, f.snapshot.String(), f.copy, f.inMemory, f.parents
		local.Standby, local.Disk = f.use.Holding(l.now(), f.copy == plan.Whole, f.filling, l.keeps(f)), f.disk
		local.Entered, local.FromOtherSites = counters.Entered, counters.FromOtherSites
		local.Lost, local.Urgent, local.Outdated = f.front.Lost(), f.takeover.Urgent(l.now()), f.outdated()
		f.describeInHand(&local)
		seen.Functions = append(seen.Functions, local)
		if f.canary != nil {
			seen.Functions = append(seen.Functions, f.canary.local(f, status.Live))
		}
		if status.Failure != "" {
			l.agent.Refuse(l.now(), f.name, status.Failure)
		}
	}
	l.depot.Reserve(private)
	l.depot.Expect(l.nextImage())
	stats := l.depot.Stats()
	l.shared.FreeMemory.Store(stats.MemoryFree)
	l.setCeilings(seen.Functions, stats.MemoryFree)
	l.understate(seen.Functions)
	l.publishReadiness(seen.Functions, stats.MemoryFree)
	if l.Hooks.HeatStale == nil || !l.Hooks.HeatStale() {
		seen.Heat = &heat.Report{
			Room: l.Room, FreeRoom: l.shared.Room.Free(), FreeMemory: stats.MemoryFree,
			Slots: stats.SlotsUsed + stats.SlotsFree, FreeSlots: stats.SlotsFree, Streams: stats.Streams, Disk: cache.Rate,
			Cores: l.machine.Count(), IdleCPU: *l.idleCores.Load() / l.machine.Count(), Neighbours: l.neighbours,
		}
		if stats.LazyUnsupported != nil {
			seen.Heat.FreeSlots = 0
		}
		l.lastHeat.Store(seen.Heat)
	}
	return seen
}

// obey carries out as much of an order as the node's own resources allow.
func (l *loop) obey(f *function, order plan.Order) {
	f.outlook = order.Outlook
	f.pool.SetRunsInFleet(order.Outlook.FleetReady > 0)
	l.syncKeep(f)
	if fetch := order.Fetch; fetch != nil && fetch.Snapshot == f.snapshot.String() && f.copy != plan.Arriving && f.copy != plan.Whole {
		l.fetch(f, fetch.Feed, order.Allotment.MayTake)
	}
	if follow := order.Follow; follow != nil && follow.Snapshot == f.snapshot.String() {
		l.depot.Follow(f.snapshot, follow.Feed)
	}
	l.obeyStandby(f, order)
	f.pool.SetAllowance(order.Allowance)
	f.pool.SetAllotment(order.Allotment)
	if !l.drainer.reached(replacing) { // a draining node keeps its instances until it is relieved
		f.pool.SetTarget(order.Instances)
	}
	f.routes = order.Routes
	wasLost := f.front.Lost()
	if f.front.SetRoutes(order.Routes); !wasLost && f.front.Lost() {
		l.agent.Stir(l.now())
	}
	if len(order.Routes.Peers)+len(order.Routes.Sites) > 0 {
		l.markOrdered()
	}
	if len(order.Give) > 0 {
		l.startGift(f, quota.RetainingGift(order.Give, f.pool.Status().Rights, order.Retain), order.Recall)
	}
}

// syncKeep tells the pool what a held total needs of it. That is nothing once the
// node is being replaced, since the planners no longer count on its instances.
func (l *loop) syncKeep(f *function) {
	keep := l.agent.Keep(l.now(), f.name)
	if l.drainer.reached(replacing) {
		keep = 0
	}
	f.pool.SetKeep(keep)
}

func (l *loop) fetch(f *function, feed source.Feed, mayTakeRoom bool) {
	l.stopStandby()
	l.noteArrival(f, true)
	l.syncPreferences()
	var refusal string
	if l.shared.Room.Free()+f.pool.Status().Live == 0 && !mayTakeRoom {
		refusal = "the node has no room"
	} else if f.fit.Err != nil {
		refusal = f.fit.Err.Error()
	} else if err := l.fetchMain(f, feed); err != nil {
		refusal = err.Error()
	}
	if refusal != "" {
		l.agent.Refuse(l.now(), f.name, refusal)
		l.events.Add(event.Event{Kind: event.Refused, Function: f.name, Snapshot: f.snapshot.String(), Reason: refusal})
	}
	l.syncImages()
}

// expecting reports whether images are on their way for a function that this node runs.
func (l *loop) expecting() (expecting bool) {
	l.do(func() {
		expecting = slices.ContainsFunc(*l.functions.Load(), func(f *function) bool {
			return f.routes != nil && f.routes.Expecting && f.pool.Status().Live > 0
		})
	})
	return expecting
}

// watchRelief returns a check that other nodes have taken over from this one's instances, and the longest that a start may take.
func (l *loop) watchRelief() (check func() bool, patience time.Duration) {
	reliefs := map[*function]*plan.Relief{}
	l.do(func() {
		for _, f := range *l.functions.Load() {
			reliefs[f], patience = &plan.Relief{}, max(patience, f.record.Spec.WarmupTimeout)
		}
	})
	return func() bool {
		all := true
		l.do(func() {
			for f, relief := range reliefs {
				all = relief.Check(l.now(), f.pool.Status().Ready, f.outlook) && all
			}
		})
		return all
	}, patience
}

// understate makes the node's report and its pools follow the phase.
func (l *loop) understate(locals []plan.Local) {
	if !l.drainer.reached(replacing) {
		return
	}
	for i := range locals {
		local := &locals[i]
		local.Ceiling, local.MemoryBound, local.Limit = new(0), false, 0
		f := l.function(local.Function) // nil for a canary's companion
		if l.drainer.reached(empty) || l.drainer.reached(unlisted) && (f == nil || f.servedBeyond(l.Name)) {
			local.Serving, local.Capacity = false, 0
		}
		if l.drainer.reached(empty) && f != nil {
			f.pool.Dismiss("the node is draining")
			f.pool.Recheck()
		}
	}
}

// servedBeyond is false when the node has all of the function's rights. It then
// serves to the last, since nobody can start before it has stopped.
func (f *function) servedBeyond(node string) bool {
	return f.routes != nil && (len(f.routes.Sites) > 0 || slices.ContainsFunc(f.routes.Peers, func(p route.Peer) bool { return p.Node != node }))
}
