package publish

import (
	"context"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/snapshot"
)

// purge removes the stored copies of deleted functions, without the grace that
// collect gives to a deploy under way. It is as safe, since it raises the same fence.
func (p *Publisher) purge(ctx context.Context) error {
	view := p.config.Catalog.View()
	if len(view.Deleted) == 0 {
		return nil
	}
	files, err := p.config.Depot.Files()
	if err != nil {
		return err
	}
	inUse := referred(maps.Values(view.Functions))
	files = slices.DeleteFunc(files, func(id snapshot.ID) bool { return inUse[id] || !wasDeleted(view, id) })
	return p.removeFenced(ctx, files, func(inUse map[snapshot.ID]bool) []snapshot.ID {
		return slices.DeleteFunc(slices.Clone(files), func(id snapshot.ID) bool { return inUse[id] })
	})
}

func wasDeleted(view *catalog.View, id snapshot.ID) bool {
	for _, tombstone := range view.Deleted {
		if slices.Contains(tombstone.Snapshots, id) {
			return true
		}
	}
	return false
}
