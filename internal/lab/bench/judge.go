package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// A judge tells the promise checker what the harness does and hears.
type judge struct {
	*check.Checker
	functions []scenario.Function
	finish    func() check.History // may be called again
}

func startJudge(s *scenario.Scenario, nodes []*local.Node) *judge {
	config := check.Config{LinkSlots: s.Fleet.LinkSlots}
	for _, n := range nodes {
		config.Nodes = append(config.Nodes, check.Node{Name: n.Name, Site: n.Site, Dir: n.Dir(), Key: n.StorageKey(), PID: n.PID})
	}
	for _, f := range s.Functions {
		config.Functions = append(config.Functions, check.Function{Name: f.Name, Quota: f.Quota})
	}
	checker := check.Start(config)
	return &judge{Checker: checker, functions: s.Functions, finish: sync.OnceValue(checker.Finish)}
}

// struck is called just before a fault hits, and over when it has ended.
func (j *judge) struck(e scenario.Event, nodes ...string) (over func()) {
	return j.Struck(check.Fault{Kind: check.FaultKind(e.Do), Nodes: nodes, Began: time.Now(), DiskDamaged: e.DamagesDisk()})
}

// read asks a node what is published, and returns nil if it does not say.
func (j *judge) read(ctx context.Context, n *local.Node, mayBeOld bool) map[string]*apiv1.Function {
	ctx, cancel := context.WithTimeout(ctx, watchPatience)
	defer cancel()
	began := time.Now()
	response, err := n.Client().Functions(ctx, &apiv1.FunctionsRequest{})
	if err != nil {
		return nil
	}
	published := map[string]*apiv1.Function{}
	for _, f := range response.Functions {
		published[f.Name] = f
	}
	for _, f := range j.functions {
		j.Read(check.Read{Node: n.Name, Function: f.Name, Snapshot: published[f.Name].GetSnapshot(), Began: began, Ended: time.Now(), Cached: mayBeOld})
	}
	return published
}

// verdict gives the checker the rest of the record, and has it judged.
func (r *run) verdict(ctx context.Context) (check.Verdict, error) {
	// With a fault still in force, a node may have had no way to catch up.
	mayBeOld := slices.ContainsFunc(r.Scenario.Events, func(e scenario.Event) bool {
		return e.Do.IsFault() && e.Target != scenario.AnyInstance && (e.For == 0 || e.At+e.For > r.now())
	})
	up := r.upNodes()
	r.watcher.refresh(ctx, up, watchPatience, false)
	for _, n := range up {
		r.watcher.askEvents(ctx, n)
		r.judge.read(ctx, n, mayBeOld)
	}
	for node, events := range r.watcher.eventsByNode() {
		r.judge.Events(node, events)
	}
	for _, status := range r.watcher.everyLife() {
		r.judge.PeakLinks(status.Name, int(status.GetDepot().GetPeakSlots()), "the node")
	}
	for node, links := range r.links.Counters().PeakLazyLinks {
		r.judge.PeakLinks(node, links, "the link model")
	}
	for _, f := range r.Scenario.Functions {
		r.judge.Executions(f.Name, int64(r.totals(f.Name).executed))
	}
	for _, g := range r.generators {
		for record, err := range load.Records(g.job.RecordPath) {
			if err != nil {
				return check.Verdict{}, fmt.Errorf("read the load generator's record: %w", err)
			}
			r.judge.Record(r.zero, record)
			record.Buyer += g.job.FirstBuyer
			r.office.Attempt(record)
		}
	}
	return check.Judge(r.judge.finish()), ctx.Err()
}
