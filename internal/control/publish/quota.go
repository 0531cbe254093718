package publish

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// quotaPatience is the wait for nodes to give up rights above a lowered quota.
const quotaPatience = 30 * time.Second

// StopPatience is how much longer a command waits for sound nodes, whose instances may be giving their streams and their work time.
func StopPatience(fn catalog.Function) (longest time.Duration) {
	for _, r := range fn.Revisions() {
		longest = max(longest, r.Spec.StreamGrace+r.Spec.Grace)
	}
	return longest
}

// checkQuota refuses a lower quota that nodes which do not answer would fill by
// themselves. Their rights cannot be taken, so none would be left to serve with.
func (p *Publisher) checkQuota(ctx context.Context, fn manifest.Function, progress runtime.Progress) error {
	current, deployed := p.config.Catalog.View().Functions[fn.Name]
	if !deployed || fn.Quota >= current.Spec.Quota {
		return nil
	}
	progress.Step("asking the nodes that hold rights")
	stranded, err := p.strandedRights(ctx, fn.Name)
	if err != nil {
		return fmt.Errorf("the ledger of rights could not be read: %w", err)
	}
	total := 0
	for _, count := range stranded {
		total += count
	}
	if total < fn.Quota {
		return nil
	}
	nodes := slices.Sorted(maps.Keys(stranded))
	return fmt.Errorf("nodes that do not answer (%s) hold %d rights, and a quota of %d would leave none to serve with; "+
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

// AwaitQuota returns a function's record once it has no more rights than its quota,
// which a later command may change meanwhile. Every command that changes revisions, settings or
// traffic ends with it, so that none reports success while a lowered quota is exceeded.
// known is the record as the command left it, which the view may not show yet.
func (p *Publisher) AwaitQuota(ctx context.Context, known catalog.Function, progress runtime.Progress) (catalog.Function, error) {
	patience, prolonged := time.NewTimer(quotaPatience), false
	defer patience.Stop()
	name, before := known.Spec.Name, known.Minted
	for known.Minted > known.Spec.Quota {
		progress.Count(fmt.Sprintf("lowering the quota to %d", known.Spec.Quota), int64(max(before-known.Minted, 0)), int64(max(before, known.Minted)-known.Spec.Quota))
		view := p.config.Catalog.View()
		if _, deleted := view.Deleted[name]; deleted {
			return known, fmt.Errorf("the function was deleted before its quota had come down to %d", known.Spec.Quota)
		}
		// Between publishes and adjustments the quota is fixed, and rights only fall.
		now := view.Functions[name]
		if cmp.Or(cmp.Compare(now.Generation, known.Generation), now.Adjustments-known.Adjustments, known.Minted-now.Minted) > 0 {
			known = now
			continue
		}
		select {
		case <-view.Stale():
			continue
		case <-ctx.Done():
		case <-patience.C:
			if stranded, err := p.strandedRights(ctx, name); !prolonged && err == nil && len(stranded) == 0 {
				prolonged = true
				patience.Reset(StopPatience(known))
				continue
			}
		}
		return known, fmt.Errorf("nodes still hold %d rights against the new quota of %d; the old quota is the bound until they give them up, "+
			"which open streams put off for their stream_grace, and `forktree status` shows any that a dead node strands", known.Minted, known.Spec.Quota)
	}
	return known, nil
}

// AwaitQuotaOf is AwaitQuota, but succeeds only if the quota that a command asked for holds.
func (p *Publisher) AwaitQuotaOf(ctx context.Context, known catalog.Function, quota int, progress runtime.Progress) (
	catalog.Function, error) {
	now, err := p.AwaitQuota(ctx, known, progress)
	if err == nil && now.Minted > quota {
		err = fmt.Errorf("a later command raised the quota to %d before that of %d was seen to hold", now.Spec.Quota, quota)
	}
	return now, err
}

// awaitOwnQuota succeeds only if the quota that a revision was published with holds.
func (p *Publisher) awaitOwnQuota(ctx context.Context, published catalog.Function, id snapshot.ID, progress runtime.Progress) (catalog.Function, error) {
	now, err := p.AwaitQuotaOf(ctx, published, published.Spec.Quota, progress)
	if err != nil {
		return published, fmt.Errorf("snapshot %s (revision %d) is published, but %w", id.Short(), published.Generation, err)
	}
	published.Minted = now.Minted
	return published, nil
}
