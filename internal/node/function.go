package node

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
	"weak"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/serve/gateway"
)

// A function is one function's parts on this node. A name keeps them through a deletion,
// so the instances of a deleted function and of its successor are counted against the same rights.
type function struct {
	name  string
	pool  *dispatch.Pool
	front *gateway.Function // nil if the node has only ever known it as deleted
	// knownCeiling is nil, unlike the pool's, while the node's fitness is not known.
	knownCeiling atomic.Pointer[int]
	hold         atomic.Pointer[plan.Hold]      // nil at first
	published    atomic.Pointer[readiness.Node] // nil at first
	heard        atomic.Int64                   // the Written of the last record that the pool has been set to
	mayStart     atomic.Pointer[[]snapshot.ID]  // see rules.Sources.Coming; nil at first

	// The rest belongs to the loop.
	rules        *rules.Function
	record       catalog.Function
	main, canary *revision // nil if there is none
	parcels      []quota.Parcel
	readied      weak.Pointer[image.Image] // the one that the runtime was last told of
	giving       bool
	dismissed    bool // it was deleted, and may still have instances
	copySearch   copySearch
	outgoingEnds *time.Timer // nil at first
}

// function returns nil unless one of that name is deployed.
func (l *loop) function(name string) *function {
	if f := l.known[name]; f != nil && f.rules.Deployed() {
		return f
	}
	return nil
}

// partsOf returns a name's parts, new or not.
func (l *loop) partsOf(name string) *function {
	f := l.known[name]
	if f == nil {
		f = &function{name: name, pool: dispatch.New(l.shared, name)}
		f.rules = l.rules.Add(name, poolPort{l, f})
		l.known[name] = f
	}
	return f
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
	l.codec.SetFleet(l.fleet)
}

// syncCatalog takes in whatever has changed in the catalog.
func (l *loop) syncCatalog() {
	epoch := l.catalog.Progress().Epoch // first, so that the view is no older
	view := l.catalog.View()
	l.syncMembers(view)
	l.agent.SetFleet(l.fleet)
	l.syncNotices(view)
	listChanged := l.noteDeleted(view)
	var changed []*function
	for name, record := range view.Functions {
		f := l.partsOf(name)
		if record.Written != f.record.Written || record.Written == 0 || epoch != l.epoch { // only revisions of one epoch compare
			listChanged = listChanged || !f.rules.Deployed()
			l.deploy(f, record)
			changed = append(changed, f)
		}
	}
	l.epoch = epoch
	if listChanged {
		l.listFunctions()
	}
	l.syncRights(view)
	if !maps.EqualFunc(view.Secrets, l.secrets, func(a, b catalog.Secret) bool { return a.Updated.Equal(b.Updated) }) {
		l.secrets = view.Secrets
		l.rules.TouchAll()
	}
	l.rules.Sync(l.now())
	for _, f := range changed {
		f.heard.Store(f.record.Written)
	}
	l.scaleOuts.sync(view)
}

// listFunctions shows other goroutines the deployed functions, by name.
func (l *loop) listFunctions() {
	var functions []*function
	for _, name := range slices.Sorted(maps.Keys(l.known)) {
		if f := l.function(name); f != nil {
			functions = append(functions, f)
		}
	}
	l.functions.Store(&functions)
}

// deploy follows a function's first record, a publish, a renewal, a rollback or a change of split or settings.
func (l *loop) deploy(f *function, record catalog.Function) {
	switch {
	case f.front == nil:
		f.front = l.gateway.Add(record.Spec, f.pool, l.fleet.Rank(l.Name))
		f.pool.SetGateway(f.front.AskRunning)
	case !f.rules.Deployed():
		l.forgetHistory(f) // requests may have ended since the delete
		f.front.SetSpec(record.Spec)
		f.front.Reinstate()
	case f.record.Deletions != record.Deletions: // this node never saw the tombstone
		l.dismiss(f)
	}
	now := l.clock.Now()
	spec, outgoing := record.Serving(now), record.MayRun(now)
	main := l.newRevision(f, catalog.Revision{
		Number: record.Main, Spec: record.Spec, Snapshot: record.Snapshot, Published: record.Published, Stored: record.Stored,
	})
	main.described.Renewed = onlyRenewed(l.catalog.View(), record)
	f.front.SetRevisions(countedRevisions(record), metricsPaths(outgoing)...)
	l.awaitOutgoing(f, outgoing, now)
	next := rules.Record{
		Main: &main.described, Quota: spec.Quota, Minted: record.Minted, Min: spec.Min, Priority: spec.Priority, Calls: spec.Calls,
		EverySite: spec.EverySite, KeepsReplica: spec.KeepsReplica, Idle: spec.Idle, Deadline: spec.Deadline, Windows: record.Windows,
	}
	var canary *revision
	if second, split := record.Numbered(record.Canary.Revision); split {
		canary = l.newRevision(f, second)
		next.Canary, next.Percent = &canary.described, second.Percent
	}
	change := f.changeTo(record, main, canary)
	f.record, f.main, f.canary = record, main, canary
	f.rules.Deploy(l.now(), next, change)
	if change.Revised || change.Adjusted || len(record.Outgoing) > 0 {
		f.front.SetSpec(spec)
	}
}

func (f *function) changeTo(next catalog.Function, main, canary *revision) rules.Change {
	old := f.record
	if f.main == nil {
		return rules.Change{Revised: true}
	}
	published := !next.Published.Equal(old.Published)
	canaryRenewed := f.canary != nil && (canary == nil || !canary.Published.Equal(f.canary.Published))
	return rules.Change{
		Revised:    next.Generation != old.Generation || next.Main != old.Main || next.Canary != old.Canary || published || canaryRenewed,
		Replaced:   published && main.id != f.main.id,
		Redirected: next.Redirections != old.Redirections || next.Canary != old.Canary || next.Generation < old.Generation,
		Adjusted:   next.Spec.Quota != old.Spec.Quota || next.Spec.Min != old.Spec.Min || next.Spec.Priority != old.Spec.Priority,
	}
}

// readiness is as old as the loop's last look at the function.
func (f *function) readiness() readiness.Node {
	if r := f.published.Load(); r != nil {
		return *r
	}
	return readiness.Node{}
}

// mayServe lists the snapshots that may yet be given a request here. It is safe outside the loop.
func (f *function) mayServe() []snapshot.ID {
	mayStart := f.mayStart.Load() // first, so that the pool is no older
	ids := parseIDs(f.pool.Serves())
	if mayStart == nil {
		return ids
	}
	for _, id := range *mayStart {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
