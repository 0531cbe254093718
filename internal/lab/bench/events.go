package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// tardy is how late an event may be before the report remarks on it.
const tardy = 50 * time.Millisecond

// fireEvents starts each event on time. Whatever takes longer than a signal
// goes on in a task of its own.
func (r *run) fireEvents(ctx context.Context) {
	for i, e := range r.Scenario.Events {
		if !r.until(ctx, e.At) {
			return
		}
		if e.Do.IsFault() {
			r.strike(ctx, e, r.Scenario.EventRand(i))
			continue
		}
		r.logEvent(e, e.Function, nil, "")
		if e.Do.IsTrouble() {
			r.office.Trouble(e)
		} else if e.Do == scenario.Scale {
			r.awaited(func() { r.scale(ctx, e) })
		} else {
			r.beginPublish(i, e)
			r.awaited(func() { r.publish(ctx, i, e) })
		}
	}
}

func (r *run) logEvent(e scenario.Event, target string, hit []string, note string) {
	at := r.now()
	if at-e.At > tardy {
		r.note("%s of %s was due at %v, and came %v late", e.Do, target, e.At, (at - e.At).Round(time.Millisecond))
	}
	if note != "" {
		r.note("%s of %s at %v: %s", e.Do, target, e.At, note)
	}
	const shown = 6
	names := strings.Join(hit[:min(shown, len(hit))], " ")
	if len(hit) > shown {
		names += fmt.Sprintf(" and %d more", len(hit)-shown)
	}
	r.console.say("  %5.1f s  >> %s %s %s", at.Seconds(), e.Do, target, names)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen.Events = append(r.seen.Events, report.Event{AtS: report.Seconds(at), ForS: e.For.Seconds(), Do: string(e.Do), Target: target, Hit: hit, Note: note})
}

// scale asks as `forktree scale` does, knowing nothing of which nodes are well.
func (r *run) scale(ctx context.Context, e scenario.Event) {
	began := time.Now()
	result, err := r.cluster.Client().Scale(ctx, &apiv1.ScaleRequest{Function: e.Function, Instances: int32(e.Instances), Hold: durationpb.New(scenario.ScaleHold)})
	outcome := report.ScaleOut{
		Function: e.Function, Wanted: e.Instances, TookS: report.Seconds(time.Since(began)),
		Ready: int(result.GetReady()), Outcome: result.GetOutcome(), Reason: result.GetReason(),
	}
	if err != nil {
		outcome.Outcome, outcome.Reason = apiv1.OutcomeFailed, err.Error()
	}
	if ctx.Err() != nil {
		outcome.Outcome = "" // the run ended, at least 30 s later, with no result
	}
	r.judge.ScaleOut(check.ScaleOut{
		Function: e.Function, Wanted: e.Instances, Ready: outcome.Ready,
		Outcome: outcome.Outcome, Reason: outcome.Reason, Began: began, Ended: time.Now(),
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen.ScaleOuts = append(r.seen.ScaleOuts, outcome)
}

// beginPublish notes what each node holds, and lets a warmed deploy go on.
func (r *run) beginPublish(index int, e scenario.Event) {
	statuses := r.watcher.alive()
	for node, switches := range r.switches {
		if r.intakes[node] == nil {
			r.intakes[node] = new(Intake)
		}
		r.intakes[node].Mark(index, statuses[node])
		if e.Warmed {
			switches.Turn.Add(1)
		}
	}
}

// publish may rightly fail while nodes do, so a failure is only remarked on.
func (r *run) publish(ctx context.Context, index int, e scenario.Event) {
	published, err := r.deployer.Publish(ctx, index)
	if err != nil {
		r.note("the publish of %s at %v failed: %v", e.Function, e.At, err)
		return
	}
	r.note("the publish of %s at %v ended at %.1f s, as snapshot %.12s on %s",
		e.Function, e.At, r.now().Seconds(), published.Snapshot, strings.Join(published.StoredOn, " and "))
}

// handOver gives the function's starting instances up to the policy.
func (r *run) handOver(ctx context.Context, f scenario.Function) {
	switch {
	case r.Policy.Knative:
		if err := r.followKnative(ctx, f); err != nil {
			r.invalidate("%v", err)
		}
	case r.Policy.Prestarted || r.Scenario.ScaledAtStart(f.Name):
	case r.until(ctx, scenario.ReleaseAt):
		_, err := r.cluster.Client().Scale(ctx, &apiv1.ScaleRequest{Function: f.Name, Hold: durationpb.New(scenario.ScaleHold)})
		if err != nil && ctx.Err() == nil {
			r.note("the starting instances of %s stayed pinned: %v", f.Name, err)
		}
	}
}
