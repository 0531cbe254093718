package publish

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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

// hookedServer is a runtime that notes how each snapshot was made.
type hookedServer struct {
	unclonable
	failure error // of the hook
	made    []string
}

func (s *hookedServer) Warm(ctx context.Context, fn manifest.Function, _ runtime.Artifact, _ runtime.Progress) (snapshot.Contents, io.Closer, error) {
	s.made = append(s.made, "start")
	return s.Package(ctx, fn, []byte("started"), nil)
}

func (s *hookedServer) Refresh(ctx context.Context, fn manifest.Function, _ *image.Image, _ []byte, _ runtime.Progress) (snapshot.Contents, io.Closer, error) {
	if s.made = append(s.made, "hook"); s.failure != nil {
		return snapshot.Contents{}, nil, s.failure
	}
	return s.Package(ctx, fn, []byte("refreshed"), nil)
}

func TestServersHookStandsForAFreshStartOnlyWhereNothingIsLost(t *testing.T) {
	broken := errors.New("it answered 500")
	for name, c := range map[string]struct {
		maxAge, age time.Duration
		input       string
		renewal     bool
		failure     error
		want        string
		fails       bool
	}{
		"input":                         {input: "prices", want: "hook"},
		"input and a max_age":           {input: "prices", maxAge: time.Hour, fails: true},
		"a failed hook":                 {failure: broken, want: "hook", fails: true},
		"a grown server":                {failure: runtime.ErrNeedsStart, want: "hook start"},
		"input for an unfit node":       {input: "prices", failure: runtime.ErrNeedsStart, want: "hook", fails: true},
		"a renewal":                     {maxAge: time.Hour, age: 20 * time.Minute, renewal: true, want: "hook"},
		"a renewal whose hook fails":    {maxAge: time.Hour, age: 20 * time.Minute, renewal: true, failure: broken, want: "hook start"},
		"a snapshot older than allowed": {maxAge: time.Hour, age: 2 * time.Hour, want: "start"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, server := newFleet(t, "a1", "b1"), &hookedServer{failure: c.failure}
			m := nodes["a1"]
			m.config.Runtime, nodes["b1"].config.Runtime = server, server
			fn := manifest.NewCloned("shop")
			fn.Runtime, fn.Command, fn.Port, fn.Ready, fn.Refresh = manifest.RuntimeProcess, []string{"server"}, 8080, "/", "/refresh"
			began := time.Now()
			fn.Clone.MaxAge, fn.Start.At = cmp.Or(c.maxAge, manifest.Never), began.Add(-c.age)
			published, err := m.publish(t.Context(), fn, captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
			must(t, err)
			if c.renewal {
				_, err = m.renew(t.Context(), published.Revisions()[0])
			} else {
				_, err = m.Refresh(t.Context(), "shop", []byte(c.input), catalog.Rollout{}, nil)
			}
			if got := strings.Join(server.made, " "); got != c.want || c.fails != (err != nil) {
				t.Errorf("it ran %q, and ended with %v", got, err)
			}
			if at := m.config.Catalog.View().Functions["shop"].Spec.Start.At; !c.fails && at.Before(began.Add(-time.Minute)) {
				t.Errorf("its age counts from %v", at)
			}
		})
	}
}
