package dispatch

import (
	"context"
	"fmt"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// standIn starts a replica with the right and the room of a clone that has ended with runtime.ErrUndeclaredCall.
func (p *Pool) standIn(ctx context.Context, in *instance, spec runtime.CloneSpec, cause error) (runtime.Instance, error) {
	spec.Hold, spec.Trace = nil, false
	p.mu.Lock()
	in.Mode, in.Parent, in.traced = event.ModeCold, "", false
	lacking := Source{Function: spec.Function}.AsCold().privateBytes() - in.PrivateBytes
	p.mu.Unlock()
	if lacking > 0 && !p.grow(in, lacking) {
		return nil, fmt.Errorf("%w, and the node has no memory for a replica in its place", cause)
	}
	replica, err := p.startReplica(ctx, spec)
	if err != nil {
		return nil, fmt.Errorf("%w, and a replica in its place failed too: %w", cause, err)
	}
	return replica, nil
}
