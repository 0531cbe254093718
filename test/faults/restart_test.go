package faults_test

import (
	"os"
	"testing"

	"github.com/forktree/forktree/internal/lab/trial"
)

func TestNodesThatRestartWithoutEtcdForwardAndUseNoRight(t *testing.T) {
	const quota = 18
	tr := start(t, fleet(2, 2, 2), trial.Function{Name: checkout, Quota: quota})
	tr.Deploy(checkout)
	tr.Scale(trial.Hold(checkout, quota, tr.Names()...))
	steady := tr.Offer(checkout, 20, "s0-n0")
	resume := stopEtcd(t, tr)

	restarted := holdingRights(t, tr, "s1-n1", "s2-n1")
	for i, name := range restarted {
		restart := tr.Kill(name)
		if emptyDisk := i == 1; emptyDisk {
			os.RemoveAll(tr.Node(name).Dir())
		}
		restart()
		buyers := tr.Offer(checkout, 50, name)
		buyers.AwaitGood(50)
		buyers.StopLossless()
	}
	for _, name := range restarted {
		if s := tr.Status(name); !s.Unconfirmed || len(s.Instances) > 0 || s.Functions[checkout].Rights > 0 {
			t.Errorf("without etcd, %s has %v", name, s)
		}
	}
	steady.StopLossless()

	resume()
	tr.Scale(trial.Hold(checkout, quota, tr.Names()...))
}

func TestNodeThatRestartsWithoutEtcdServesTheReleaseThatItMissed(t *testing.T) {
	const sleeper = "s1-n1"
	tr := start(t, fleet(2, 2, 1), trial.Function{Name: checkout, Quota: 10})
	tr.Deploy(checkout, sleeper) // so its disk holds the old snapshot
	tr.Scale(trial.Hold(checkout, 4, "s0-n0", sleeper))
	restart := tr.Kill(sleeper)

	newer := tr.Deploy(checkout, "s0-n0")
	tr.Scale(trial.Hold(checkout, 2, "s0-n0"))
	awaitSnapshot(t, tr, newer.Snapshot, 2)
	defer stopEtcd(t, tr)()
	restart()

	buyers := tr.Offer(checkout, 20, sleeper)
	buyers.AwaitGood(20)
	for _, r := range buyers.StopLossless() {
		if r.Snapshot != newer.Snapshot {
			t.Fatalf("an answer came from another snapshot than %s: %+v", newer.Snapshot, r)
		}
	}
}
