package faults_test

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
)

// The lost node runs half of the instances, so it holds half of the rights.
func TestQuotaThatIsSetHoldsThoughANodeIsLost(t *testing.T) {
	const lost, via, raised, lowered = "s1-n0", "s0-n0", 8, 6
	for name, strike := range map[string]func(*trial.Trial) (mend func()){
		"paused":  func(tr *trial.Trial) func() { return tr.Pause(lost) },
		"cut off": func(tr *trial.Trial) func() { return tr.Partition(false, lost) },
		"dead":    func(tr *trial.Trial) func() { return tr.Kill(lost) },
	} {
		t.Run(name, func(t *testing.T) {
			tr := start(t, fleet(3, 1), trial.Function{Name: checkout, Quota: raised, Adjust: func(fn *manifest.Function) { fn.Quota = 2 }})
			set := func(quota int64) (*apiv1.Function, error) {
				return tr.Client(via).Set(t.Context(), &apiv1.SetRequest{Function: checkout, Quota: &quota})
			}
			tr.Deploy(checkout, via)
			if _, err := set(raised); err != nil {
				t.Fatal(err)
			}
			tr.Scale(trial.Hold(checkout, raised, lost, via))
			buyers := tr.Offer(checkout, 40, via)
			buyers.AwaitGood(20)

			mend := strike(tr)
			_, err := set(raised / 2)
			if err == nil || !strings.Contains(err.Error(), "nothing was changed") || !strings.Contains(err.Error(), lost) {
				t.Fatalf("a quota that the lost node would fill: %v", err)
			}
			fn, err := set(lowered)
			reached := time.Now()
			if err != nil || fn.Minted != lowered || fn.Generation != 1 || !strings.Contains(strings.Join(fn.Warnings, "\n"), lost) {
				t.Fatalf("a quota that the others can make room for: %v, %v", fn, err)
			}
			buyers.AwaitGood(20)
			mend()
			buyers.AwaitGood(40)
			if peak := tr.Verdict().Instances[checkout].Peak(reached, time.Now()); peak > lowered {
				t.Errorf("%d instances ran after the command had said that a quota of %d holds", peak, lowered)
			}
		})
	}
}
