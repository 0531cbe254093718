package catalog

import (
	"math"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// renew publishes a renewal that began when the snapshot was old, and the quota 1.
func (c client) renew(t *testing.T, old snapshot.ID, storedOn ...string) (snapshot.ID, error) {
	fresh := newSnapshot()
	_, err := c.PublishSince(patient(t), math.MaxInt64, spec(1), fresh, storedOn, Rollout{Renews: old, Automatic: true})
	return fresh.ID(), err
}

func TestRenewalUndoesNoCommandThatCameMeanwhile(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	ids := map[int64]snapshot.ID{1: a.publish(t, 1).Snapshot.ID(), 2: a.publish(t, 5).Snapshot.ID()}
	for _, step := range []struct {
		name    string
		command func() error
	}{
		{"a deploy", func() error { return nil }},
		{"a rollback", func() error { return a.Rollback(ctx, Command{}, "f") }},
		{"a split", func() error { return a.SetTraffic(ctx, Command{}, "f", map[int64]int{1: 10, 2: 90}) }},
	} {
		must(t, step.command())
		before := a.View().Functions["f"]
		for number, old := range ids {
			fresh, err := a.renew(t, old, "c", "d")
			must(t, err)
			ids[number] = fresh
			f := a.View().Functions["f"]
			if kept(f) != kept(before) || f.Spec.Quota != 5 || f.Minted != 5 || f.Generation != 2 {
				t.Errorf("after %s, renewing %d changed %s to %s, with the quota %d", step.name, number, kept(before), kept(f), f.Spec.Quota)
			}
			if r, _ := f.Numbered(number); r.Snapshot.ID() != fresh || !slices.Equal(r.Stored, []string{"c", "d"}) {
				t.Errorf("after %s, revision %d is %+v", step.name, number, r)
			}
			_, err = a.renew(t, old, twoNodes...)
			wantError(t, err, ErrOvertaken)
		}
	}
	_, err := a.renew(t, ids[1], "a", "a")
	wantError(t, err, ErrTooFewCopies)
}

func TestRenewalOvertakesNoCommandAndNoRefresh(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	a.publish(t, 1)
	second := a.publish(t, 1)
	since, err := a.Begin(ctx)
	must(t, err)
	_, err = a.renew(t, second.Snapshot.ID(), twoNodes...)
	must(t, err)
	refresh := Rollout{Since: since, Base: second.Snapshot.ID(), BaseNumber: second.Main}
	third, err := a.PublishSince(ctx, since, spec(1), newSnapshot(), twoNodes, refresh)
	must(t, err)

	since, err = a.Begin(ctx)
	must(t, err)
	_, err = a.renew(t, third.Snapshot.ID(), twoNodes...)
	must(t, err)
	must(t, a.Rollback(ctx, Command{Since: since}, "f"))
	if main := a.View().Functions["f"].Main; main != 1 {
		t.Errorf("the rollback led to revision %d", main)
	}
}

func TestNeitherRenewalNorRotationBringsBackADeletedFunction(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	deleted := a.publish(t, 1)
	expectRefused := func() {
		t.Helper()
		_, err := a.renew(t, deleted.Snapshot.ID(), twoNodes...)
		wantError(t, err, ErrOvertaken)
		rotation := Rollout{Base: deleted.Snapshot.ID(), BaseNumber: deleted.Main, Automatic: true}
		_, err = a.PublishSince(ctx, math.MaxInt64, spec(1), newSnapshot(), twoNodes, rotation)
		wantError(t, err, ErrOvertaken)
	}
	must(t, a.Delete(ctx, Command{}, "f"))
	expectRefused()
	if _, back := a.View().Functions["f"]; back {
		t.Error("the function is back")
	}
	a.publish(t, 1) // another function of that name
	expectRefused()
}
