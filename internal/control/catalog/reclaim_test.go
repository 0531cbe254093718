package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/plan/fencing"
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
	for nodes, want := range map[string]map[string]Holding{"": {}, "a": {}, "a b": holdings} {
		if got, err := a.HoldingsOf(ctx, strings.Fields(nodes)); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("the holdings of [%s] are %+v, %v", nodes, got, err)
		}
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

func TestAWillMakesNoRightAndGivesNoneToAFencedNode(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	lead, dead, off := c.join("lead"), c.join("dead"), c.join("off")
	c.join("heir")
	c.join("greedy")
	reclaim := func(node client, name string, will ...fencing.Bequest) map[string]int {
		incarnation, err := lead.Incarnation(ctx, name)
		must(t, err)
		node.stop()
		must(t, lead.Reclaim(ctx, name, incarnation, will...))
		holdings, err := lead.Holdings(ctx)
		must(t, err)
		rights := map[string]int{}
		for node, holding := range holdings {
			rights[node] = holding.Rights["f"]
		}
		return rights
	}
	to := func(heir string, count int) fencing.Bequest {
		return fencing.Bequest{Function: "f", Heir: heir, Count: count}
	}
	off.publish(t, 9)
	if got := reclaim(off, "off", to("dead", 7), to("off", 1), to("nobody", 1)); !maps.Equal(got, map[string]int{"dead": 7, "lead": 2}) {
		t.Fatalf("the first will leaves %v", got)
	}
	if got := reclaim(dead, "dead", to("off", 1), to("heir", 3), to("greedy", 99)); !maps.Equal(got, map[string]int{"heir": 3, "greedy": 4, "lead": 2}) {
		t.Fatalf("the second will leaves %v", got)
	}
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

// Each function takes operations of the transaction, of which etcd allows 1,024.
func TestRightsOfOverAThousandFunctionsCanBeTaken(t *testing.T) {
	t.Parallel()
	const functions = 1500
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a := c.join("a")
	for _, node := range []string{"fenced", "removed"} {
		c.join(node).stop()
		var parcels []clientv3.Op
		for i := range functions { // some sort before the holder's key, and some after
			parcels = append(parcels, put(parcelKey(node, fmt.Sprint([]string{"a", "holder", "z"}[i%3], i), "id"), 2))
		}
		for batch := range slices.Chunk(parcels, 500) {
			_, err := a.commit(ctx, nil, batch, nil)
			must(t, err)
		}
	}
	incarnation, err := a.Incarnation(ctx, "fenced")
	must(t, err)
	must(t, a.Reclaim(ctx, "fenced", incarnation))
	must(t, a.RemoveNode(ctx, Command{}, "removed"))
	holdings, err := a.Holdings(ctx)
	must(t, err)
	if _, total := a.parcels(); len(holdings) != 1 || total != 4*functions {
		t.Fatalf("%d nodes hold rights, and the heir %d of %d", len(holdings), total, 4*functions)
	}
}
