package sim

import (
	"fmt"
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
)

func TestAFullQuotaIsFullyUsed(t *testing.T) {
	for _, name := range []string{"varied/full-quota-1.2x", "varied/full-quota-3x"} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				o := options(t, name, policy.Default)
				o.Scenario.Seed = seed + 1
				f, from, to := o.Scenario.Functions[0], o.Scenario.Score.From, o.Scenario.Score.To
				got := run(t, o).Functions[f.Name]
				possible := float64(f.Quota) * float64(to-from) / float64(f.Service)
				if used := float64(got.Good) / possible; used < 0.93 || got.Late > got.Good/1000 {
					t.Errorf("timely answers were %.1f%% of what the quota could give, and %d were late", 100*used, got.Late)
				}
			})
		}
	}
}
