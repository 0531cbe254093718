package publish

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/snapshot"
)

// quotaPatience is the wait for nodes to give up rights above a lowered quota.
const quotaPatience = 30 * time.Second

// checkQuota refuses a lower quota that nodes which do not answer would fill by
// themselves. Their rights cannot be taken, so none would be left to serve with.
func (p *Publisher) checkQuota(ctx context.Context, fn manifest.Function, progress Progress) error {
	current, deployed := p.config.Catalog.View().Functions[fn.Name]
	if !deployed || fn.Quota >= current.Spec.Quota {
		return nil
	}
	progress("asking the nodes that hold rights", 0, 0)
	stranded, err := p.strandedRights(ctx, fn.Name)
	if err != nil {
		return fmt.Errorf("nothing was published, because the ledger of rights could not be read: %w", err)
	}
	total := 0
	for _, count := range stranded {
		total += count
	}
	if total < fn.Quota {
		return nil
	}
	nodes := slices.Sorted(maps.Keys(stranded))
	return fmt.Errorf("nothing was published, because nodes that do not answer (%s) hold %d rights, and a quota of %d would leave none to serve with; "+
		"keep the quota above %d, bring them back, or `forktree node remove` those that have stopped for good",
		strings.Join(nodes[:min(len(nodes), 8)], ", "), total, fn.Quota, total)
}

// strandedRights returns the function's rights on each node that does not answer.
func (p *Publisher) strandedRights(ctx context.Context, function string) (map[string]int, error) {
	reading, cancel := context.WithTimeout(ctx, p.timing.catalog)
	defer cancel()
	parcels, err := p.config.Catalog.Ledger(reading)
	if err != nil {
		return nil, err
	}
	held := map[string]int{}
	for _, parcel := range parcels {
		if parcel.Function == function && parcel.Node != p.config.Name {
			held[parcel.Node] += parcel.Count
		}
	}
	stranded := map[string]int{}
	var mu sync.Mutex
	var probes sync.WaitGroup
	for node, count := range held {
		probes.Go(func() {
			if _, err := p.probe(ctx, node, snapshot.ID{}); err != nil {
				mu.Lock()
				defer mu.Unlock()
				stranded[node] = count
			}
		})
	}
	probes.Wait()
	return stranded, ctx.Err()
}

// awaitQuota returns once no more rights exist than the function's quota, so
// that a lowered quota holds from the moment the deploy returns.
func (p *Publisher) awaitQuota(ctx context.Context, published catalog.Function, progress Progress) (catalog.Function, error) {
	ctx, cancel := context.WithTimeout(ctx, quotaPatience)
	defer cancel()
	name, quota := published.Spec.Name, published.Spec.Quota
	for excess := int64(published.Minted - quota); published.Minted > quota; {
		progress(fmt.Sprintf("lowering the quota to %d", quota), excess-int64(published.Minted-quota), excess)
		view := p.config.Catalog.View()
		switch now := view.Functions[name]; {
		case now.Generation > published.Generation:
			return published, nil // a later deploy has set its own quota
		case now.Generation == published.Generation && now.Minted < published.Minted:
			published = now
			continue
		}
		select {
		case <-view.Stale():
		case <-ctx.Done():
			return published, fmt.Errorf("snapshot %s is published, but nodes still hold %d rights against the new quota of %d; "+
				"the old quota is the bound until they give them up, and `forktree status` shows any that a dead node strands", published.Snapshot.ID().Short(), published.Minted, quota)
		}
	}
	return published, nil
}
