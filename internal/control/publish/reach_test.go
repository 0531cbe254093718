package publish

import (
	"errors"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// behind is the runtime of a node that can run only one snapshot.
type behind struct {
	runtime.Runtime
	runs snapshot.ID
}

func (b behind) Fit(m snapshot.Manifest) <-chan runtime.Fit {
	if m.ID() != b.runs {
		return runtime.Known(runtime.Fit{Err: errors.New("its CRIU is too old")})
	}
	return runtime.Known(runtime.Fit{})
}

func TestRenewalThatOtherNodesCouldNotRunIsNotPublished(t *testing.T) {
	t.Parallel()
	f, fn := newPatientFleet(t, "a1", "b1"), manifest.New("shop")
	fn.Runtime, fn.Command, fn.Port, fn.Ready = manifest.RuntimeProcess, []string{"server"}, 8080, "/"
	published, err := f["a1"].publish(t.Context(), fn, captured{snapshot: f["a1"].save(t)}, catalog.Rollout{}, nil)
	must(t, err)
	f["a1"].config.Runtime, f["b1"].config.Runtime = unclonable{}, behind{runs: published.Snapshot.ID()}
	if _, err := f["a1"].renew(t.Context(), published.Revisions()[0]); err == nil || !strings.Contains(err.Error(), "b1: its CRIU") {
		t.Errorf("the renewal ended with %v", err)
	}
	f["b1"].config.Runtime = unclonable{}
	_, err = f["a1"].renew(t.Context(), published.Revisions()[0])
	must(t, err)
}
