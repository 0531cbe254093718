package catalog

import "testing"

func TestLeavingPassesTheRightsOnUntilTheyReachANodeThatStays(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	stays, first, second := c.join("stays"), c.join("first"), c.join("second")
	first.publish(t, 6)
	if err := first.Leave(ctx, []string{"first", "stranger"}); err == nil {
		t.Fatal("a node left its rights to nobody")
	}
	must(t, first.Leave(ctx, []string{"second", "stays"}))
	must(t, second.Leave(ctx, []string{"first", "stays"}))
	ledger, err := stays.Ledger(ctx)
	if must(t, err); len(ledger) != 1 || ledger[0].Node != "stays" || ledger[0].Count != 6 {
		t.Fatalf("the ledger is %+v", ledger)
	}
	eventually(t, "both to be gone", func() bool {
		_, hasFirst := stays.View().Member("first")
		_, hasSecond := stays.View().Member("second")
		return !hasFirst && !hasSecond
	})
	if again := c.join("first"); again.View().Rights("f") != 0 {
		t.Fatalf("after its return the view has %+v", again.View())
	}
}
