package agent

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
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
		t.Errorf("two nodes with the same catalog follow %s and %s", first, second)
	}
}

// Etcd is down, and one node has seen a change that no other can copy, for as long as it lives.
func TestNodesWithOneCatalogStayTogetherBesideANewerOne(t *testing.T) {
	for _, name := range []string{"a0", "a1", "a2", "b0", "b1", "c0", "c1"} {
		w := toyFleetOf(t, "3 2 2", "a0 b0", 12)
		for _, n := range w.nodes {
			n.catalog.Revision, n.offline = 10, true
		}
		w.run(3 * time.Second)
		ahead := w.node(name)
		ahead.catalog.Revision++
		// The node that is ahead keeps those that prefer it as their planner.
		expectOneLead := func() {
			t.Helper()
			var leads []string
			for _, n := range w.nodes {
				if !n.dead && n.Planner() != name {
					leads = append(leads, w.node(n.Planner()).Lead())
				}
			}
			if len(plan.Distinct(leads, "")) != 1 || ahead.dead && w.node(leads[0]).Reporting() < len(leads) {
				t.Fatalf("at %v with %s ahead, the others follow %q:\n%s", w.now, name, leads, w.show())
			}
		}
		w.run(time.Minute)
		for range 40 {
			w.run(500 * time.Millisecond)
			if expectOneLead(); ahead.Planner() != name || ahead.Lead() != name {
				t.Fatalf("at %v, %s follows %s and %s, which are behind it", w.now, name, ahead.Planner(), ahead.Lead())
			}
		}
		ahead.dead = true
		w.run(3 * time.Second)
		expectOneLead()
	}
}

// More nodes follow the planner that is behind than the one that is not.
func TestPlannerThatIsBehindDoesNotSpeakForItsSite(t *testing.T) {
	w := toyFleetOf(t, "2 4", "a0 b0", 8)
	w.run(3 * time.Second)
	for _, n := range w.nodes {
		n.catalog.Revision = 11
		if n.site == "b" && n.self != "b3" {
			n.catalog.Revision, n.offline = 10, true
		}
	}
	w.run(time.Minute)
	for _, site := range w.node(w.node("a0").Lead()).lead.sites {
		if site.Report.Catalog.Revision != 11 {
			t.Errorf("the lead takes the word of a planner that is behind for site %s", site.Name)
		}
	}
}

// A node that names no catalog is turned away only while some node is known to be ahead.
func TestNodeThatNamesNoCatalogReturnsOnceTheNewerOneIsGone(t *testing.T) {
	w := toyFleetOf(t, "3", "a0", 8)
	w.node("a0").catalog.Revision, w.node("a0").offline, w.node("a2").catalog.Revision = 10, true, 11
	if w.run(20 * time.Second); w.plansForOthers("a0") {
		t.Errorf("a0 is behind, and plans for others:\n%s", w.show())
	}
	w.node("a2").dead = true
	if w.run(2 * tuning.CatchUpWait); w.node("a1").Planner() != "a0" {
		t.Errorf("a1 has not returned to a0:\n%s", w.show())
	}
}
