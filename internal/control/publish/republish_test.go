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
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/testenv"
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

// rollBackAfterARotation publishes two revisions that hold a secret, divides the traffic, sets a new value and rolls back.
func (m *member) rollBackAfterARotation(t *testing.T, percents map[int64]int) {
	records := m.config.Catalog
	must(t, records.PutSecret(t.Context(), catalog.Command{}, "db", []byte("sealed")))
	fn := manifest.NewCloned("shop")
	fn.Runtime, fn.Command, fn.Port, fn.Ready = manifest.RuntimeProcess, []string{"server"}, 8080, "/"
	fn.WarmupTimeout = 10 * time.Minute
	for range 2 {
		_, err := m.now(t.Context())
		must(t, err)
		fn.Holds = &manifest.HeldSecrets{Node: m.config.Name, SetAt: map[string]time.Time{"db": records.View().Secrets["db"].Updated}}
		_, err = m.publish(t.Context(), fn, captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
		must(t, err)
	}
	if percents != nil {
		must(t, records.SetTraffic(t.Context(), catalog.Command{}, "shop", percents))
	}
	must(t, records.PutSecret(t.Context(), catalog.Command{}, "db", []byte("another")))
	must(t, records.Rollback(t.Context(), catalog.Command{}, "shop"))
}

func TestRollbackThatEndsASplitGivesThePresentSecret(t *testing.T) {
	t.Parallel()
	m, bug := newPatientFleet(t, "a1", "b1")["a1"], testenv.KnownBug(t, "J2200")
	m.rollBackAfterARotation(t, map[int64]int{1: 15, 2: 85})
	_, err := m.now(t.Context())
	must(t, err)
	if fn := m.config.Catalog.View().Functions["shop"]; fn.Main != 1 {
		t.Errorf("revision %d has the traffic", fn.Main)
	} else if !fn.Spec.HoldsReplacedSecret() {
		bug.Errorf("its instances start with the former value")
	}
}

func TestRevisionReturnsToItsFormerSecretThoughTheNodeWithTheTurnDoesNothing(t *testing.T) {
	t.Parallel()
	f := newPatientFleet(t, "b1", "a1")
	other := f["b1"]
	f["a1"].rollBackAfterARotation(t, nil)
	_, err := other.now(t.Context())
	must(t, err)
	tries := func() bool { return other.config.Catalog.View().Functions["shop"].Spec.TriesNewSecret() }
	if !tries() {
		t.Fatal("the revision does not try the present value")
	}
	other.config.Runtime = starter{asked: new(atomic.Bool)}
	other.run(t)
	time.Sleep(untriedPatience)
	eventually(t, func() error {
		if tries() {
			return errors.New("it still tries the present value")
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

func TestFirstNodeThatCanRunASnapshotRenewsItIfItsTakerAndHoldersCannot(t *testing.T) {
	t.Parallel()
	for _, holdersCan := range []bool{false, true} {
		f := newPatientFleet(t, "a1", "b1", "a2", "a3", "a4")
		fn := manifest.NewCloned("shop")
		fn.Clone.MaxAge, fn.Start = time.Hour, manifest.Start{At: time.Now().Add(-45 * time.Minute), Node: "a1"}
		_, err := f["a1"].publish(t.Context(), fn, captured{snapshot: f["a1"].save(t)}, catalog.Rollout{}, nil)
		must(t, err)
		for name, m := range f {
			runs := starter{asked: new(atomic.Bool)}
			if name == "a1" || name == "a2" || name == "b1" && !holdersCan {
				runs.unfit = errors.New("it needs root")
			}
			m.config.Runtime, m.timing.probe = runs, time.Minute
		}
		r := f["a1"].awaitMain(t)
		for _, name := range []string{"a2", "a3", "a4"} {
			has := f[name].hasTurn(t.Context(), r, &attempts{began: time.Now(), unfit: name == "a2"})
			if has != (name == "a3" && !holdersCan) {
				t.Errorf("if a holder can run it (%v), %s has a turn: %v", holdersCan, name, has)
			}
		}
	}
}

// awaitMain returns the shop's main revision, once the node knows of one.
func (m *member) awaitMain(t *testing.T) catalog.Revision {
	_, err := m.now(t.Context())
	must(t, err)
	return m.config.Catalog.View().Functions["shop"].Revisions()[0]
}

// failsToLogIn is a runtime whose clones end in their hook.
type failsToLogIn struct{ starter }

func (failsToLogIn) Clone(context.Context, runtime.CloneSpec) (runtime.Instance, error) {
	return nil, errors.New("the login failed")
}

func TestNodeThatCannotRunARevisionHasAnotherTryItsSecrets(t *testing.T) {
	t.Parallel()
	f := newPatientFleet(t, "a1", "a2", "b1")
	f["a1"].deploy(t)
	unfit := starter{unfit: errors.New("it needs root")}
	f["a1"].config.Runtime, f["a2"].config.Runtime, f["b1"].config.Runtime = unfit, unfit, failsToLogIn{}
	if err := f["a1"].TrySecrets(t.Context(), f["a1"].awaitMain(t)); err == nil || err.Error() != "the login failed" {
		t.Errorf("the trial ended with %v", err)
	}
}

// A lingerer is a runtime and its one clone, which is gone only when the test says so.
type lingerer struct {
	starter
	clone lingeringClone
}

type lingeringClone struct {
	runtime.Instance
	gone chan struct{}
}

func (l lingerer) Clone(context.Context, runtime.CloneSpec) (runtime.Instance, error) {
	return l.clone, nil
}

func (c lingeringClone) Stop()                 {}
func (c lingeringClone) Gone() <-chan struct{} { return c.gone }

func TestGraceOfATrialCloneHoldsUpAStopButNoRollback(t *testing.T) {
	t.Parallel()
	m, gone := newPatientFleet(t, "a1", "b1")["a1"], make(chan struct{})
	m.deploy(t)
	m.config.Runtime = lingerer{clone: lingeringClone{gone: gone}}
	overdue := time.AfterFunc(30*time.Second, func() { close(gone) })
	must(t, m.TrySecrets(t.Context(), m.awaitMain(t)))
	if !overdue.Stop() {
		t.Fatal("the trial waited for its clone's grace")
	}
	time.AfterFunc(200*time.Millisecond, func() { close(gone) })
	if m.AwaitTrials(t.Context()); !poll.Closed(gone) {
		t.Error("the clone is still at work, and the node would stop")
	}
}
