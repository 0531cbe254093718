package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/calendar"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/serve/gateway"
)

// A function is one deployed function's parts on this node.
type function struct {
	name  string
	pool  *dispatch.Pool
	front *gateway.Function
	// knownCeiling is nil, unlike the pool's, while the node's fitness is not known.
	knownCeiling atomic.Pointer[int]
	hold         atomic.Pointer[plan.Hold]      // nil at first
	published    atomic.Pointer[readiness.Node] // nil at first
	heard        atomic.Int64                   // the Written of the last record that the pool has been set to
	mayStart     atomic.Pointer[[]snapshot.ID]  // the keys of replaced; nil at first

	// The rest belongs to the loop.
	record   catalog.Function
	snapshot snapshot.ID
	holding
	lazy        lazyState
	use         standby.Use
	fit         fitness
	outlook     plan.Outlook
	reachedAt   time.Duration // when reachesInstances last held
	giving      bool
	routes      *route.Table  // the last that were ordered; nil at first
	retired     []snapshot.ID // older snapshots whose images may still be here
	predecessor snapshot.ID   // one of those, or zero; see findPredecessor
	canary      *canary       // nil unless the traffic is split
	wholeAt     time.Time     // since when the node has served from a whole image; zero if it does not
	changedAt   time.Time     // when the revisions in use last changed
	takeover    takeover.Tracker[snapshot.ID]
	replaced    map[snapshot.ID]*replacedRevision // those that the takeover may start
	scheduled   calendar.Demand
	min         int // the manifest's, as the agent was last told it

	copySearch copySearch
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
	for _, m := range view.Members {
		siteOf[m.Name] = m.Site
	}
	l.neighbours = neighbours(view.Members, l.Name)
	l.members, l.fleet = view.Members, plan.NewFleet(siteOf, view.Draining()...)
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
	for _, f := range functions {
		f.heard.Store(f.record.Written)
	}
	l.scaleOuts.sync(view)
}

// syncPlanned tells the agent what to plan for.
func (l *loop) syncPlanned() {
	var planned []*plan.Function
	for _, f := range *l.functions.Load() {
		record := f.record
		f.scheduled, f.min = calendar.At(l.clock.Now(), record.Windows, f.replicaStartTime()), f.minimum()
		planned = append(planned, &plan.Function{
			Name: f.name, Snapshot: f.snapshot.String(), Publishers: record.Stored,
			ImageBytes: image.Footprint(record.Snapshot), WireBytes: record.Snapshot.WireBytes, FileBytes: record.Snapshot.FileBytes(),
			Quota: record.Spec.Quota, Minted: record.Minted, Idle: record.Spec.Idle,
			Min: max(f.min, f.scheduled.Min), Staged: f.scheduled.Staged, Scheduled: f.scheduled.Coming,
			EverySite: record.Spec.EverySite,
			Priority:  record.Spec.Priority,
			Calls:     record.Spec.Calls,
		})
		if f.canary != nil {
			planned = append(planned, f.canary.planned(f.name))
		}
	}
	l.agent.SetFunctions(planned)
}

// replicaStartTime is 0 while new instances are clones.
func (f *function) replicaStartTime() time.Duration {
	if f.fit.cold {
		return f.record.Spec.Start.Took
	}
	return 0
}

// minimum keeps a replica warm for a function that would keep no clone.
func (f *function) minimum() int {
	if f.fit.cold && f.record.Spec.KeepsReplica {
		return max(f.record.Spec.Min, 1)
	}
	return f.record.Spec.Min
}

// syncCalendar notices that a scheduled window has moved on to its next phase, or that a snapshot has expired.
func (l *loop) syncCalendar() {
	for _, f := range *l.functions.Load() {
		if f.min != f.minimum() || len(f.record.Windows) > 0 && calendar.At(l.clock.Now(), f.record.Windows, f.replicaStartTime()) != f.scheduled {
			l.syncPlanned()
			l.agent.Stir(l.now())
			return
		}
	}
}
