package dispatch

import (
	"cmp"
	"context"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
)

// lowestLimit is that of the function's connection_limits, or 0.
func lowestLimit(fn manifest.Function) (lowest int) {
	for _, limit := range fn.ConnectionLimits {
		lowest = min(cmp.Or(lowest, limit), limit)
	}
	return lowest
}

// awaitTurn keeps a request that has a lane from its instance for as long as the rules say, but not past startBy.
// It is called with mu held, and lets go of that while it waits.
func (p *Pool) awaitTurn(ctx context.Context, in *instance, startBy time.Time) error {
	for waited := time.Duration(0); p.rules.Spaces(&in.Instance); {
		wait := min(p.rules.Turn(&in.Instance, waited, in.awaitsPermit()), time.Until(startBy))
		if wait <= 0 {
			break
		}
		p.mu.Unlock()
		stayed := poll.Sleep(ctx, wait)
		p.mu.Lock()
		if waited += wait; !stayed {
			return ErrHungUp
		}
	}
	return nil
}

func (in *instance) awaitsPermit() time.Duration {
	if patient, ok := in.process.(runtime.Patient); ok {
		return patient.AwaitsPermit()
	}
	return 0
}
