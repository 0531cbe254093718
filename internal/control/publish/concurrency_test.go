package publish

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// overlapping is a runtime whose server takes so many requests at once.
type overlapping struct {
	unclonable
	lanes int
}

func (o overlapping) Fit(snapshot.Manifest) <-chan runtime.Fit {
	return runtime.Known(runtime.Fit{Lanes: o.lanes})
}

func serverWith(concurrency int) manifest.Function {
	fn := manifest.New("shop")
	fn.Runtime, fn.Command, fn.Port, fn.Ready, fn.Concurrency = manifest.RuntimeProcess, []string{"server"}, 8080, "/", concurrency
	return fn
}

func TestOnlyADeployChoosesAServersConcurrency(t *testing.T) {
	m := newFleet(t, "a1", "b1")["a1"]
	deploy := func(fn manifest.Function, overlaps, want int) {
		t.Helper()
		m.config.Runtime = overlapping{lanes: overlaps}
		published, err := m.Deploy(t.Context(), fn, []byte(fmt.Sprint(overlaps, want)), catalog.Rollout{}, nil)
		if err != nil || published.Spec.Concurrency != want {
			t.Fatalf("asked for %d, and got %d, want %d: %v", fn.Concurrency, published.Spec.Concurrency, want, err)
		}
	}
	deploy(serverWith(0), 8, 8)
	deploy(serverWith(1), 8, 1)
	deploy(serverWith(0), 3, 3)

	m.config.Runtime = overlapping{lanes: 8}
	if refreshed, err := m.Refresh(t.Context(), "shop", nil, catalog.Rollout{}, nil); err != nil || refreshed.Spec.Concurrency != 3 {
		t.Errorf("a fresh start has %d: %v", refreshed.Spec.Concurrency, err)
	}
	deploy(manifest.New("module"), 8, 0)
}

func TestServerThatRanWithNoConcurrencyKeepsOneLaneUntilItsManifestChooses(t *testing.T) {
	m := newFleet(t, "a1", "b1")["a1"]
	m.config.Runtime = overlapping{lanes: 8}
	_, err := m.publish(t.Context(), serverWith(0), captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
	must(t, err)
	if refreshed, err := m.Refresh(t.Context(), "shop", nil, catalog.Rollout{}, nil); err != nil || refreshed.Spec.Lanes() != 1 {
		t.Errorf("a fresh start has %d lanes: %v", refreshed.Spec.Lanes(), err)
	}
	if _, err := m.Deploy(t.Context(), serverWith(0), []byte("new"), catalog.Rollout{}, nil); !strings.Contains(fmt.Sprint(err), "concurrency: auto") {
		t.Errorf("a deploy that does not choose ended with %v", err)
	}
	published, err := m.Deploy(t.Context(), serverWith(manifest.AutoConcurrency), []byte("new"), catalog.Rollout{}, nil)
	if err != nil || published.Spec.Concurrency != 8 {
		t.Errorf("a deploy that chooses got %d: %v", published.Spec.Concurrency, err)
	}
}
