package faults_test

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/trial"
)

func TestCanaryGetsNoMoreThanItsShareAtAFullQuota(t *testing.T) {
	const (
		quota, service = 16, 50 * time.Millisecond
		capacity       = quota * float64(time.Second) / float64(service)
	)
	tr := start(t, fleet(2, 2), trial.Function{Name: checkout, Quota: quota, Service: service, Deadline: time.Second})
	stable := tr.Deploy(checkout)
	tr.Scale(trial.Hold(checkout, quota, tr.Names()...))
	canary := tr.DeployShare(checkout, 1)
	awaitRevisions(t, tr, stable, canary)
	for _, load := range []float64{0.85, 1.5} {
		buyers := tr.Offer(checkout, load*capacity)
		buyers.AwaitGood(2500)
		records, took := buyers.Stop(), 0
		for _, r := range records {
			if r.Snapshot == canary.Snapshot {
				took++
			}
		}
		share := 100 * float64(took) / float64(records.Endings()[trial.Correct])
		t.Logf("at %.0f%% of capacity the canary gave %.2f%% of the answers: %v", 100*load, share, records.Endings())
		if share == 0 || share > 1.5 {
			t.Error("it should give some, and at most 1.5%")
		}
	}
}
