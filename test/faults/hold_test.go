package faults_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// The hold fills the quota, so no instance can have a successor, and none may go.
// A node that has lost its planner plans for itself, and when it is back in touch
// the lead hears two planners from its site.
func TestHeldInstancesOutlastChangesOfPlanner(t *testing.T) {
	const quota = 12
	tr := start(t, fleet(3, 3), trial.Function{Name: checkout, Quota: quota})
	tr.Deploy(checkout)
	tr.Scale(trial.Hold(checkout, quota))
	instances := func() (ids []string) {
		tr.AwaitInstances(checkout, quota)
		for _, in := range tr.Instances(checkout) {
			ids = append(ids, in.Id)
		}
		return slices.Sorted(slices.Values(ids))
	}
	held := instances()

	for _, site := range []string{"s1", "s0", "s1", "s0"} {
		heal := tr.Partition(false, tr.Names(site)[1:]...)
		awaitPlanners(t, tr, site, 2)
		heal()
		awaitPlanners(t, tr, site, 1)

		resume := tr.Pause(site + "-n0")
		clustertest.Eventually(t, func() error {
			if planner := tr.Status(site + "-n2").GetPlanner(); planner == site+"-n0" {
				return fmt.Errorf("the frozen %s still plans", planner)
			}
			return nil
		})
		resume()
		awaitPlanners(t, tr, site, 1)
	}
	if now := instances(); !slices.Equal(now, held) {
		t.Errorf("the held instances were\n%v, and are now\n%v", held, now)
	}
}
