package catalog

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

func TestRevisionThatGetsTrafficAfterARotationDoesNotStartWithTheFormerValue(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	rotate := func() manifest.Function {
		must(t, a.PutSecret(ctx, Command{}, "db", []byte("sealed")))
		holding := spec(1)
		holding.Holds = &manifest.HeldSecrets{SetAt: map[string]time.Time{"db": a.View().Secrets["db"].Updated}}
		return holding
	}
	publish := func(fn manifest.Function, rollout Rollout) error {
		_, err := a.PublishSince(ctx, math.MaxInt64, fn, newSnapshot(), twoNodes, rollout)
		return err
	}
	expect := func(after string, replaced map[int64]bool) {
		t.Helper()
		for number, want := range replaced {
			if r, kept := a.View().Functions["f"].Numbered(number); !kept || r.Spec.HoldsReplacedSecret() != want {
				t.Errorf("after %s, revision %d holds %+v", after, number, r.Spec.Holds)
			}
		}
	}
	first := rotate()
	for range 3 {
		must(t, publish(first, Rollout{}))
	}
	second := rotate()
	expect("a rotation whose value nobody has tried", map[int64]bool{3: false})
	must(t, a.SetTraffic(ctx, Command{}, "f", map[int64]int{1: 10, 3: 90}))
	expect("a split", map[int64]bool{1: true, 3: false})
	must(t, a.SetTraffic(ctx, Command{}, "f", map[int64]int{3: 100}))
	must(t, a.Rollback(ctx, Command{}, "f"))
	expect("a rollback", map[int64]bool{2: true})
	must(t, publish(second, Rollout{}))
	must(t, publish(first, Rollout{Percent: new(50)}))
	expect("a deploy that began before the rotation", map[int64]bool{4: false, 5: true})
	wantError(t, publish(first, Rollout{Automatic: true, Renews: a.View().Functions["f"].Snapshot.ID()}), ErrOvertaken)
}

func TestTwoSparesAreKeptBesideTheWayBack(t *testing.T) {
	var f Function
	for number := int64(1); number <= 5; number++ {
		f = successor(f, Revision{Number: number, Code: number, Spec: spec(1), Snapshot: newSnapshot()}, nil)
	}
	if want := "5=100 4=0 3=0 2=0 back 4"; kept(f) != want {
		t.Errorf("got %s, want %s", kept(f), want)
	}
}

func TestRevisionReturnsOnlyToAFormerSecretThatIsStillValid(t *testing.T) {
	const none, former, older, present = 0, 1, 2, 3
	holding := func(value int64, replaced ...string) manifest.Function {
		fn := spec(1)
		if value != none {
			fn.Holds = &manifest.HeldSecrets{SetAt: map[string]time.Time{"db": time.Unix(value, 0)}, Replaced: replaced}
		}
		return fn
	}
	view := &View{Secrets: map[string]Secret{"db": {Updated: time.Unix(present, 0)}}}
	for name, c := range map[string]struct {
		serving, next manifest.Function
		returns       bool
	}{
		"the rotation is under way":         {holding(former), holding(former), true},
		"a rollback that cannot start":      {holding(older, "db"), holding(former), true},
		"the secret was read from its file": {holding(none), holding(former), false},
		"a rollback from there, and back":   {holding(former, "db"), holding(former), false},
		"the new value serves":              {holding(present), holding(former), false},
		"an earlier rotation has ended":     {holding(former), holding(older, "db"), false},
	} {
		holds := view.holdsOnceItServes(c.next, Function{Main: 2, Spec: c.serving})
		if len(holds.Replaced) != 1 || len(holds.WithoutUntried().Replaced) == 0 != c.returns {
			t.Errorf("%s: the revision holds %+v", name, holds)
		}
		if worked := holds.ReplacedBy(holding(present).Holds); len(worked.WithoutUntried().Replaced) != 1 {
			t.Errorf("%s: once the new value has worked, the revision holds %+v", name, worked)
		}
	}
}

func TestRollbackDuringAnUpgradeKeepsAFormerSecretThatIsStillValid(t *testing.T) {
	former, present := time.Unix(1, 0), time.Unix(2, 0)
	serving, next := spec(1), spec(1)
	serving.Holds = &manifest.HeldSecrets{SetAt: map[string]time.Time{"valid": former, "revoked": present}}
	next.Holds = &manifest.HeldSecrets{SetAt: map[string]time.Time{"valid": former, "revoked": former}}
	view := &View{
		Secrets: map[string]Secret{"valid": {Updated: present}, "revoked": {Updated: present}},
		Members: []Member{{Name: "new", Format: format}, {Name: "old", Format: oldestFormat}},
	}
	if holds := view.holdsOnceItServes(next, Function{Main: 2, Spec: serving}); !slices.Equal(holds.Replaced, []string{"revoked"}) || len(holds.Untried) > 0 {
		t.Errorf("the revision holds %+v", holds)
	}
}

func TestOnlyADeletionSinceFormat4StopsAnEarlierRevision(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	must(t, a.PutSecret(ctx, Command{}, "later", []byte("sealed")))
	fn := spec(1)
	fn.Holds = &manifest.HeldSecrets{SetAt: map[string]time.Time{"before": time.Unix(1, 0), "later": a.View().Secrets["later"].Updated}}
	_, err := a.PublishSince(ctx, math.MaxInt64, fn, newSnapshot(), twoNodes, Rollout{})
	must(t, err)
	must(t, a.DeleteSecret(ctx, Command{}, "later", true))
	if lacking := a.View().Lacking(a.View().Functions["f"].Spec); len(lacking) != 1 || lacking[0] != "later" {
		t.Errorf("the revision cannot start for want of %v", lacking)
	}
	must(t, a.PutSecret(ctx, Command{}, "before", []byte("sealed")))
	if holds := a.View().Functions["f"].Spec.Holds; !holds.MayBeRevoked("before") {
		t.Errorf("once the secret is set again, the revision holds %+v", holds)
	}
}
