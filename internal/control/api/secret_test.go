package api

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

func TestFormerValueIsNamedUntilItsLastInstanceHasEnded(t *testing.T) {
	holding := func(setAt time.Time) manifest.Function {
		fn := manifest.New("shop")
		fn.StartSecrets, fn.Holds = []string{"key"}, &manifest.HeldSecrets{SetAt: map[string]time.Time{"key": setAt}}
		return fn
	}
	now, replaced := time.Now(), snapshot.Manifest{Runtime: "process", CodeBytes: 1, MemoryBytes: snapshot.ChunkSize}
	fn := catalog.Function{Spec: holding(now), Main: 2, Previous: []catalog.Publication{
		{Snapshot: replaced.ID(), Generation: 1, Kept: &catalog.Kept{Spec: holding(now.Add(-time.Hour)), Manifest: replaced.Marshal()}},
	}}
	view := &catalog.View{Functions: map[string]catalog.Function{"shop": fn}, Secrets: map[string]catalog.Secret{"key": {Updated: now}}}
	for running, want := range map[snapshot.ID]int{replaced.ID(): 1, fn.Snapshot.ID(): 0} {
		nodes := func() []*apiv1.NodeStatusResponse {
			return []*apiv1.NodeStatusResponse{{Instances: []*apiv1.Instance{{Function: "shop", Snapshot: running.String()}}}}
		}
		if named := describeSecret(view, "key", nodes).FormerValueIn; len(named) != want {
			t.Errorf("the former value is said to be in %v, and is in %d", named, want)
		}
	}
}

func TestFormerValueIsNamedWhileClonesFromBeforeARenewalRun(t *testing.T) {
	before := catalog.Outgoing{Snapshot: snapshot.ID{1}, Holds: &manifest.HeldSecrets{SetAt: map[string]time.Time{"key": {}}}}
	fn := catalog.Function{Spec: manifest.New("shop"), Main: 1, Outgoing: []catalog.Outgoing{before}}
	view := &catalog.View{Functions: map[string]catalog.Function{"shop": fn}, Secrets: map[string]catalog.Secret{"key": {Updated: time.Now()}}}
	nodes := func() []*apiv1.NodeStatusResponse {
		return []*apiv1.NodeStatusResponse{{Instances: []*apiv1.Instance{{Function: "shop", Snapshot: before.Snapshot.String()}}}}
	}
	if named := describeSecret(view, "key", nodes).FormerValueIn; len(named) != 1 {
		t.Errorf("the former value is said to be in %v", named)
	}
}
