package publish

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

// Each move takes some twenty round trips, so a node with many small copies would
// outlast any drain if they went one after another.
func TestSmallCopiesAreHandedOverSideBySide(t *testing.T) {
	const functions, together = 24, 4
	f := newFleet(t, "a1", "b1", "c1")
	leaving := f["a1"]
	for _, node := range f {
		node.timing.probe, node.timing.unreachable = defaultTiming.probe, defaultTiming.unreachable
	}
	for i := range functions {
		_, err := leaving.publish(t.Context(), manifest.NewCloned(fmt.Sprint("shop", i)), captured{snapshot: leaving.save(t)}, catalog.Rollout{}, nil)
		must(t, err)
	}
	f.setDraining(t, "a1")

	patient, giveUp := context.WithTimeout(t.Context(), 30*time.Second)
	defer giveUp()
	var waiting atomic.Int32
	met := make(chan struct{})
	meet := sync.OnceFunc(func() { close(met) })
	for _, node := range f {
		node.onStep = func(step string) {
			if step != StepAsked {
				return
			}
			if waiting.Add(1) >= together {
				meet()
			}
			defer waiting.Add(-1)
			select {
			case <-met:
			case <-patient.Done():
			}
		}
	}
	must(t, leaving.HandOver(t.Context()))
	select {
	case <-met:
	default:
		t.Errorf("never were %d copies on their way at once", together)
	}
	for name, fn := range leaving.config.Catalog.View().Functions {
		if !slices.Equal(fn.Stored, []string{"b1", "c1"}) || len(f.holders(fn.Snapshot)) != 3 {
			t.Errorf("%s is listed on %v, and stored on %v", name, fn.Stored, f.holders(fn.Snapshot))
		}
	}
}
