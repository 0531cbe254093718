package node

import (
	"weak"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/instances"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// A poolPort implements rules.Pool with a function's pool and its place at the gateway.
type poolPort struct {
	loop *loop
	*function
}

func (p poolPort) Status() rules.PoolStatus {
	s := p.pool.Status()
	status := rules.PoolStatus{Local: s.Local, Spares: s.Spares, PrivateBytes: s.PrivateMemoryCeiling, Failure: s.Failure}
	if p.front != nil {
		counters := p.front.Counters()
		status.Entered, status.FromOtherSites, status.Lost = counters.Entered, counters.FromOtherSites, p.front.Lost()
		status.CallCounts.Answered, status.CallCounts.Made = s.Executed, p.front.CallsMade()
	}
	return status
}

func (p poolPort) SetSources(sources rules.Sources) {
	p.makeReady()
	p.pool.SetCanary(p.source(sources.Canary), sources.Percent)
	p.pool.SetSource(p.main.id, p.source(sources.Main))
	p.mayStart.Store(new(parseIDs(sources.Coming))) // last, so that mayServe never misses a revision on its way into the pool
}

// makeReady tells the runtime once of each image that this node could fork from.
func (p poolPort) makeReady() {
	readier, able := p.loop.runtime.(runtime.Readier)
	if fit := p.main.fitness; !able || p.loop.Room == 0 || !fit.known || fit.Err != nil {
		return
	}
	img := p.loop.depot.Peek(p.main.id)
	if img != nil && img != p.readied.Value() {
		readier.Ready(img)
	}
	p.readied = weak.Make(img)
}

func (p poolPort) source(from *rules.Source) *dispatch.Source {
	if from == nil {
		return nil
	}
	r, copies := revisionOf(from.Revision), &from.Copies
	s := &dispatch.Source{
		Function: r.Spec, Snapshot: r.id, Revision: r.Number, Stall: from.Stall, Mode: from.Mode, Parent: from.Parent,
		Whole: copies.Whole, Stored: copies.Stored, Feeding: copies.Feeding, Measured: copies.Measured,
		CopyBytes: r.fitness.CopyBytes, Concurrency: r.fitness.Concurrency, CostlyForks: r.fitness.CostlyForks,
	}
	if from.OnDisk {
		s.Load = func() error { return p.loop.depot.Fetch(r.Snapshot, source.Feed{Lazy: []string{p.loop.Name}}) }
	}
	if from.Fit.Cold {
		*s = s.AsCold()
	}
	return s
}

func (p poolPort) Advise(order *plan.Order) {
	p.pool.SetFleet(order.Outlook)
	p.pool.SetStay(order.Stay)
	p.pool.SetAllowance(order.Allowance)
	p.pool.SetAllotment(order.Allotment)
}

func (p poolPort) SetKeep(instances int)     { p.pool.SetKeep(instances) }
func (p poolPort) SetTarget(instances int)   { p.pool.SetTarget(instances) }
func (p poolPort) SetCeiling(instances *int) { p.pool.SetCeiling(instances) }

func (p poolPort) SetRoutes(table *route.Table) (newlyLost bool) {
	wasLost := p.front.Lost()
	p.front.SetRoutes(table)
	return !wasLost && p.front.Lost()
}

func (p poolPort) Give(to map[string]int, recall bool) { p.loop.startGift(p.function, to, recall) }

func (p poolPort) Serves() []string                   { return p.pool.Serves() }
func (p poolPort) Uses(snapshot string) instances.Use { return p.pool.Uses(snapshot) }

func (p poolPort) Withdraw(name, why string) {
	p.pool.Withdraw(name, why)
	p.pool.Recheck()
	p.loop.Log.Warn("a revision stops before its successor runs here", "function", p.name, "snapshot", parseID(name).Short(), "why", why)
}

func (p poolPort) Dismiss(why string) {
	p.pool.Dismiss(why)
	p.pool.Recheck()
}

// parseID takes back an id that the rules were given, so it cannot fail.
func parseID(name string) snapshot.ID {
	id, _ := snapshot.ParseID(name)
	return id
}

func parseIDs(names []string) (ids []snapshot.ID) {
	for _, name := range names {
		ids = append(ids, parseID(name))
	}
	return ids
}
