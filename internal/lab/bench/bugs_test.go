package bench

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// Each scenario also runs without its bug, to show that the bug is what is caught.
func TestCheckerCatchesPlantedBugs(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		bug        labnode.Bug
		policy     string
		prepare    func(*scenario.Scenario)
		violations func(report.Promises) int
	}{
		{labnode.TornCopy, "full-only", nil, func(p report.Promises) int { return p.PublishedTwice }},
		{labnode.OldMemory, "full-only", republish, func(p report.Promises) int { return p.OneSnapshot }},
		{labnode.DroppedResponse, "full-only", nil, func(p report.Promises) int { return p.OneResponse }},
		{labnode.PhantomInstances, "full-only", nil, func(p report.Promises) int { return p.ScaleOutEnds }},
		{labnode.ExtraRights, "full-only", overload, func(p report.Promises) int { return p.Quota }},
		{labnode.ExtraSlots, "lazy-only", nil, func(p report.Promises) int { return p.LinkSlots }},
	} {
		for name, bug := range map[string]labnode.Bug{"planted": test.bug, "absent": ""} {
			t.Run(string(test.bug)+"/"+name, func(t *testing.T) {
				o := options(t, "bugs", test.policy)
				if o.Bug = bug; test.prepare != nil {
					test.prepare(o.Scenario)
				}
				result := mustRun(t, o)
				if bug == "" {
					requireSound(t, result)
				} else if test.violations(result.Promises) == 0 || result.Err() == nil {
					t.Errorf("the checker missed it: %+v", result.Promises)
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
