package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/sys/poll"
)

// Stop implements api.Backend.
func (n *node) Stop(ctx context.Context, force bool) error {
	n.stops.Lock()
	defer n.stops.Unlock()
	if n.drainer.stopping.Load() {
		n.keepsQuorum.Store(n.keepsQuorum.Load() && !force)
		return nil
	}
	n.catalog.SetLeaving(true)
	if err := n.checkSpare(ctx); err != nil && !force {
		n.catalog.SetLeaving(n.drainer.stopping.Load())
		return fmt.Errorf("etcd cannot spare it (%w); add --force to stop it all the same", err)
	}
	n.drainer.stopping.Store(true)
	n.keepsQuorum.Store(!force)
	context.AfterFunc(ctx, n.stop) // once the caller has its answer
	return nil
}

func (n *node) checkSpare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return n.catalog.CanSpare(ctx, n.Name)
}

// keepQuorum holds up a stop that was not forced, if another voter has failed during the drain.
// It ends with ctx, or once etcd has no quorum even with this voter.
func (n *node) keepQuorum(ctx context.Context) {
	var warning sync.Once
	for heard := time.Now(); n.keepsQuorum.Load() && time.Since(heard) < 3*copiesPatience; {
		err := n.checkSpare(ctx)
		if err == nil || !poll.Sleep(ctx, rules.PlanningRound) {
			return
		}
		warning.Do(func() {
			n.Log.Warn("staying as a voter until etcd can spare it; a signal or `forktree node stop --force` ends it now", "why", err)
		})
		if catalogAnswers(ctx, n.catalog) {
			heard = time.Now()
		}
	}
}
