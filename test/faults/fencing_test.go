package faults_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const fencedQuota, fencedService = 12, 100 * time.Millisecond

// withFencing returns a cluster in which every node runs its share of the quota.
func withFencing(t *testing.T, cluster local.Config) *trial.Trial {
	t.Parallel()
	tr := trial.Start(t, trial.Config{Config: cluster, Standby: standby(t), Fencing: true, Functions: []trial.Function{
		{Name: checkout, Quota: fencedQuota, Service: fencedService, Deadline: time.Second},
	}})
	tr.Deploy(checkout)
	tr.Scale(trial.Hold(checkout, fencedQuota, tr.Names()...))
	return tr
}

// overload offers twice what the quota can serve.
func overload(tr *trial.Trial, nodes ...string) *trial.Load {
	return tr.Offer(checkout, 2*fencedQuota/fencedService.Seconds(), nodes...)
}

func holdingRights(t *testing.T, tr *trial.Trial, nodes ...string) []string {
	t.Helper()
	for _, node := range nodes {
		if tr.Status(node).Functions[checkout].GetRights() == 0 {
			t.Fatalf("%s holds no right, so the test would show nothing", node)
		}
	}
	return nodes
}

func TestDeadNodesAreFencedAndRejoinWithNoRights(t *testing.T) {
	tr := withFencing(t, fleet(2, 2, 2))
	buyers := overload(tr)
	buyers.AwaitGood(50)
	dead := holdingRights(t, tr, "s0-n0", "s1-n1") // a voter that crashes, and a node that freezes
	crashOver, freezeOver := tr.Struck(check.Kill, dead[0]), tr.Struck(check.Pause, dead[1])
	if err := errors.Join(tr.Node(dead[0]).Kill(), tr.Node(dead[1]).Pause()); err != nil {
		t.Fatal(err)
	}

	living := slices.DeleteFunc(tr.Names(), func(name string) bool { return slices.Contains(dead, name) })
	tr.Scale(trial.Hold(checkout, 0), living[0])
	tr.AwaitInstances(checkout, fencedQuota)
	status, err := tr.Client(living[0]).Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range status.Members {
		if m.Fenced != slices.Contains(dead, m.Name) || len(status.Stranded) > 0 {
			t.Fatalf("%v were powered off, and status has %v and %v", tr.PoweredOff(), m, status.Stranded)
		}
	}

	// The checker would see the quota exceeded if they came back with their old rights.
	crashOver()
	freezeOver()
	tr.PowerOn(dead[1])
	tr.PowerOn(dead[0])
	buyers.AwaitGood(100)
	buyers.Stop()
	tr.Scale(trial.Hold(checkout, fencedQuota, tr.Names()...))
}

func awaitSpared(t *testing.T, tr *trial.Trial, node, because string) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		if off := tr.PoweredOff(); len(off) > 0 {
			t.Fatalf("%v were powered off", off)
		}
		if !slices.ContainsFunc(tr.Events(event.NotFenced), func(e check.NodeEvent) bool {
			return e.Event.Node == node && strings.Contains(e.Event.Reason, because)
		}) {
			return fmt.Errorf("no event says that %s was spared because %q", node, because)
		}
		return nil
	})
}

// longSilence is ample for a node to be fenced, if it wrongly were.
const longSilence = 2*fencing.DefaultPatience + time.Second

func TestSiteThatMayStillBeSellingIsNotFenced(t *testing.T) {
	tr := withFencing(t, fleet(2, 2, 2))
	site := holdingRights(t, tr, tr.Names("s2")...)
	buyers := overload(tr, tr.Names("s0")...)

	heal := tr.Partition(false, site...)
	awaitSpared(t, tr, site[1], "still answers buyers")
	time.Sleep(longSilence)
	tr.Offer(checkout, 10, site...).AwaitGood(5)

	// To the others, a site whose gateways are cut off too looks like this.
	resume := []func(){tr.Pause(site[0]), tr.Pause(site[1])}
	awaitSpared(t, tr, site[1], "may be cut off")
	resume[0]()
	resume[1]()
	heal()
	buyers.AwaitGood(50)
	if off := tr.PoweredOff(); len(off) > 0 {
		t.Errorf("%v were powered off", off)
	}
}

func TestFencingWaitsForDemandAndForEtcd(t *testing.T) {
	tr := withFencing(t, fleet(2, 2, 2))
	tr.Scale(trial.Hold(checkout, 6, tr.Names()...))
	dead := holdingRights(t, tr, "s1-n1")
	tr.Offer(checkout, 5, "s0-n0").AwaitGood(5)
	tr.Kill(dead...)
	time.Sleep(longSilence)
	if off := tr.PoweredOff(); len(off) > 0 {
		t.Fatalf("%v were powered off with no demand for their rights", off)
	}

	resume := stopEtcd(t, tr)
	buyers := overload(tr, tr.Names("s0")...)
	time.Sleep(longSilence)
	if off := tr.PoweredOff(); len(off) > 0 {
		t.Fatalf("%v were powered off without etcd", off)
	}
	resume()
	clustertest.Eventually(t, func() error {
		if !slices.ContainsFunc(tr.Events(event.Fenced), func(e check.NodeEvent) bool { return e.Event.Node == dead[0] }) {
			return fmt.Errorf("%s has not been fenced", dead[0])
		}
		return nil
	})
	tr.Scale(&apiv1.ScaleRequest{Function: checkout, Instances: fencedQuota})
	buyers.AwaitGood(50)
}

// Each gateway listens where only a balancer would look for it, and the other nodes do not.
func TestNodeThatOnlyItsBalancerReachesIsSpared(t *testing.T) {
	cluster := fleet(4)
	cluster.Args = []string{"--advertise=127.0.0.1"}
	cluster.Customize = func(node *local.NodeSpec) {
		node.GatewayAddr = strings.Replace(node.GatewayAddr, "127.0.0.1", "127.0.0.2", 1)
	}
	tr := withFencing(t, cluster)
	selling := holdingRights(t, tr, "s0-n3")
	overload(tr, "s0-n0")
	heal := tr.Partition(false, selling...)
	awaitSpared(t, tr, selling[0], "has seen its gateway")
	heal()
}

// The lead's side has etcd's quorum and a witness, but is no more than half of the fleet.
func TestLeadThatReachesFewMembersPowersNothingOff(t *testing.T) {
	tr := withFencing(t, fleet(6))
	silent := holdingRights(t, tr, "s0-n3", "s0-n4", "s0-n5")
	overload(tr, "s0-n0")
	var resumes []func()
	for _, node := range silent {
		resumes = append(resumes, tr.Pause(node))
	}
	awaitSpared(t, tr, silent[0], "may be cut off itself")
	for _, resume := range resumes {
		resume()
	}
}
