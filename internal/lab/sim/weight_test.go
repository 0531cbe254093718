package sim

import (
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
)

// Without weights this seed loses 5%.
func TestStarvedNodesShedTheirBuyers(t *testing.T) {
	o := options(t, "hard/starved-16", policy.Default)
	o.Standby, o.Scenario.Seed = policy.StandbyOn, 1
	if r := run(t, o); r.LostPct > 0.5 {
		t.Errorf("%.2f%% were lost", r.LostPct)
	}
}
