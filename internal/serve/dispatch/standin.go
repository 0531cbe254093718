package dispatch

import (
	"context"
	"errors"
	"fmt"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func wantsStandIn(err error) bool {
	return errors.Is(err, runtime.ErrUndeclaredCall) || errors.Is(err, runtime.ErrReloadFailed)
}

// standIn starts a replica with the right and the room of a clone that has ended for such a cause.
func (p *Pool) standIn(ctx context.Context, in *instance, spec runtime.CloneSpec, cause error) (runtime.Instance, error) {
	spec.Hold, spec.Trace = nil, false
	p.mu.Lock()
	mode, parent := in.Mode, in.Parent
	in.Mode, in.Parent, in.traced = event.ModeCold, "", false
	lacking := Source{Function: spec.Function}.AsCold().privateBytes() - in.PrivateBytes
	p.mu.Unlock()
	if lacking > 0 && !p.grow(in, lacking) {
		return nil, fmt.Errorf("%w, and the node has no memory for a replica in its place", cause)
	}
	replica, err := p.startReplica(ctx, spec)
	if errors.Is(err, runtime.ErrLacksData) && errors.Is(cause, runtime.ErrReloadFailed) {
		// The program does without that host, and a clone has more of its data than a replica.
		p.mu.Lock()
		in.Mode, in.Parent = mode, parent
		p.mu.Unlock()
		spec.MustReload = false
		return p.node.Runtime.Clone(ctx, spec)
	} else if err != nil {
		return nil, fmt.Errorf("%w, and a replica in its place failed too: %w", cause, err)
	}
	return replica, nil
}
