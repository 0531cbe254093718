package publish

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/reads"
)

// hanging is a runtime whose starts wait for a host that never answers.
type hanging struct {
	unclonable
	running *atomic.Int32
}

func (h hanging) Warm(ctx context.Context, _ manifest.Function, _ runtime.Artifact, _ runtime.Progress) (snapshot.Contents, io.Closer, error) {
	h.running.Add(1)
	defer h.running.Add(-1)
	<-ctx.Done()
	return snapshot.Contents{}, nil, ctx.Err()
}

func (h hanging) await(t *testing.T, want int32) {
	t.Helper()
	eventually(t, func() error {
		if got := h.running.Load(); got != want {
			return fmt.Errorf("%d starts are running, and not %d", got, want)
		}
		return nil
	})
}

// renewingInVain publishes functions f0, f1 and so on, whose renewals are due and hang.
func renewingInVain(t *testing.T, functions int) (*member, hanging) {
	m, starts := newPatientFleet(t, "a1", "b1")["a1"], hanging{running: new(atomic.Int32)}
	m.config.Runtime, m.warmUps.available = starts, func() int64 { return 1 << 50 }
	m.config.Now = func() time.Time { return time.Now().Add(45 * time.Minute) }
	for i := range functions {
		fn := manifest.NewCloned(fmt.Sprint("f", i))
		fn.Clone.MaxAge, fn.Start = time.Hour, manifest.Start{At: time.Now(), Node: "a1"}
		_, err := m.publish(t.Context(), fn, captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
		must(t, err)
	}
	m.run(t)
	return m, starts
}

func TestRenewalsThatHangHoldUpNeitherOthersNorADeploy(t *testing.T) {
	t.Parallel()
	m, starts := renewingInVain(t, warmUpsAtOnce+1)
	starts.await(t, warmUpsAtOnce+1)
	if m.warmUps.try(1, true) != nil {
		t.Error("a deploy would have to wait")
	}
}

func TestRenewalEndsOnceItsRevisionIsDeletedOrReplaced(t *testing.T) {
	t.Parallel()
	m, starts := renewingInVain(t, 2)
	starts.await(t, 2)
	must(t, m.config.Catalog.Delete(t.Context(), catalog.Command{}, "f0"))
	starts.await(t, 1)
	_, err := m.release(t.Context(), manifest.NewCloned("f1"), captured{snapshot: m.save(t)}, catalog.Rollout{}, nil) // which asks again if the delete has raised a fence
	must(t, err)
	starts.await(t, 0)
	if failures := m.RepublishFailures(); len(failures) > 0 {
		t.Errorf("that counts as a failure: %v", failures)
	}
}

func TestReplicasSetAStandardOnlyIfEveryNodeTellsOfItsOwn(t *testing.T) {
	f := newFleet(t, "a1", "a2", "b1")
	fn := manifest.New("shop")
	fn.Holds = &manifest.HeldSecrets{}
	for node, outcome := range map[string]reads.Outcome{"a1": reads.Unreached, "b1": reads.Answered} {
		_, start := reads.WithRecord(t.Context())
		start.Note("prices:80", outcome)
		f[node].config.History = &reads.History{}
		f[node].config.History.Add(fn, start)
	}
	if got := f["a1"].readsOfAllReplicas(t.Context(), "shop")["prices:80"]; !got.Answered || len(got.Oddities) != 1 {
		t.Errorf("the standard is %+v", got)
	}
	f["b1"].frozen.Store(true)
	if got := f["a1"].readsOfAllReplicas(t.Context(), "shop"); got != nil {
		t.Errorf("without the node whose replica has the data, the standard is %+v", got)
	}
}
