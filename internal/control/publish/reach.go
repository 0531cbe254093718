package publish

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// askedAtOnce bounds the nodes that are asked at a time whether they can run a snapshot.
const askedAtOnce = 32

// checkReach fails if over a quarter fewer nodes could run a fresh snapshot than the one that it is to replace,
// as when this node alone has had its packages upgraded. Nodes that do not answer count for neither.
func (p *Publisher) checkReach(ctx context.Context, old, fresh snapshot.Manifest) error {
	var before, after atomic.Int64
	var reason atomic.Value
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for _, member := range p.config.Catalog.View().Members {
		if !inService(member) {
			continue
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, p.timing.probe)
			defer cancel()
			wasUnfit, oldErr := p.unfit(ctx, member.Name, old)
			unfit, err := p.unfit(ctx, member.Name, fresh)
			if oldErr != nil || err != nil {
				return nil
			}
			if wasUnfit == "" {
				before.Add(1)
			}
			if unfit == "" {
				after.Add(1)
			} else {
				reason.Store(member.Name + ": " + unfit)
			}
			return nil
		})
	}
	if _ = asking.Wait(); 4*after.Load() < 3*before.Load() {
		return fmt.Errorf("nothing was published, because only %d nodes could run the new snapshot, and %d the old; on %s",
			after.Load(), before.Load(), reason.Load())
	}
	return nil
}

// othersInService lists the other nodes that are, by name.
func (p *Publisher) othersInService() (nodes []string) {
	for _, member := range p.config.Catalog.View().Members {
		if member.Name != p.config.Name && inService(member) {
			nodes = append(nodes, member.Name)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// ableToRun returns some of the nodes that say that they can run a snapshot, unless none does.
func (p *Publisher) ableToRun(ctx context.Context, m snapshot.Manifest, nodes []string) (able []string) {
	for batch := range slices.Chunk(nodes, askedAtOnce) {
		if able, _ = p.askFit(ctx, m, batch); len(able) > 0 {
			break
		}
	}
	return able
}

// askFit asks the nodes at once. A silent one is in neither list.
func (p *Publisher) askFit(ctx context.Context, m snapshot.Manifest, nodes []string) (able, unable []string) {
	ctx, cancel := context.WithTimeout(ctx, p.timing.probe)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			why, err := p.unfit(ctx, node, m)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && why == "" {
				able = append(able, node)
			} else if err == nil {
				unable = append(unable, node)
			}
		})
	}
	asking.Wait()
	return able, unable
}

// unfit is Peers.Unfit, also for this node.
func (p *Publisher) unfit(ctx context.Context, node string, m snapshot.Manifest) (why string, err error) {
	if node != p.config.Name {
		return p.config.Peers.Unfit(ctx, node, m)
	}
	select {
	case fit := <-p.Fit(m):
		if fit.Err != nil {
			why = fit.Err.Error()
		}
		return why, nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
