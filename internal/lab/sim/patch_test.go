package sim

import (
	"testing"

	"github.com/forktree/forktree/internal/lab/policy"
)

func TestReleasesJustBeforeTheRampAndAtThePeakCostNoBuyer(t *testing.T) {
	t.Parallel()
	s := load(t, "../../../scenarios/reprice-16.yaml")
	got := run(t, Options{Scenario: s, Policy: policy.All()[0], Costs: FleetCosts(), Standby: policy.StandbyOn}).Functions["checkout"]
	if got.Good != got.Offered || got.StagedImages != 16 {
		t.Errorf("%d of %d buyers were served, and %d nodes had the image as the ramp began", got.Good, got.Offered, got.StagedImages)
	}
}
