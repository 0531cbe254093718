package faults_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/allot"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const (
	report        = "report"
	sharedRoom    = 8
	reportMinimum = 2
)

// reportAndCheckout deploys two functions, either of whose quotas would fill the fleet.
func reportAndCheckout(t *testing.T, checkoutPriority int) *trial.Trial {
	cluster := fleet(2, 2)
	cluster.Args = []string{"--room=2"}
	tr := start(t, cluster,
		trial.Function{
			Name: report, Quota: sharedRoom, Service: time.Second,
			Adjust: func(fn *manifest.Function) { fn.Min = reportMinimum },
		},
		trial.Function{
			Name: checkout, Quota: sharedRoom, Service: 80 * time.Millisecond,
			Adjust: func(fn *manifest.Function) { fn.Priority = checkoutPriority },
		})
	tr.Deploy(report)
	tr.Deploy(checkout)
	return tr
}

func TestCheckoutGetsRoomThatAReportHasFilled(t *testing.T) {
	for name, test := range map[string]struct{ priority, gets, canaryPercent int }{
		"an equal gets half":                {0, sharedRoom / 2, 0},
		"a higher one gets all but the min": {10, sharedRoom - reportMinimum, 0},
		"also from a report with a canary":  {10, sharedRoom - reportMinimum, 30},
	} {
		t.Run(name, func(t *testing.T) {
			tr := reportAndCheckout(t, test.priority)
			if test.canaryPercent > 0 {
				tr.DeployShare(report, int32(test.canaryPercent))
			}
			readers := tr.Offer(report, 30)
			tr.AwaitInstances(report, sharedRoom)

			buyers := tr.Offer(checkout, 200)
			tr.AwaitInstances(checkout, test.gets)
			tr.AwaitInstances(report, sharedRoom-test.gets)
			buyers.AwaitGood(100)
			buyers.Stop()

			for ending, count := range readers.Stop().Endings() {
				if ending != trial.Correct && ending != "overloaded" {
					t.Errorf("%d reports ended as %s", count, ending)
				}
			}
			gaveWay := func(e check.NodeEvent) bool { return e.Event.Function == report && e.Event.Reason == allot.GaveWay }
			if !slices.ContainsFunc(tr.Events(event.InstanceGone), gaveWay) {
				t.Error("none of the report's instances is said to have made way")
			}
			explains := func(e check.NodeEvent) bool { return strings.Contains(e.Event.Reason, "checkout has priority") }
			if !slices.ContainsFunc(tr.Events(event.Allotted), explains) {
				t.Error("no planner has said how it divided the room")
			}
		})
	}
}

func TestScaleRequestTakesALowerPrioritysHoldButNotItsMinimum(t *testing.T) {
	tr := reportAndCheckout(t, 10)
	tr.Scale(trial.Hold(report, sharedRoom))
	result := tr.TryScale(trial.Hold(checkout, sharedRoom))
	if result.Outcome == apiv1.OutcomeReady || result.Ready != sharedRoom-reportMinimum || !strings.Contains(result.Reason, "room") {
		t.Errorf("a request for all the room ended as %s with %d: %s", result.Outcome, result.Ready, result.Reason)
	}
	tr.AwaitInstances(report, reportMinimum)

	tr.Scale(trial.Hold(checkout, 0))
	tr.AwaitInstances(report, sharedRoom)
}
