package publish

import (
	"errors"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

func TestDeleteRemovesThePatchOfARevisionThatIsNoLongerKept(t *testing.T) {
	m := newFleet(t, "a1", "b1")["a1"]
	base, next := m.deploy(t).Snapshot.ID(), m.save(t)
	patch, err := m.config.Depot.SaveList(t.Context(), base, next.ID())
	must(t, err)
	_, err = m.publish(t.Context(), manifest.NewCloned("shop"), next, catalog.Rollout{Patch: &catalog.Patch{Base: base, Manifest: patch.Marshal()}}, ignoreProgress)
	must(t, err)
	for range catalog.SparesKept + 1 {
		m.deploy(t)
	}
	// This one is of a deploy that is under way.
	pending := m.save(t).ID()
	_, err = m.config.Depot.SaveList(t.Context(), base, pending)
	must(t, err)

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
