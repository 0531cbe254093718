package publish

import (
	"testing"

	"github.com/forktree/forktree/internal/catalog"
)

// An upgrade refuses every attempt, so the pause may have grown long by its end.
func TestRotationBeginsAnewOnceTheLastOldNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	node := newFleet(t, "a1", "b1")["a1"]
	fn, upgraded := node.deploy(t), node.config.Catalog.View()
	cause := func(old ...string) string {
		view := &catalog.View{}
		for _, name := range old {
			view.Members = append(view.Members, catalog.Member{Name: name})
		}
		return rotationCause(view, fn)
	}
	if cause("a1", "b1") != cause("b1") {
		t.Error("it begins anew while an old node is left")
	}
	if cause("b1") == rotationCause(upgraded, fn) {
		t.Error("it waits out its pause, though no old node is left")
	}
}
