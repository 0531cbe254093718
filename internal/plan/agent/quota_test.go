package agent

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan"
)

// A node that froze just before the quota fell is still believed for a moment.
// The others must not destroy rights on the strength of its keeping some.
func TestLoweredQuotaIsLeftToTheNodesThatAnswer(t *testing.T) {
	const lowered = 4
	for _, victim := range []string{"a1", "b0", "b1"} { // the lead, a planner, a plain member
		w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
			{Key: "sites", Vals: []string{"2", "2"}}, {Key: "holders", Vals: []string{"a0", victim}}, {Key: "quota", Vals: []string{"12"}},
		}})
		w.ramps["a"] = toyRamp{from: 40, to: 40}
		w.node("a0").Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: 12, Nodes: []string{"a0", victim}, Remaining: time.Minute})
		w.run(5 * time.Second)
		w.node(victim).dead = true
		w.node("a0").functions[0].Quota = lowered
		w.run(10 * time.Second)

		left := 0
		for _, n := range w.nodes {
			left += n.local.Rights * btoi(!n.dead)
		}
		if left != lowered {
			t.Errorf("with %s frozen, the others were left %d rights: %s", victim, left, w.show())
		}
	}
}

func toyFleetOf(t *testing.T, sites, holders string, quota int) *toyFleet {
	return newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
		{Key: "sites", Vals: strings.Fields(sites)}, {Key: "holders", Vals: strings.Fields(holders)}, {Key: "quota", Vals: []string{strconv.Itoa(quota)}},
	}})
}

// When a voter freezes, each node waits for the ledger for a time of its own. An
// order may then be repeated just as it has been done, or be changed before it has begun.
func TestSomeInstanceRunsThroughoutTheLoweringOfAQuota(t *testing.T) {
	t.Parallel()
	for _, lowered := range []int{1, 2} {
		for lag := 300 * time.Millisecond; lag < 2*time.Second; lag += 40 * time.Millisecond {
			lowerWhileTheLedgerLags(t, lowered, lag, 0)
		}
		lowerWhileTheLedgerLags(t, lowered, 0, 500*time.Millisecond)
	}
}

// Site a's gifts take ledgerLag. Those of site b begin after pingLag, and take longer.
func lowerWhileTheLedgerLags(t *testing.T, lowered int, ledgerLag, pingLag time.Duration) {
	w := toyFleetOf(t, "2 2", "a0 a1 b0 b1", 20)
	w.ramps["a"], w.ramps["b"] = toyRamp{from: 200, to: 200}, toyRamp{from: 200, to: 200}
	w.run(time.Second)
	for _, n := range w.nodes {
		if n.ledgerLag = ledgerLag; n.site == "b" {
			n.pingLag, n.ledgerLag = pingLag, 3*time.Second
		}
	}
	fn := w.node("a0").functions[0]
	fn.Quota = lowered
	for began := w.now; fn.Minted > lowered; w.run(10 * time.Millisecond) {
		if w.now > began+15*time.Second || !slices.ContainsFunc(w.nodes, func(n *toyNode) bool { return n.local.Ready > 0 }) {
			t.Errorf("%v after the quota fell to %d, with lags of %v and %v:\n%s", w.now-began, lowered, ledgerLag, pingLag, w.show())
			return
		}
	}
}
