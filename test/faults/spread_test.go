package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// All buyers come to one node, which has room for the whole quota.
func TestFunctionOutlivesTheNodeThatHadAllItsBuyers(t *testing.T) {
	const quota, service, busiest = 2, 100 * time.Millisecond, "s0-n0"
	for name, sites := range map[string][]int{"one site": {3}, "two sites": {2, 2}, "sites that are a single node": {1, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			cluster := fleet(sites...)
			cluster.Args = append(cluster.Args, "--room=8")
			tr := start(t, cluster, trial.Function{Name: checkout, Quota: quota, Service: service, Deadline: time.Second})
			tr.Deploy(checkout, busiest)
			buyers := tr.Offer(checkout, 2*quota/service.Seconds(), busiest)
			buyers.AwaitGood(50)
			clustertest.Eventually(t, func() error {
				all := tr.Instances(checkout)
				if len(all) != quota || !slices.ContainsFunc(all, func(i *apiv1.Instance) bool { return i.Ready && i.Node != busiest }) {
					return fmt.Errorf("the whole quota should run, and not on one node: %v", all)
				}
				return nil
			})
			tr.Kill(busiest)
			buyers.Stop()
			tr.Offer(checkout, 5, tr.Names()[1:]...).AwaitGood(10)
		})
	}
}
