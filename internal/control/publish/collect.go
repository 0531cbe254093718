package publish

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// collect removes the copies that failed deploys left, and old ones.
//
// A copy that nothing refers to may belong to a deploy that is frozen just
// before its transaction, for any length of time. So the node first raises a
// fence in the catalog, which fails every deploy that was promised one of its
// copies before; and it removes only what was still unpublished at the fence.
func (p *Publisher) collect(ctx context.Context) error {
	unwanted := p.shelf.unwanted(referred(maps.Values(p.config.Catalog.View().Functions)), p.timing.grace)
	return p.removeFenced(ctx, unwanted, func(inUse map[snapshot.ID]bool) []snapshot.ID {
		still := p.shelf.unwanted(inUse, p.timing.grace)
		doomed := slices.DeleteFunc(still, func(id snapshot.ID) bool { return !slices.Contains(unwanted, id) })
		for _, id := range doomed {
			p.config.Log.Info("removing an unused stored copy", "snapshot", id.Short())
		}
		return doomed
	})
}

// removeFenced raises the fence, and removes the candidates that pick chooses once
// it knows which snapshots were in use there.
func (p *Publisher) removeFenced(ctx context.Context, candidates []snapshot.ID, pick func(inUse map[snapshot.ID]bool) []snapshot.ID) error {
	if len(candidates) == 0 || p.keptForBackup(candidates) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, p.timing.catalog)
	defer cancel()
	return p.shelf.remove(ctx, candidates, func() ([]snapshot.ID, error) {
		functions, err := p.config.Catalog.FenceCopies(ctx)
		if err != nil || p.keptForBackup(candidates) { // one that begins later saves a catalog from after the fence
			return nil, err
		}
		return pick(referred(slices.Values(functions))), nil
	})
}

func referred(functions iter.Seq[catalog.Function]) map[snapshot.ID]bool {
	ids := map[snapshot.ID]bool{}
	for fn := range functions {
		for _, revision := range fn.Revisions() {
			ids[revision.Snapshot.ID()] = true
			for _, patch := range fn.PatchesOf(revision) {
				ids[patch.ID()] = true
			}
		}
	}
	return ids
}
