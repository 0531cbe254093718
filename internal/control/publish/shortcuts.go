package publish

import (
	"cmp"
	"slices"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
)

// Shortcuts tells the named node how it may make a snapshot from others. For one that is not
// published yet it needs the patches that the node has been given to store.
//
// A deployer could time a copy to test guesses at the chunks that it may reuse. So those are
// all of its own function's, but of another function's only the layers of a container image that
// the snapshot has too, and never anything that a process has held or written.
func Shortcuts(view *catalog.View, node string, id snapshot.ID, unpublished []snapshot.Manifest) (s depot.Shortcuts) {
	for _, m := range unpublished {
		s.Patches = append(s.Patches, depot.Patch{Manifest: m})
	}
	for _, fn := range view.Owners(id) {
		if _, own := fn.RevisionOf(id); !own {
			continue
		}
		for _, r := range fn.Revisions() {
			s.Shares = append(s.Shares, depot.Share{ID: r.Snapshot.ID(), Chunks: snapshot.Range{End: r.Snapshot.Chunks()}})
			for _, m := range fn.PatchesOf(r) {
				if _, next, _ := m.PatchEnds(); next != id {
					continue
				}
				stored := r.Stored
				if r.Snapshot.ID() != id {
					stored = []string{r.Patch.Maker}
				}
				s.Patches = append(s.Patches, depot.Patch{Manifest: m, Stored: nearestFirst(view, node, stored)})
			}
		}
	}
	slices.SortFunc(s.Patches, func(a, b depot.Patch) int { return cmp.Compare(a.Manifest.WireBytes, b.Manifest.WireBytes) })
	if len(s.Patches) > 0 {
		s.Shares = append(s.Shares, foreignLayers(view, id, s.Patches)...)
	}
	return s
}

func foreignLayers(view *catalog.View, id snapshot.ID, patches []depot.Patch) (shares []depot.Share) {
	own := map[string]bool{}
	for _, fn := range view.Owners(id) {
		_, own[fn.Spec.Name] = fn.RevisionOf(id)
	}
	for name, fn := range view.Functions {
		if own[name] {
			continue
		}
		for _, r := range fn.Revisions() {
			for _, patch := range patches {
				for _, chunks := range r.Snapshot.CommonLayers(r.List(), patch.Manifest) {
					shares = append(shares, depot.Share{ID: r.Snapshot.ID(), Chunks: chunks})
				}
			}
		}
	}
	return shares
}

// nearestFirst begins with those of the others that are in the node's site, and leaves the node out.
func nearestFirst(view *catalog.View, node string, others []string) []string {
	self, _ := view.Member(node)
	near := slices.DeleteFunc(slices.Clone(others), func(name string) bool {
		other, _ := view.Member(name)
		return other.Site != self.Site
	})
	return plan.Distinct(slices.Concat(near, others), node)
}
