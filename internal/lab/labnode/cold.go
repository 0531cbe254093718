package labnode

import (
	"context"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// coldRuntime makes a new instance take as long as a cold start, at no other
// cost: the process is cloned at once, so that it counts as an instance, and
// handed over when the time is up.
type coldRuntime struct {
	runtime.Runtime
	coldStart map[string]time.Duration // by function
	switches  *Switches
}

func (r coldRuntime) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	if r.switches.Running.Load() == 0 {
		return r.Runtime.Clone(ctx, spec) // the scenario's starting instances are warm
	}
	appears := time.After(r.coldStart[spec.Function.Name])
	instance, err := r.Runtime.Clone(ctx, spec)
	if err != nil {
		return nil, err
	}
	select {
	case <-appears:
		return instance, nil
	case <-instance.Gone():
		return nil, runtime.ErrNotStarted
	case <-ctx.Done():
		instance.Kill()
		<-instance.Gone()
		return nil, ctx.Err()
	}
}

// Fit says that forks are cheap, since a cold start is modelled as a wait and nothing else.
func (r coldRuntime) Fit(m snapshot.Manifest) <-chan runtime.Fit {
	answer := make(chan runtime.Fit, 1)
	go func() {
		fit := <-r.Runtime.Fit(m)
		fit.CostlyForks = false
		answer <- fit
	}()
	return answer
}
