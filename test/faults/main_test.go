// Package faults_test strikes clusters of real processes while they are under
// load. Package trial has the checker judge every test against all the
// promises; what a test asserts itself comes on top of that.
package faults_test

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const checkout = "checkout"

// fleet has modelled links, so that it can be partitioned.
func fleet(sites ...int) local.Config {
	return local.Config{Sites: sites, Links: &linkmodel.Spec{
		SiteMbit: 2000, NodeMbit: 2000, NodeRTT: 200 * time.Microsecond,
		SiteRTT: func(string, string) time.Duration { return 10 * time.Millisecond },
	}}
}

const noStandby = "--reserve-mb=0"

// withoutStandby is for tests of how an image gets to a node. Standby would bring it there by itself, 3 s after the deploy.
func withoutStandby(cluster local.Config) local.Config {
	cluster.Args = append(cluster.Args, noStandby)
	return cluster
}

func start(t *testing.T, cluster local.Config, functions ...trial.Function) *trial.Trial {
	t.Helper()
	t.Parallel()
	return trial.Start(t, trial.Config{Config: cluster, Standby: standby(t), Functions: functions})
}

// saturated returns a cluster with a full quota and twice the load that this
// can serve, so that every planner wants every right that it can get.
func saturated(t *testing.T, cluster local.Config, quota int) (*trial.Trial, *trial.Load) {
	t.Helper()
	const service = 100 * time.Millisecond
	tr := start(t, cluster, trial.Function{Name: checkout, Quota: quota, Service: service, Deadline: time.Second})
	tr.Deploy(checkout)
	buyers := tr.Offer(checkout, 2*float64(quota)/service.Seconds())
	tr.AwaitInstances(checkout, quota)
	buyers.AwaitGood(50)
	return tr, buyers
}
