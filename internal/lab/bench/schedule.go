package bench

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/sys/poll"
)

// schedule announces each function's on-sale as `forktree schedule add` does,
// and waits until the window has opened.
func (r *run) schedule(ctx context.Context) error {
	for i, f := range r.Scenario.Functions {
		total := r.Policy.Announced(r.Scenario, i)
		if total == 0 {
			continue
		}
		r.console.step("scheduling %d instances of %s", total, f.Name)
		began := time.Now()
		_, err := r.cluster.Client().AddWindow(ctx, &apiv1.Window{
			Id: "on-sale", Function: f.Name, Instances: int32(total),
			Start: timestamppb.New(began), End: timestamppb.New(began.Add(24 * time.Hour)),
		})
		if err != nil {
			return fmt.Errorf("schedule %s: %w", f.Name, err)
		}
		for r.watcher.ready(f.Name) < total && poll.Sleep(ctx, watchPeriod) {
			if time.Since(began) > rightsPatience {
				r.note("only %d of the %d scheduled instances of %s were ready after %v", r.watcher.ready(f.Name), total, f.Name, rightsPatience)
				break
			}
		}
	}
	return ctx.Err()
}
