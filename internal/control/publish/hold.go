package publish

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/control/catalog"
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
	since := time.Since(fn.Published).Abs() // its publisher's clock may be ahead
	return len(fn.Outgoing) > 0 && since < takeover.Limit && takeover.HoldsNextRelease(since, p.askProgress(ctx, view.Members, fn))
}

// askProgress leaves zeros for the nodes that do not answer at once.
func (p *Publisher) askProgress(ctx context.Context, members []catalog.Member, fn catalog.Function) []takeover.Progress {
	ctx, cancel := context.WithTimeout(ctx, p.timing.tick)
	defer cancel()
	nodes, id := make([]takeover.Progress, len(members)), fn.Snapshot.ID()
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, member := range members {
		asking.Go(func() (err error) {
			nodes[i], err = p.config.Peers.Progress(ctx, member.Name, fn.Spec.Name, id)
			return err
		})
	}
	_ = asking.Wait()
	return nodes
}
