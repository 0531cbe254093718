package sim

import (
	"math"
	"testing"

	"github.com/forktree/forktree/internal/lab/report"
)

func TestFitFleetFindsTheMachinesSpeedAndWithheldTime(t *testing.T) {
	o := market{sites: "[2]", room: 16, seconds: 8, functions: []stall{{name: "shop", quota: 32, serviceMS: 5, rps: 1500}}}.world(t).Options
	slow := o
	slow.Costs.Speed, slow.Costs.Cores, slow.Costs.Machines = 0.6, 2, Machines{"s0-n1": {Cores: 1.5}}
	real := run(t, slow)
	real.Host.WorkedPct, real.Host.Nodes = real.Host.CPUPct, map[string]report.NodeWork{"s0-n0": {Cores: 2}, "s0-n1": {Cores: 2, WithheldPct: 25}}
	costs, err := FitFleet(t.Context(), o, real)
	if got := costs.Machines["s0-n1"]; err != nil || got.Cores != 1.5 || math.Abs(got.Speed-0.6) > 0.03 {
		t.Errorf("got %+v, %v; want 1.5 cores of speed 0.6", got, err)
	}
}
