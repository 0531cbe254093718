package catalog

import (
	"math"
	"testing"
	"time"
)

func TestCommandTakesEffectOnceAndNeverLate(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	begin := func() Command {
		cmd, err := a.Complete(ctx, Command{})
		must(t, err)
		return cmd
	}
	abandoned, repeated, elsewhere := begin(), begin(), begin()
	expect := func(value string) {
		t.Helper()
		if begin(); string(a.View().Secrets["key"].Sealed) != value {
			t.Fatalf("the secret is %q, not %q", a.View().Secrets["key"].Sealed, value)
		}
	}
	must(t, a.PutSecret(ctx, repeated, "key", []byte("old")))
	must(t, b.PutSecret(ctx, begin(), "key", []byte("new")))
	must(t, b.PutSecret(ctx, repeated, "key", []byte("old")))
	wantError(t, a.PutSecret(ctx, abandoned, "key", []byte("old")), ErrOvertaken)
	must(t, a.PutSecret(ctx, elsewhere, "other", nil))
	expect("new")

	must(t, a.forgetOldCommands(0))
	if left, err := a.allButNewest(ctx, commandsRoot, 0); err != nil || len(left) > 0 {
		t.Fatalf("%v are left (%v)", left, err)
	}
	for _, cmd := range []Command{abandoned, repeated} {
		wantError(t, b.PutSecret(ctx, cmd, "key", []byte("old")), ErrExpired)
	}
	expect("new")
	must(t, b.PutSecret(ctx, begin(), "key", []byte("newer")))
	expect("newer")
}

func TestSecretInUseAndItsDeletionExcludeEachOther(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	user := spec(1)
	user.Secrets = []string{"key"}
	publish := func() error {
		_, err := a.PublishSince(ctx, math.MaxInt64, user, newSnapshot(), twoNodes, Rollout{})
		return err
	}
	must(t, b.PutSecret(ctx, Command{}, "key", nil))
	must(t, b.DeleteSecret(ctx, Command{}, "key", false))
	if publish() == nil {
		t.Fatal("a function was published without its secret")
	}
	must(t, b.PutSecret(ctx, Command{}, "key", nil))
	late, err := b.Complete(ctx, Command{})
	must(t, err)
	must(t, publish())
	if b.DeleteSecret(ctx, late, "key", false) == nil {
		t.Fatal("a secret in use was deleted")
	}
}

func TestOrderWithoutEtcdStaysBetweenThoseWithIt(t *testing.T) {
	first, now := orderAfter(0), time.Unix(1_800_000_000, 0)
	if abandoned, later := orderBetween(first, now), orderBetween(first, now.Add(2*time.Second)); abandoned >= later {
		t.Errorf("with clocks that agree, %d came before %d", abandoned, later)
	}
	last := first
	for skew := -1000 * time.Hour; skew < 1000*time.Hour; skew += time.Hour {
		next := orderBetween(last, now.Add(skew))
		if next <= last || next >= orderAfter(first) {
			t.Fatalf("%d followed %d, and etcd's next is %d", next, last, orderAfter(first))
		}
		last = next
	}
}
