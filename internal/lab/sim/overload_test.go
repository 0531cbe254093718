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

// Each bound is a little above the share that the quota or the link leaves unserved, and far below what long queues lose.
func TestTooMuchLoadCostsOnlyTheExcess(t *testing.T) {
	for name, mostLost := range map[string]map[string]float64{
		"shop-many-lanes-16": {"checkout": 7.5},
		"retry-storm-12":     {"checkout": 50},
		"shared-callee-8":    {"orders": 0.5, "crawl": 74},
		"slow-uplink-12":     {"checkout": 13},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := options(t, "hard/"+name, policy.Default)
			o.Standby = policy.StandbyOn
			r := run(t, o)
			for function, most := range mostLost {
				got := r.Functions[function]
				if lost := 100 - 100*float64(got.Good)/float64(got.Offered); lost > most || got.Late > got.Offered/50 {
					t.Errorf("%s lost %.1f%%, and %d of %d were late", function, lost, got.Late, got.Offered)
				}
			}
		})
	}
}
