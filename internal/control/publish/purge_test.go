package publish

import (
	"crypto/rand"
	"errors"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

func TestDeleteRemovesThePatchOfARevisionThatIsNoLongerKept(t *testing.T) {
	m := newFleet(t, "a1", "b1")["a1"]
	base := m.deploy(t).Snapshot.ID()
	saveWithList := func() (next, list snapshot.Manifest) {
		contents := snapshot.Contents{Runtime: manifest.RuntimeWasm, State: []byte(rand.Text()), Layers: []snapshot.Layer{{}}}
		saved, err := m.config.Depot.SaveAfter(t.Context(), depot.Former{}, contents, depot.Watch{})
		must(t, err)
		return saved.Snapshot, *saved.List
	}
	next, patch := saveWithList()
	c := captured{snapshot: next, patch: &catalog.Patch{Base: base, Manifest: patch.Marshal()}}
	_, err := m.publish(t.Context(), manifest.NewCloned("shop"), c, catalog.Rollout{}, nil)
	must(t, err)
	for range catalog.SparesKept + 2 {
		m.deploy(t)
	}
	saveWithList() // for a deploy that is under way

	must(t, m.config.Catalog.Delete(t.Context(), catalog.Command{}, "shop"))
	eventually(t, func() error {
		if len(m.config.Catalog.View().Deleted) == 0 {
			return errors.New("the deletion does not show")
		}
		return m.purge(t.Context())
	})
	if files, err := m.config.Depot.Files(); len(files) != 2 {
		t.Errorf("%d files are left (%v); want only the other deploy's two", len(files), err)
	}
}
