package sim

import (
	"context"
	"errors"
	"math"

	"github.com/forktree/forktree/internal/lab/report"
)

const (
	// closeEnough is in points of the cores' time. Near full cores, five points can make ten times the loss.
	closeEnough = 1
	mostFitRuns = 4
)

// FitFleet returns o's costs for the machines of a real fleet's run of o's scenario. Each node keeps the cores that its host
// did not withhold. All speeds are then scaled, by simulating the run a few times, until the cores are as busy as they were.
// It uses none of the run's losses or times, which are what is to be predicted.
func FitFleet(ctx context.Context, o Options, real *report.Report) (Costs, error) {
	if real.Scenario != o.Scenario.Name || real.Host.WorkedPct <= 0 || len(real.Host.Nodes) == 0 {
		return o.Costs, errors.New("the report must be of a fleet's run of this scenario, merged by this version")
	}
	given := o.Costs
	o.Trace, o.Events, o.Costs.FleetRun = nil, nil, true
	for scale, runs := 1.0, 1; ; runs++ {
		o.Costs.Machines = Machines{}
		for _, n := range o.Scenario.Fleet.Nodes() {
			h := given.hardwareOf(n.Name)
			if w := real.Host.Nodes[n.Name]; w.Cores > 0 {
				h.Cores = w.Cores * max(0.01, 1-w.WithheldPct/100)
			}
			h.Speed *= scale
			o.Costs.Machines[n.Name] = h
		}
		if runs > mostFitRuns {
			return o.Costs, nil
		}
		simulated, err := Run(ctx, o)
		if err != nil || math.Abs(simulated.Host.CPUPct-real.Host.WorkedPct) <= closeEnough {
			return o.Costs, err
		}
		scale *= simulated.Host.CPUPct / real.Host.WorkedPct
	}
}
