package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/purchase"
)

// mostTurns is how many buyers' order is judged. Of more, it is an even sample's.
const mostTurns = 250_000

func newPurchases(f scenario.Function) *purchase.Tally {
	if f.Traffic.Purchase.Steps == 0 {
		return nil
	}
	return purchase.NewTally(f.Traffic.Total(), mostTurns)
}

// scorePurchases takes a function's capacity to be that of its quota, or of the room on the nodes that are up if that is less.
// So rights that a dead site has stranded count as unused, if the others have room for them.
func scorePurchases(s *scenario.Scenario, f scenario.Function, t *purchase.Tally, outages Outages) *purchase.Result {
	if t == nil {
		return nil
	}
	return t.Score(f.Traffic.Purchase, func(at time.Duration) float64 {
		up := s.Fleet.NodeCount()
		for _, spells := range outages {
			if slices.ContainsFunc(spells, func(down scenario.Window) bool { return down.Contains(at) }) {
				up--
			}
		}
		return float64(min(f.Quota, up*s.Fleet.InstancesPerNode)*f.Lanes()) / (f.Service + f.Payment).Seconds()
	})
}

func (f *Function) purchaseFigures() []figure {
	p := f.Purchases
	if p == nil {
		return nil
	}
	return []figure{
		{"buyers: waited / got in / bought", plot.Grouped(p.Waited) + " / " + plot.Grouped(p.Admitted) + " / " + plot.Grouped(p.Bought)},
		{"in order: all / neighbours", plot.Percent(p.InOrderPct) + " / " + plot.Percent(p.NeighboursInOrderPct)},
		{"once in: refused / failed / moved", plot.Grouped(p.RefusedOnceIn) + " / " + plot.Grouped(p.FailedOnceIn) + " / " + plot.Grouped(p.Moved)},
		{"capacity used while they waited", optional(p.CapacityUsedPct, "%")},
		{"wait: p50 / p99", fmt.Sprintf("%.1f / %.1f s", p.WaitP50S, p.WaitP99S)},
		{"most waiting / polls", plot.Grouped(p.MostWaiting) + " / " + plot.Grouped(p.Polls)},
	}
}
