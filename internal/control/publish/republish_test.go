package publish

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

// An upgrade refuses every attempt, so the pause may have grown long by its end.
func TestRotationBeginsAnewOnceTheLastOldNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	node := newFleet(t, "a1", "b1")["a1"]
	fn, upgraded := node.deploy(t), node.config.Catalog.View()
	cause := func(old ...string) string {
		view := &catalog.View{Functions: upgraded.Functions}
		for _, name := range old {
			view.Members = append(view.Members, catalog.Member{Name: name})
		}
		n, _ := needOf(view, "shop", fn.Main, time.Now())
		return n.cause
	}
	if cause("a1", "b1") != cause("b1") {
		t.Error("it begins anew while an old node is left")
	}
	if cause("b1") == cause() {
		t.Error("it waits out its pause, though no old node is left")
	}
}

// starter is a runtime that only notes that it was asked to start a server again.
type starter struct {
	runtime.Runtime
	asked *atomic.Bool
	unfit error
}

func (s starter) Fit(snapshot.Manifest) <-chan runtime.Fit {
	answer := make(chan runtime.Fit, 1)
	answer <- runtime.Fit{Err: s.unfit}
	return answer
}

func (s starter) Artifact(context.Context, *image.Image) (runtime.Artifact, error) {
	s.asked.Store(true)
	return nil, errors.New("it only notes")
}

func (s starter) Refresh(context.Context, manifest.Function, *image.Image, []byte, runtime.Progress) (snapshot.Contents, io.Closer, error) {
	s.asked.Store(true)
	return snapshot.Contents{}, nil, errors.New("it only notes")
}

func TestRotationPassesFromANodeThatAnswersButPublishesNothing(t *testing.T) {
	t.Parallel()
	f := newPatientFleet(t, "b1", "a1")
	first, second := f["a1"], f["b1"]
	must(t, first.config.Catalog.PutSecret(t.Context(), catalog.Command{}, "db", []byte("sealed")))
	fn := manifest.NewCloned("shop")
	fn.Runtime, fn.Command, fn.Port, fn.Ready = manifest.RuntimeProcess, []string{"server"}, 8080, "/"
	fn.WarmupTimeout, fn.Holds = 100*time.Millisecond, &manifest.HeldSecrets{Node: "a1", SetAt: map[string]time.Time{"db": {}}}
	_, err := first.publish(t.Context(), fn, captured{snapshot: first.save(t)}, catalog.Rollout{}, nil)
	must(t, err)

	var asked atomic.Bool
	second.config.Runtime = starter{asked: &asked}
	second.run(t)
	eventually(t, func() error {
		if !asked.Load() {
			return errors.New("the other node that stores the snapshot has not stepped in")
		}
		return nil
	})
}

// The node that took the snapshot has had its packages upgraded since.
func TestNodeThatCannotRunASnapshotIsTheLastToRenewIt(t *testing.T) {
	t.Parallel()
	f := newPatientFleet(t, "b1", "a1")
	upgraded, other := f["a1"], f["b1"]
	fn := manifest.NewCloned("shop")
	fn.WarmupTimeout, fn.Clone.MaxAge = time.Second, time.Hour
	fn.Start = manifest.Start{At: time.Now().Add(-45 * time.Minute), Node: "a1"}
	_, err := upgraded.publish(t.Context(), fn, captured{snapshot: upgraded.save(t)}, catalog.Rollout{}, nil)
	must(t, err)

	var upgradedAsked atomic.Bool
	upgraded.config.Runtime = starter{asked: &upgradedAsked, unfit: errors.New("another python3")}
	other.config.Runtime = starter{asked: new(atomic.Bool)}
	began := time.Now()
	other.run(t)
	upgraded.run(t)
	eventually(t, func() error {
		if !upgradedAsked.Load() {
			return errors.New("it never steps in, though the other node renews nothing")
		}
		return nil
	})
	if waited := time.Since(began); waited < 2*fn.WarmupTimeout {
		t.Errorf("it began after %v, before the other node's turn had ended", waited)
	}
}

// A node decides on the catalog that it has, and may then wait many seconds for etcd.
func TestLateRotationLeavesARevisionThatNeedsNone(t *testing.T) {
	m := newFleet(t, "a1", "b1")["a1"]
	fn := m.deploy(t)
	var asked atomic.Bool
	m.config.Runtime = starter{asked: &asked}
	must(t, m.meet(t.Context(), need{revision: fn.Revisions()[0], rotation: true}))
	if asked.Load() {
		t.Error("a revision that holds no former secret was refreshed")
	}
}
