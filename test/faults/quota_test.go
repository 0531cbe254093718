package faults_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func awaitPlanners(t *testing.T, tr *trial.Trial, site string, want int) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		planners := map[string]bool{}
		for _, node := range tr.Names(site) {
			planners[tr.Status(node).Planner] = true
		}
		if len(planners) != want {
			return fmt.Errorf("the planners of %s are %v; want %d", site, planners, want)
		}
		return nil
	})
}

// askEverywhere has each node ask at once for the whole quota, all on itself.
func askEverywhere(tr *trial.Trial, quota int, nodes ...string) {
	var all sync.WaitGroup
	for _, node := range nodes {
		all.Go(func() { tr.TryScale(trial.Hold(checkout, quota, node), node) })
	}
	all.Wait()
}

func TestQuotaHoldsWithTwoPlannersInOneSite(t *testing.T) {
	const quota = 8
	tr, buyers := saturated(t, fleet(6), quota)
	// The first cut leaves etcd's quorum with the old planner, the second with the new.
	for _, side := range [][]string{{"s0-n3", "s0-n4", "s0-n5"}, {"s0-n0", "s0-n5"}} {
		heal := tr.Partition(false, side...)
		awaitPlanners(t, tr, "s0", 2)
		askEverywhere(tr, quota, "s0-n1", "s0-n5")
		buyers.AwaitGood(100)
		heal()
		awaitPlanners(t, tr, "s0", 1)
	}
	tr.Scale(trial.Hold(checkout, quota))
}

func TestQuotaHoldsThroughOneWayPartitions(t *testing.T) {
	const quota = 8
	tr, buyers := saturated(t, fleet(3, 3), quota)
	for _, mute := range [][]string{
		{"s0-n0"},                            // the lead planner
		{"s1-n2"},                            // a plain member
		tr.Names("s1"),                       // a site
		{"s0-n1", "s0-n2", "s1-n1", "s1-n2"}, // all but the planners, who go deaf
	} {
		heal := tr.Partition(true, mute...)
		askEverywhere(tr, quota, "s0-n2", "s1-n2")
		buyers.AwaitGood(50)
		heal()
	}
	tr.Scale(trial.Hold(checkout, quota))
}

// Demand moves away from a frozen node, and the others want its rights badly.
// Its processes still count, so they must not get them.
func TestFrozenNodeWakesWithOldRightsAtAFullQuota(t *testing.T) {
	const quota = 10
	tr, buyers := saturated(t, fleet(3, 2), quota)
	sleeper := slices.MaxFunc(tr.Names(), func(a, b string) int { return len(tr.Instances(checkout, a)) - len(tr.Instances(checkout, b)) })
	awake := slices.DeleteFunc(tr.Names(), func(n string) bool { return n == sleeper })

	resume := tr.Pause(sleeper)
	if result := tr.TryScale(trial.Hold(checkout, quota), awake[0]); result.Outcome != apiv1.OutcomeFailed {
		t.Errorf("the quota was filled again while %s held part of it: %v", sleeper, result)
	}
	newer := tr.Deploy(checkout, awake[0])
	buyers.AwaitGood(200)
	resume()
	awaitSnapshot(t, tr, newer.Snapshot, quota)
}

// Holds that jump between nodes keep rights on the move, and freezes and crashes
// catch their givers and takers at different moments.
func TestQuotaHoldsWhenNodesFailWhileRightsMove(t *testing.T) {
	const quota = 6
	tr := start(t, fleet(3, 2), trial.Function{Name: checkout, Quota: quota, Adjust: func(fn *manifest.Function) { fn.Idle = time.Second }})
	tr.Deploy(checkout)
	buyers := tr.Offer(checkout, 20, "s0-n0")
	from, to := "s0-n2", "s1-n1"
	for round := range 6 {
		var asking sync.WaitGroup
		asking.Go(func() { tr.TryScale(trial.Hold(checkout, quota-1, to), "s0-n0") })
		time.Sleep(time.Duration(100+150*round) * time.Millisecond)
		strike := tr.Pause
		if round%3 == 2 {
			strike = func(node string) func() { return tr.Kill(node) }
		}
		mend := strike([]string{from, to}[round/3])
		time.Sleep(700 * time.Millisecond)
		mend()
		asking.Wait()
		from, to = to, from
	}
	buyers.AwaitGood(20)
	tr.Scale(trial.Hold(checkout, quota)) // no right was lost, either
}

func awaitSnapshot(t *testing.T, tr *trial.Trial, snapshot string, instances int) {
	t.Helper()
	clustertest.Eventually(t, func() error {
		all := tr.Instances(checkout)
		current := slices.DeleteFunc(slices.Clone(all), func(i *apiv1.Instance) bool { return i.Snapshot != snapshot || !i.Ready })
		if len(current) != instances || len(all) != instances {
			return fmt.Errorf("%d of %d instances are ready on the newest snapshot; want %d", len(current), len(all), instances)
		}
		return nil
	})
}

func TestPublishMidSpikeAtAFullQuota(t *testing.T) {
	const quota = 8
	tr, buyers := saturated(t, fleet(3, 3), quota)
	tr.Deploy(checkout, "s1-n1")
	newest := tr.Deploy(checkout, "s0-n2") // while the one before is still spreading
	awaitSnapshot(t, tr, newest.Snapshot, quota)
	buyers.AwaitGood(100)

	records := buyers.Stop()
	if endings := records.Endings(); endings[trial.Correct]+endings["overloaded"] != len(records) {
		t.Errorf("a release may refuse requests at a full quota, but not fail any: %v", endings)
	}
	const enough = 10 * quota
	buyers = tr.Offer(checkout, 40)
	buyers.AwaitGood(enough)
	answers := map[string]int{}
	for _, r := range buyers.Stop() {
		if r.Snapshot != "" {
			answers[r.Snapshot]++
		}
	}
	if len(answers) != 1 || answers[newest.Snapshot] < enough {
		t.Errorf("the answers came from %v; want at least %d, all from snapshot %s", answers, enough, newest.Snapshot)
	}
}

func TestLoweredQuotaIsReachedAndKept(t *testing.T) {
	const before, after = 12, 4
	quota := before
	tr := start(t, fleet(3, 2), trial.Function{
		Name: checkout, Quota: before, Service: 100 * time.Millisecond, Deadline: time.Second,
		Adjust: func(fn *manifest.Function) { fn.Quota = quota },
	})
	tr.Deploy(checkout)
	// Left to the planners, the sleeper may have no rights, which tests nothing,
	// or the whole new quota, which nobody may take from it. This gives it two.
	tr.Scale(trial.Hold(checkout, before, tr.Names()...))
	buyers := tr.Offer(checkout, 200)
	buyers.AwaitGood(20)
	tr.Scale(trial.Hold(checkout, 0))
	tr.AwaitInstances(checkout, before)
	if rights := tr.Status("s0-n2").Functions[checkout].Rights; rights < 1 || rights >= after {
		t.Fatalf("the sleeper holds %d rights", rights)
	}

	// A node sleeps through the change, so the others must give up more than their share.
	resume := tr.Pause("s0-n2")
	quota = after
	lowered := tr.Deploy(checkout, "s0-n0")
	buyers.AwaitGood(20)
	resume()
	clustertest.Eventually(t, func() error {
		var rights int32
		for _, node := range tr.Names() {
			rights += tr.Status(node).Functions[checkout].Rights
		}
		if rights != after {
			return fmt.Errorf("the nodes hold %d rights", rights)
		}
		return nil
	})
	awaitSnapshot(t, tr, lowered.Snapshot, after)

	reached := time.Now()
	if result := tr.TryScale(trial.Hold(checkout, before)); result.Outcome != apiv1.OutcomeFailed {
		t.Errorf("scaling to the old quota: %v", result)
	}
	tr.Kill("s1-n1")()
	buyers.AwaitGood(100)
	if peak := tr.Verdict().Instances[checkout].Peak(reached, time.Now()); peak > after {
		t.Errorf("%d instances ran after the quota had come down to %d", peak, after)
	}
}

// lowerable returns a cluster under load in which the sleeper holds half of a
// quota of 12, and a way to set the quota of the next deploy.
func lowerable(t *testing.T, sleeper string) (tr *trial.Trial, buyers *trial.Load, quota *int) {
	const before = 12
	quota = new(before)
	tr = start(t, fleet(3, 2), trial.Function{Name: checkout, Quota: before, Adjust: func(fn *manifest.Function) { fn.Quota = *quota }})
	tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, before, sleeper, "s0-n0"))
	buyers = tr.Offer(checkout, 40, "s0-n0", "s0-n1")
	buyers.AwaitGood(20)
	if rights := tr.Status(sleeper).Functions[checkout].Rights; rights != before/2 {
		t.Fatalf("the sleeper holds %d rights", rights)
	}
	return tr, buyers, quota
}

func TestQuotaThatAFrozenNodeWouldFillIsRefused(t *testing.T) {
	const sleeper = "s1-n1"
	tr, buyers, quota := lowerable(t, sleeper)
	resume := tr.Pause(sleeper)
	for _, *quota = range []int{4, 6} {
		if _, err := tr.TryDeploy(checkout, "s0-n0"); err == nil || !strings.Contains(err.Error(), "nothing was published") || !strings.Contains(err.Error(), sleeper) {
			t.Fatalf("lowering the quota to %d: %v", *quota, err)
		}
		buyers.AwaitGood(40)
	}
	if f := published(t, tr); f.Generation != 1 || f.Quota != 12 || f.Minted != 12 {
		t.Errorf("the function has changed: %v", f)
	}
	resume()
	tr.Deploy(checkout, "s0-n0")
	buyers.AwaitGood(40)
}

func published(t *testing.T, tr *trial.Trial) *apiv1.Function {
	t.Helper()
	response, err := tr.Node("s0-n0").Client().Functions(t.Context(), &apiv1.FunctionsRequest{})
	if err != nil {
		t.Fatal(err)
	}
	return response.Functions[0]
}

// The node freezes after the deploy has found it well, and before it publishes.
func TestFunctionServesOnWhenANodeFreezesWhileItsQuotaIsLowered(t *testing.T) {
	const sleeper, after = "s1-n1", 4
	tr, buyers, quota := lowerable(t, sleeper)
	*quota = after
	const asking = "asking the nodes that hold rights"
	var resume func()
	asked := false
	_, err := tr.TryDeployWatched(checkout, func(step string) {
		if step == asking {
			asked = true
		} else if asked && resume == nil {
			resume = tr.Pause(sleeper)
		}
	}, "s0-n0")
	if err == nil || !strings.Contains(err.Error(), "is published, but") {
		t.Fatalf("the deploy should say that the quota has not come down: %v", err)
	}
	buyers.AwaitGood(40)
	if f := published(t, tr); f.Minted != 6+after {
		t.Errorf("%d rights exist; the nodes that answer should have come down to %d, beside the sleeper's 6", f.Minted, after)
	}
	// The newest revision has all the traffic already, so this changes nothing else.
	if _, err := tr.Client("s0-n0").SetTraffic(t.Context(), checkout, map[int32]int32{2: 100}); err == nil || !strings.Contains(err.Error(), "is recorded, but") {
		t.Errorf("a change of traffic should say that the quota has not come down: %v", err)
	}
	resume()
	clustertest.Eventually(t, func() error {
		if f := published(t, tr); f.Minted != after {
			return fmt.Errorf("%d rights exist", f.Minted)
		}
		return nil
	})
	buyers.AwaitGood(40)
}
