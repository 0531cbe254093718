package catalog

import (
	"strings"
	"testing"
)

func TestReclaimTakesOnlyTheIncarnationThatWasFenced(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	b.publish(t, 6)
	permits := func(node client) int {
		valid, _, err := node.SetPermits(ctx, "host", 2, func() (int, int) { return 2, 0 })
		must(t, err)
		return valid
	}
	permits(b)
	holdings, err := a.Holdings(ctx)
	if must(t, err); len(holdings) != 1 || holdings["b"].Rights["f"] != 6 {
		t.Fatalf("the holdings are %+v", holdings)
	}

	// The machine is powered off, and is back before its rights have been taken.
	b.stop()
	b = c.join("b")
	wantError(t, a.Reclaim(ctx, "b", holdings["b"].Incarnation), ErrConflict)

	if got := permits(a); got != 0 {
		t.Fatalf("it took %d permits of a running node", got)
	}

	incarnation, err := a.Incarnation(ctx, "b")
	must(t, err)
	b.stop()
	must(t, a.Reclaim(ctx, "b", incarnation))
	wantError(t, a.Reclaim(ctx, "b", incarnation), ErrConflict)
	if member, _ := a.View().Member("b"); !member.Fenced || a.View().Rights("f") != 6 {
		t.Fatalf("after fencing the view has %+v", a.View())
	}
	if got := permits(a); got != 2 {
		t.Fatalf("it took %d permits of a fenced node", got)
	}
	spend, _ := a.parcels()
	wantError(t, a.Give(ctx, "f", spend, 3, map[string]int{"b": 3}), ErrRefused)

	b = c.join("b")
	if member, _ := b.View().Member("b"); member.Fenced || b.View().Rights("f") != 0 {
		t.Fatalf("after its return the view has %+v", b.View())
	}
	must(t, a.Give(ctx, "f", spend, 3, map[string]int{"b": 3}))
}

func TestEtcdSparesAVoterOnlyWhileBothOthersAreSound(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 3, 0).start(), patient(t)
	node, leader := c.join("node"), c.leader()
	var followers []*process
	for _, p := range c.voters {
		if p != leader {
			followers = append(followers, p)
		}
	}
	eventually(t, "a sound quorum", func() bool { return node.CanSpare(ctx, c.leader().config.Name) == nil })

	followers[0].kill()
	eventually(t, "a quorum without the dead voter", func() bool { return node.RunsWithout(ctx, followers[0].config.Name) == nil })
	must(t, node.CanSpare(ctx, "node"))
	for _, p := range []*process{leader, followers[1]} {
		for _, err := range []error{node.CanSpare(ctx, p.config.Name), node.RunsWithout(ctx, p.config.Name)} {
			if err == nil || !strings.Contains(err.Error(), followers[0].config.Name) {
				t.Errorf("asked about %s: %v", p.config.Name, err)
			}
		}
	}
}
