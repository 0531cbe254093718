package node

import (
	"context"
	"fmt"
)

// Stop implements api.Backend.
func (n *node) Stop(ctx context.Context, force bool) error {
	n.stops.Lock()
	defer n.stops.Unlock()
	if n.drainer.stopping.Load() {
		return nil
	}
	n.catalog.SetLeaving(true)
	if err := n.checkSpare(ctx); err != nil && !force {
		n.catalog.SetLeaving(n.drainer.stopping.Load())
		return fmt.Errorf("etcd cannot spare it (%w); add --force to stop it all the same", err)
	}
	n.drainer.stopping.Store(true)
	context.AfterFunc(ctx, n.stop) // once the caller has its answer
	return nil
}

func (n *node) checkSpare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return n.catalog.CanSpare(ctx, n.Name)
}
