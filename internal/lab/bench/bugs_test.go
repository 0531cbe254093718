package bench

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// A catch is a bug, and the count that it must raise.
type catch struct {
	bug        labnode.Bug
	violations func(report.Promises) int
}

// Each setting also runs with no bug, to show that the bug is what is caught.
func TestCheckerCatchesPlantedBugs(t *testing.T) {
	t.Parallel()
	for _, setting := range []struct {
		name, policy string
		prepare      func(*scenario.Scenario)
		catches      []catch
	}{
		{"scale-out", "lazy-only", func(*scenario.Scenario) {}, []catch{
			{labnode.TornCopy, func(p report.Promises) int { return p.PublishedTwice }},
			{labnode.DroppedResponse, func(p report.Promises) int { return p.OneResponse }},
			{labnode.PhantomInstances, func(p report.Promises) int { return p.ScaleOutEnds }},
			{labnode.ExtraSlots, func(p report.Promises) int { return p.LinkSlots }},
		}},
		{"republish", "full-only", republish, []catch{{labnode.OldMemory, func(p report.Promises) int { return p.OneSnapshot }}}},
		{"overload", "full-only", overload, []catch{{labnode.ExtraRights, func(p report.Promises) int { return p.Quota }}}},
	} {
		runWith := func(t *testing.T, bug labnode.Bug) *report.Report {
			o := options(t, "bugs", setting.policy)
			o.Bug = bug
			setting.prepare(o.Scenario)
			return mustRun(t, o)
		}
		t.Run(setting.name+"/no-bug", func(t *testing.T) { requireSound(t, runWith(t, "")) })
		for _, c := range setting.catches {
			t.Run(setting.name+"/"+string(c.bug), func(t *testing.T) {
				result := runWith(t, c.bug)
				if c.violations(result.Promises) == 0 || result.Err() == nil {
					t.Errorf("the checker missed it: %+v", result.Promises)
				}
				if c.bug == labnode.ExtraSlots && result.Network.PeakLinks == 0 {
					t.Error("the report shows no links")
				}
			})
		}
	}
}

func republish(s *scenario.Scenario) {
	s.Events = []scenario.Event{{Do: scenario.Publish, Function: "checkout"}}
	s.Functions[0].Traffic.RPS[1].At = 10 * time.Second
}

// overload offers more than the quota can serve, so that every right is wanted.
func overload(s *scenario.Scenario) {
	s.Events, s.Functions[0].Quota = nil, 4
	s.Functions[0].Traffic.RPS[1].Rate = 1000
}
