package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// settle gives the fleet up to scenario.Settle to finish what it has begun.
func (r *run) settle(ctx context.Context) {
	limited, cancel := context.WithDeadline(ctx, r.zero.Add(r.Scenario.Duration()+scenario.Settle))
	defer cancel()
	r.console.step("letting the fleet settle")
	for {
		// Not under the deadline, which would make every node seem silent.
		unsettled := r.unsettled(ctx)
		if unsettled == "" {
			break
		}
		if !poll.Sleep(limited, watchPeriod) {
			r.note("%s after %v: %s", report.NotSettled, scenario.Settle, unsettled)
			break
		}
	}
	for _, n := range r.cluster.Nodes {
		if !n.Running() && !r.isDown(n.Name) {
			r.note("%s %s; its log ends: %s", n.Name, report.ExitedByItself, n.LogTail(2))
		}
	}
}

// unsettled names one thing that is still going on, if any is.
func (r *run) unsettled(ctx context.Context) string {
	if r.unfinished.Load() > 0 {
		return "an event had not ended"
	}
	alive := r.watcher.alive()
	for _, n := range r.cluster.Nodes {
		if alive[n.Name] == nil && n.Running() && !r.isDown(n.Name) {
			return n.Name + " had not come back"
		}
	}
	if node := r.scalingOut(alive); node != "" {
		return "a scale-out of " + node + " had not ended"
	}
	newest := map[string]*apiv1.Function{}
	for _, n := range r.upNodes() {
		if r.isCutOff(n.Name) {
			continue
		}
		for name, f := range r.judge.read(ctx, n, true) {
			if newest[name] == nil {
				newest[name] = f
			} else if newest[name].Snapshot != f.Snapshot {
				return "nodes disagreed on the snapshot of " + name
			}
		}
	}
	for name, f := range newest {
		if slices.ContainsFunc(r.Scenario.Events, scenario.Event.DamagesDisk) && !r.judge.StoredTwice(f.Snapshot) {
			return fmt.Sprintf("the snapshot of %s was not stored twice again", name)
		}
	}
	return ""
}

// scalingOut names a running node with an automatic scale-out under way.
func (r *run) scalingOut(alive map[string]*apiv1.NodeStatusResponse) string {
	for node, events := range r.watcher.eventsByNode() {
		if alive[node] == nil || r.isDown(node) {
			continue
		}
		open := map[string]bool{}
		for _, e := range events {
			switch {
			case e.Time.Before(alive[node].Started.AsTime()):
			case e.Kind == event.ScaleOutBegan:
				open[e.ScaleOut] = true
			case e.Kind == event.ScaleOutReady || e.Kind == event.ScaleOutFailed:
				delete(open, e.ScaleOut)
			}
		}
		if len(open) > 0 {
			return node
		}
	}
	return ""
}

func (r *run) isDown(node string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.faults.down, node)
}

func (r *run) isCutOff(node string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.faults.cutOff, node)
}
