package bench

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// followKnative shows Knative's decider every gateway's load once a second,
// with no sampling and no delay, and holds the function at the total it wants.
func (r *run) followKnative(ctx context.Context, f scenario.Function) error {
	decider, err := policy.StartDecider(r.decider)
	if err != nil {
		return err
	}
	defer decider.Close()

	before, held := r.totals(f.Name), -1
	for second := 1; time.Duration(second)*time.Second < r.Scenario.Duration(); second++ {
		if !r.until(ctx, time.Duration(second)*time.Second) {
			return nil
		}
		r.watcher.refresh(ctx, r.upNodes(), lookPatience, false)
		now := r.totals(f.Name)
		ready := r.watcher.ready(f.Name)
		concurrency := policy.Concurrency(now.requestSeconds-before.requestSeconds, now.refused-before.refused, r.Scenario.Deadline, time.Second)
		before = now
		wanted, decided, err := decider.Observe(policy.Sample{Second: second, Concurrency: concurrency, Ready: ready})
		if err != nil {
			return err
		}
		// The newest request replaces earlier holds, so the scenario's own goes in too.
		wanted = min(max(wanted, r.Scenario.HeldAt(f.Name, r.now())), f.Quota)
		if decided && wanted != held {
			held = wanted
			r.console.say("  %5.1f s  >> Knative wants %d of %s", r.now().Seconds(), wanted, f.Name)
			r.tasks.Go(func() {
				r.cluster.Client().Scale(ctx, &apiv1.ScaleRequest{Function: f.Name, Instances: int32(wanted), Hold: durationpb.New(24 * time.Hour)})
			})
		}
		if r.Scenario.HeldAt(f.Name, r.now()) > 0 {
			held = -1 // the scenario's request may have replaced ours, and will run out
		}
	}
	return nil
}
