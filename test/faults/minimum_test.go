package faults_test

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
)

func TestNamedNodeGetsRightsThatAMinimumUsesElsewhere(t *testing.T) {
	const quota, asked = 8, 5
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: quota, Service: 100 * time.Millisecond, Adjust: func(fn *manifest.Function) { fn.Min = quota }})
	tr.Deploy(checkout)
	tr.AwaitInstances(checkout, quota)
	tr.Offer(checkout, 200, tr.Names()...).AwaitGood(100)
	if result := tr.TryScale(trial.Hold(checkout, asked, "s0-n1")); result.Outcome != apiv1.OutcomeReady {
		t.Errorf("%d of %d were ready: %s", result.Ready, asked, result.Reason)
	}
}
