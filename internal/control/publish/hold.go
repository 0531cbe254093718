package publish

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/takeover"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/sys/poll"
)

// awaitLastRelease holds a fleet to one revision until most of it has that, for takeover.Limit at most.
func (p *Publisher) awaitLastRelease(ctx context.Context, function string, progress runtime.Progress) {
	ctx, cancel := context.WithTimeout(ctx, takeover.Limit)
	defer cancel()
	if p.isStillCopied(ctx, function) {
		progress.Step("waiting for the nodes to copy the release before")
		for poll.Sleep(ctx, p.timing.tick/4) && p.isStillCopied(ctx, function) {
		}
	}
}

func (p *Publisher) isStillCopied(ctx context.Context, function string) bool {
	view := p.config.Catalog.View()
	fn := view.Functions[function]
	var nodes []string
	for _, member := range view.Members {
		nodes = append(nodes, member.Name)
	}
	since := time.Since(fn.Published).Abs() // its publisher's clock may be ahead
	return len(fn.Outgoing) > 0 && since < takeover.Limit && takeover.HoldsNextRelease(since, p.askProgress(ctx, p.timing.tick, nodes, fn.Spec.Name, fn.Snapshot.ID()))
}

// askProgress leaves zeros for the nodes that do not answer within the patience.
func (p *Publisher) askProgress(ctx context.Context, patience time.Duration, nodes []string, function string, id snapshot.ID) []takeover.Progress {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	all := make([]takeover.Progress, len(nodes))
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, node := range nodes {
		asking.Go(func() (err error) {
			all[i], err = p.config.Peers.Progress(ctx, node, function, id)
			return err
		})
	}
	_ = asking.Wait()
	return all
}
