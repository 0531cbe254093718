package agent

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
	"github.com/forktree/forktree/internal/testenv"
)

// plansForOthers reports whether another node follows this one, as planner or as lead.
func (w *toyFleet) plansForOthers(name string) bool {
	for _, n := range w.nodes {
		if n.self != name && (n.Planner() == name || n.Lead() == name) {
			return true
		}
	}
	return false
}

func TestNodeThatCannotCatchUpPlansForNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		offline bool
		others  plan.CatalogVersion
		yields  bool
	}{
		"behind without etcd":  {true, plan.CatalogVersion{Revision: 11}, true},
		"behind with etcd":     {false, plan.CatalogVersion{Revision: 11}, false},
		"level without etcd":   {true, plan.CatalogVersion{Revision: 10}, false},
		"ahead without etcd":   {true, plan.CatalogVersion{Revision: 9}, false},
		"beside another epoch": {true, plan.CatalogVersion{Epoch: 1, Revision: 11}, false},
	} {
		for _, role := range []string{"planner", "lead"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
					{Key: "sites", Vals: []string{"3", "2"}}, {Key: "holders", Vals: []string{"a1"}}, {Key: "quota", Vals: []string{"8"}},
				}})
				w.run(3 * time.Second)
				stale := w.node("b0")
				if role == "lead" {
					stale = w.node(stale.Lead())
				}
				for _, n := range w.nodes {
					n.catalog = c.others
				}
				stale.catalog, stale.offline = plan.CatalogVersion{Revision: 10}, c.offline
				expect := func(after time.Duration, plans bool) {
					t.Helper()
					if w.run(after); w.plansForOthers(stale.self) != plans {
						t.Fatalf("at %v, %s plans for others: %v", w.now, stale.self, !plans)
					}
				}
				expect(tuning.CatchUpWait, true)
				expect(3*time.Second, !c.yields)
				for range 20 {
					expect(500*time.Millisecond, !c.yields)
				}
				if lead := w.node(w.node(w.node("b1").Planner()).Lead()); lead.Reporting() < len(w.nodes)-btoi(c.yields) {
					t.Errorf("only %d nodes report to the lead, %s", lead.Reporting(), lead.self)
				}
				stale.catalog = c.others
				expect(3*time.Second, true)
			})
		}
	}
}

// Etcd is down, and the one node that saw its last change dies before another has copied that.
func TestNodesPlanTogetherAgainOnceTheNewerCatalogIsGone(t *testing.T) {
	bug := testenv.KnownBug(t, "J420")
	w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
		{Key: "sites", Vals: []string{"3"}}, {Key: "holders", Vals: []string{"a1"}}, {Key: "quota", Vals: []string{"8"}},
	}})
	for _, n := range w.nodes {
		n.catalog.Revision, n.offline = 10, true
	}
	w.run(3 * time.Second)
	w.node("a2").catalog.Revision++
	w.run(2 * time.Second)
	w.node("a2").dead = true
	w.run(time.Minute)
	if first, second := w.node("a0").Planner(), w.node("a1").Planner(); first != second {
		bug.Errorf("two nodes with the same catalog follow %s and %s", first, second)
	}
}
