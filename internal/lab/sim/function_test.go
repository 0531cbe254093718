package sim

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

func onSale(t *testing.T, change func(*scenario.Function)) *report.Function {
	o := options(t, "onsale-16", policy.Default)
	o.Standby = policy.StandbyOn
	change(&o.Scenario.Functions[0])
	return run(t, o).Functions["checkout"]
}

func TestConcurrencyLetsFewInstancesCarryTheLoad(t *testing.T) {
	one := onSale(t, func(f *scenario.Function) { f.Quota = 24 })
	eight := onSale(t, func(f *scenario.Function) { f.Quota, f.Concurrency = 24, 8 })
	if one.LostPct < 30 || eight.LostPct > 1 {
		t.Errorf("24 instances lost %.2f%% with one request each, and %.2f%% with eight", one.LostPct, eight.LostPct)
	}
}

func TestEachFunctionHasTheCostsOfItsRuntime(t *testing.T) {
	wasm := onSale(t, func(*scenario.Function) {})
	java := onSale(t, func(f *scenario.Function) { f.Runtime = scenario.RuntimeJava })
	if java.P50MS <= wasm.P50MS {
		t.Errorf("the median is %v ms in Java, and %v ms in Go", java.P50MS, wasm.P50MS)
	}
}

func TestComputingTakesCoresWhereWaitingDoesNot(t *testing.T) {
	lostWith := func(compute time.Duration) float64 {
		o := market{sites: "[2]", room: 16, seconds: 10, functions: []stall{{name: "shop", quota: 32, serviceMS: 20, rps: 400}}}.world(t).Options
		o.Costs.Cores, o.Scenario.Functions[0].Compute = 1, compute
		w := newWorld(o)
		if err := w.play(t.Context()); err != nil {
			t.Fatal(err)
		}
		return w.report().Functions["shop"].LostPct
	}
	if waiting, computing := lostWith(0), lostWith(20*time.Millisecond); waiting > 25 || computing < 70 {
		t.Errorf("two cores lost %.1f%% of buyers who wait, and %.1f%% of those who need eight cores", waiting, computing)
	}
}
