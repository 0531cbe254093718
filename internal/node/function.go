package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/cores"
	"github.com/forktree/forktree/internal/depot"
	"github.com/forktree/forktree/internal/dispatch"
	"github.com/forktree/forktree/internal/event"
	"github.com/forktree/forktree/internal/gateway"
	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/snapshot"
)

// A function is one deployed function's parts on this node.
type function struct {
	name  string
	pool  *dispatch.Pool
	front *gateway.Function

	// The rest belongs to the loop.
	record    catalog.Function
	snapshot  snapshot.ID
	fit       fitness
	copy      plan.Copy
	parents   []string
	preloaded bool // the stored copy has been brought into memory once
	outlook   plan.Outlook
	giving    bool
	routes    *route.Table  // the last that were ordered; nil at first
	retired   []snapshot.ID // older snapshots whose images may still be here
	canary    *canary       // nil unless the traffic is split
	wholeAt   time.Time     // since when the node has served from a whole image; zero if it does not
	changedAt time.Time     // when the revisions in use last changed
	scheduled calendar.Demand
}

func (l *loop) function(name string) *function {
	for _, f := range *l.functions.Load() {
		if f.name == name {
			return f
		}
	}
	return nil
}

func (l *loop) syncMembers(view *catalog.View) {
	if len(l.members) > 0 && len(view.Members) == len(l.members) && &view.Members[0] == &l.members[0] {
		return
	}
	siteOf := map[string]string{l.Name: l.Site}
	var draining []string
	for _, m := range view.Members {
		siteOf[m.Name] = m.Site
		if m.Draining {
			draining = append(draining, m.Name)
		}
	}
	l.members, l.fleet = view.Members, plan.NewFleet(siteOf, draining...)
}

func (l *loop) syncCatalog() {
	view := l.catalog.View()
	l.syncMembers(view)
	l.agent.SetFleet(l.fleet)

	var functions []*function
	for _, name := range slices.Sorted(maps.Keys(view.Functions)) {
		record := view.Functions[name]
		f := l.functionFor(record)
		l.syncRevisions(f, record)
		l.syncRights(f, view)
		functions = append(functions, f)
	}
	l.noteDeleted(view)
	l.functions.Store(&functions)
	l.syncPlanned()
	l.syncImages()
	l.syncScaleOuts(view)
}

// syncPlanned tells the agent what to plan for.
func (l *loop) syncPlanned() {
	var planned []*plan.Function
	for _, f := range *l.functions.Load() {
		record := f.record
		f.scheduled = calendar.At(time.Now(), record.Windows)
		planned = append(planned, &plan.Function{
			Name: f.name, Snapshot: f.snapshot.String(), Publishers: record.Stored,
			ImageBytes: image.Footprint(record.Snapshot), WireBytes: record.Snapshot.WireBytes,
			Quota: record.Spec.Quota, Minted: record.Minted, Idle: record.Spec.Idle,
			Min: max(record.Spec.Min, f.scheduled.Min), Staged: f.scheduled.Staged, EverySite: record.Spec.EverySite,
		})
		if f.canary != nil {
			planned = append(planned, f.canary.planned(f.name))
		}
	}
	l.agent.SetFunctions(planned)
}

// syncCalendar notices that a scheduled window has moved on to its next phase.
func (l *loop) syncCalendar() {
	for _, f := range *l.functions.Load() {
		if len(f.record.Windows) > 0 && calendar.At(time.Now(), f.record.Windows) != f.scheduled {
			l.syncPlanned()
			l.agent.Stir(l.now())
			return
		}
	}
}

func (l *loop) syncRights(f *function, view *catalog.View) {
	var parcels []quota.Parcel
	for _, p := range view.Parcels {
		if p.Function == f.name {
			parcels = append(parcels, quota.Parcel{ID: p.ID, Count: p.Count})
		}
	}
	if l.Hooks.ExtraRights > 0 {
		parcels = append(parcels, quota.Parcel{ID: "forged", Count: l.Hooks.ExtraRights})
	}
	before := f.pool.Status().Rights
	if f.pool.SetRights(parcels); f.pool.Status().Rights != before {
		l.agent.Stir(l.now())
	}
}

// syncImages tells each pool what it can fork from.
func (l *loop) syncImages() {
	images, stored := l.depot.Images(), l.depot.Stored()
	for _, f := range *l.functions.Load() {
		var from *dispatch.Source
		f.copy, f.parents = plan.None, nil
		if slices.Contains(stored, f.snapshot) {
			f.copy, from = plan.Stored, l.storedSource(f)
		}
		if at := slices.IndexFunc(images, func(s depot.ImageStatus) bool { return s.ID == f.snapshot }); at >= 0 {
			status := images[at]
			f.copy, f.parents = max(f.copy, plan.Arriving), status.Parents
			if status.Whole {
				f.copy, f.parents = plan.Whole, nil
			}
			if status.Startable {
				from = memorySource(f.record.Spec, status)
			}
		}
		if l.syncFit(&f.fit, f.name, f.record.Snapshot, f.snapshot); !f.fit.fits() {
			from = nil
		} else if from != nil {
			from.CopyBytes = f.fit.CopyBytes
		}
		l.syncCanary(f, images, stored)
		f.pool.SetSource(f.snapshot, from)
		if f.copy == plan.Stored && !f.preloaded {
			f.preloaded = true // a first request should not wait for the disk
			l.depot.Fetch(f.record.Snapshot, source.Feed{})
		}
		l.paceImages(f)
		l.dropRetired(f)
	}
}

func (l *loop) storedSource(f *function) *dispatch.Source {
	manifest := f.record.Snapshot
	return &dispatch.Source{Function: f.record.Spec, Snapshot: f.snapshot, Missing: 1, Load: func() error {
		return l.depot.Fetch(manifest, source.Feed{Lazy: []string{l.Name}})
	}}
}

func memorySource(spec manifest.Function, status depot.ImageStatus) *dispatch.Source {
	from := &dispatch.Source{Function: spec, Snapshot: status.ID, Whole: status.Whole, Missing: 1 - float64(status.Have)/float64(status.Total)}
	switch {
	case status.FromDisk:
	case status.Lazy:
		from.Mode, from.Parent = "lazy", status.LazyParent
	case len(status.Parents) > 0:
		// Each stripe has a tree of its own; the first stands for them all.
		from.Mode, from.Parent = "full", cmp.Or(status.Parents...)
	}
	return from
}

// dropRetired frees older snapshots' images once no instance runs on them.
func (l *loop) dropRetired(f *function) {
	f.retired = slices.DeleteFunc(f.retired, func(id snapshot.ID) bool {
		if id == f.snapshot || f.canary != nil && id == f.canary.snapshot {
			return true
		}
		if f.patchesFrom(id) {
			return false
		}
		name := id.String()
		if slices.ContainsFunc(f.pool.Instances(), func(in dispatch.Info) bool { return in.Snapshot == name }) {
			return false
		}
		l.depot.Drop(id)
		return true
	})
}

func (l *loop) observe() plan.Observation {
	l.syncImages()
	l.clearDeleted()
	var seen plan.Observation
	var private int64
	for _, f := range *l.functions.Load() {
		status, counters := f.pool.Status(), f.front.Counters()
		private += status.PrivateMemoryCeiling
		seen.Functions = append(seen.Functions, plan.Local{
			Function: f.name, Snapshot: f.snapshot.String(), Copy: f.copy, Parents: f.parents,
			Serving: status.Serving, Slow: status.Slow, Speed: status.Speed, Ready: status.Ready, Live: status.Live,
			Rights: status.Rights, Limit: status.Limit, Capacity: status.Capacity,
			Service: status.Service, StartTime: status.StartTime,
			Entered: counters.Entered, FromOtherSites: counters.FromOtherSites,
		})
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
	l.setCeilings(seen.Functions, stats.MemoryFree)
	l.understate(seen.Functions)
	if l.Hooks.HeatStale == nil || !l.Hooks.HeatStale() {
		seen.Heat = &heat.Report{
			Room: l.Room, FreeRoom: l.shared.Room.Free(), FreeMemory: stats.MemoryFree,
			Cores: float64(cores.All()), IdleCPU: l.cpu.idleShare(),
			Slots: stats.SlotsUsed + stats.SlotsFree, FreeSlots: stats.SlotsFree, Streams: stats.Streams,
		}
		if stats.LazyUnsupported != nil {
			seen.Heat.FreeSlots = 0
		}
		l.lastHeat.Store(seen.Heat)
	}
	return seen
}

// nextImage returns a size that would hold any image that a spike could bring.
func (l *loop) nextImage() (size image.Size) {
	for _, f := range *l.functions.Load() {
		if f.copy == plan.None && l.Room > 0 && f.fit.fits() {
			size = size.Union(image.SizeOf(f.record.Snapshot))
		}
	}
	return size
}

// obey carries out as much of an order as the node's own resources allow.
func (l *loop) obey(f *function, order plan.Order) {
	f.outlook = order.Outlook
	if fetch := order.Fetch; fetch != nil && fetch.Snapshot == f.snapshot.String() && f.copy != plan.Arriving && f.copy != plan.Whole {
		l.fetch(f, fetch.Feed)
	}
	if !l.drainer.reached(replacing) { // a draining node keeps its instances until it is relieved
		f.pool.SetTarget(order.Instances)
	}
	f.routes = order.Routes
	f.front.SetRoutes(order.Routes)
	if len(order.Routes.Peers)+len(order.Routes.Sites) > 0 {
		l.markOrdered()
	}
	if len(order.Give) > 0 && !f.giving {
		f.giving = true
		go l.give(f, order.Give, order.Recall)
	}
}

func (l *loop) fetch(f *function, feed source.Feed) {
	var refusal string
	if l.shared.Room.Free()+f.pool.Status().Live == 0 {
		refusal = "the node has no room"
	} else if f.fit.Err != nil {
		refusal = f.fit.Err.Error()
	} else if err := l.depot.Fetch(f.record.Snapshot, feed); err != nil {
		refusal = err.Error()
	}
	if refusal != "" {
		l.agent.Refuse(l.now(), f.name, refusal)
		l.events.Add(event.Event{Kind: event.Refused, Function: f.name, Snapshot: f.snapshot.String(), Reason: refusal})
	}
	l.syncImages()
}
