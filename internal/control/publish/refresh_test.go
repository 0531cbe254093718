package publish

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/preflight"
)

// unclonable is a runtime whose program runs only as replicas.
type unclonable struct{ runtime.Runtime }

func (unclonable) Artifact(context.Context, *image.Image) (runtime.Artifact, error) {
	return []byte("files"), nil
}

func (unclonable) Fit(snapshot.Manifest) <-chan runtime.Fit { return runtime.Known(runtime.Fit{}) }

func (unclonable) Warm(context.Context, manifest.Function, runtime.Artifact, runtime.Progress) (snapshot.Contents, io.Closer, error) {
	return snapshot.Contents{}, nil, preflight.Join(preflight.Finding{Problem: "it holds a connection", Key: "checked_connections"})
}

func (unclonable) Package(_ context.Context, fn manifest.Function, files runtime.Artifact, _ runtime.Progress) (snapshot.Contents, io.Closer, error) {
	contents := snapshot.Contents{Runtime: fn.Runtime, Code: io.NewSectionReader(bytes.NewReader(files), 0, int64(len(files)))}
	return contents, io.NopCloser(nil), nil
}

func TestOnlyARevisionFromBeforeTheContractBecomesReplicasWhenItsRefreshIsRefused(t *testing.T) {
	for mode, becomesReplicas := range map[manifest.CloneMode]bool{manifest.CloneImplied: true, manifest.CloneOn: false} {
		m := newFleet(t, "a1", "b1")["a1"]
		m.config.Runtime = unclonable{}
		fn := manifest.NewCloned("shop")
		fn.Runtime, fn.Command, fn.Port, fn.Ready, fn.Clone.Mode = manifest.RuntimeProcess, []string{"server"}, 8080, "/", mode
		_, err := m.publish(t.Context(), fn, captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
		must(t, err)

		var said strings.Builder
		published, err := m.Refresh(t.Context(), "shop", nil, catalog.Rollout{}, func(note runtime.Note) { said.WriteString(note.String()) })
		warned := strings.Contains(said.String(), "warning: revision 1 was cloned before")
		if becomesReplicas != (err == nil) || becomesReplicas != warned || err == nil && (published.Main != 2 || published.Spec.Cloned()) {
			t.Errorf("with clone %q, revision %d is %+v, after %q: %v", mode, published.Main, published.Spec.Clone, &said, err)
		}
		if err == nil && published.CheckCloning(manifest.New("shop")) == nil {
			t.Error("its next deploy need not say whether to clone")
		}
	}
}

func TestReplacedCopyOutlastsABackupUnlessRenewalsWouldFillTheDisk(t *testing.T) {
	const minute = time.Minute
	for maxAge, want := range map[time.Duration]time.Duration{manifest.Never: 10 * minute, time.Hour: 10 * minute, minute: 4 * minute, time.Second: minute} {
		if got := (duty{maxAge: maxAge}).graceAfterwards(defaultTiming.grace); got != want {
			t.Errorf("with a max_age of %v it stays for %v", maxAge, got)
		}
	}
}
