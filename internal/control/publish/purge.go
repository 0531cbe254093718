package publish

import (
	"context"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/snapshot"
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
	files = slices.DeleteFunc(files, func(id snapshot.ID) bool { return inUse[id] || p.shelf.pinned(id) })
	p.noteOwners(files)
	files = slices.DeleteFunc(files, func(id snapshot.ID) bool { return !wasDeleted(view, id) && !wasDeleted(view, p.owners[id]) })
	return p.removeFenced(ctx, files, func(inUse map[snapshot.ID]bool) []snapshot.ID {
		return slices.DeleteFunc(slices.Clone(files), func(id snapshot.ID) bool { return inUse[id] || p.shelf.pinned(id) })
	})
}

// noteOwners reads which snapshot each file is or leads to, once. A tombstone cannot
// list the patches of revisions that were no longer kept.
func (p *Publisher) noteOwners(files []snapshot.ID) {
	owners := make(map[snapshot.ID]snapshot.ID, len(files))
	for _, id := range files {
		if owner, known := p.owners[id]; known {
			owners[id] = owner
		} else if m, err := p.config.Depot.StoredManifest(id); err == nil {
			owners[id] = id
			if _, next, isPatch := m.PatchEnds(); isPatch {
				owners[id] = next
			}
		}
	}
	p.owners = owners
}

func wasDeleted(view *catalog.View, id snapshot.ID) bool {
	for _, tombstone := range view.Deleted {
		if slices.Contains(tombstone.Snapshots, id) {
			return true
		}
	}
	return false
}
