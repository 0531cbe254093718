package catalog

import "testing"

func TestDrainingNodeIsGivenNoRights(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	a.publish(t, 4)
	spend, _ := a.parcels()
	must(t, b.SetDraining(ctx, true))
	wantError(t, a.Give(ctx, "f", spend, 0, map[string]int{"b": 4}), ErrRefused)
	must(t, b.SetDraining(ctx, false))
	must(t, a.Give(ctx, "f", spend, 0, map[string]int{"b": 4}))
}

func TestDrainsThatAreGivenTogetherLeaveANodeInService(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	first := make(chan error)
	go func() { first <- a.BeginDraining(ctx, []string{"b"}) }()
	second := b.BeginDraining(ctx, []string{"a"})
	if err := <-first; err == nil {
		wantError(t, second, ErrAllDrain)
	} else {
		wantError(t, err, ErrAllDrain)
		must(t, second)
	}
}
