package faults_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/telemetry/event"
)

const minimumUnderLoad, askedBesideIt = 8, 5

// overloadedMinimum starts a function whose buyers keep its whole quota busy.
func overloadedMinimum(t *testing.T, quota int) *trial.Trial {
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: quota, Service: 100 * time.Millisecond, Adjust: func(fn *manifest.Function) { fn.Min = minimumUnderLoad }})
	tr.Deploy(checkout)
	tr.AwaitInstances(checkout, minimumUnderLoad)
	tr.Offer(checkout, 200, tr.Names()...).AwaitGood(100)
	return tr
}

// One right beyond the minimum is enough, since each named instance frees the next.
func TestNamedNodeGetsRightsThatAMinimumUsesElsewhere(t *testing.T) {
	tr := overloadedMinimum(t, minimumUnderLoad+1)
	if result := tr.TryScale(trial.Hold(checkout, askedBesideIt, "s0-n1")); result.Outcome != apiv1.OutcomeReady {
		t.Errorf("%d of %d were ready: %s", result.Ready, askedBesideIt, result.Reason)
	}
}

func TestNamedNodeTakesNoInstanceFromAMinimumThatFillsTheQuota(t *testing.T) {
	tr := overloadedMinimum(t, minimumUnderLoad)
	emptiest := slices.MinFunc(tr.Names(), func(a, b string) int { return len(tr.Instances(checkout, a)) - len(tr.Instances(checkout, b)) })
	asked := time.Now()
	if result := tr.TryScale(trial.Hold(checkout, askedBesideIt, emptiest)); !strings.Contains(result.Reason, "`min`") {
		t.Errorf("the request ended as %s with %d: %s", result.Outcome, result.Ready, result.Reason)
	}
	for _, gone := range tr.Events(event.InstanceGone) {
		if gone.Event.Time.After(asked) && gone.Event.Reason == "no longer needed" {
			t.Errorf("%s ended an instance of the minimum", gone.Node)
		}
	}
}
