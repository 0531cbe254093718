package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/plan/spill"
	"github.com/forktree/forktree/internal/plan/tuning"
)

func (c *census) match(load, capacity func(*counted) float64) ([]spill.Site, []spill.Flow) {
	sites := make([]spill.Site, len(c.counted))
	for i, s := range c.counted {
		sites[i] = spill.Site{Load: load(s), Capacity: tuning.Utilization * capacity(s)}
	}
	return sites, spill.Match(sites, func(from, to int) time.Duration {
		return c.Map.distances[c.counted[from].index][c.counted[to].index]
	})
}

func (s *counted) busy(ahead, service time.Duration) float64 {
	return s.Entry.Forecast(ahead) * cmp.Or(service, tuning.UnknownService).Seconds()
}

// planCapacity works out what each site will have to carry once the forecast
// has come true.
func (c *census) planCapacity() {
	if !c.policy.Automatic() {
		return
	}
	soon := func(s *counted) float64 { return s.busy(cmp.Or(s.Lookahead, time.Second), c.calmService) }
	forecast := 1e-9
	for _, s := range c.counted {
		forecast += soon(s)
	}
	scale := min(1, tuning.Utilization*float64(c.outlook.FleetHeld)/forecast)

	// Rights follow the demand if the ledger is up, and stay put if it is not.
	// Be ready for either.
	for _, capacity := range []func(*counted) float64{
		func(s *counted) float64 { return float64(min(s.Room, s.Rights)) },
		func(s *counted) float64 { return float64(s.Room) },
	} {
		sites, flows := c.match(func(s *counted) float64 { return scale * soon(s) }, capacity)
		for _, flow := range flows {
			sites[flow.To].Load += flow.Load
		}
		for i, s := range c.counted {
			carried := min(sites[i].Load, sites[i].Capacity)
			s.plan.Prepare = max(s.plan.Prepare, int(math.Ceil(carried/tuning.Utilization)))
			s.load = carried
		}
	}
}

// spillNow matches the present excess with the present capacity.
func (c *census) spillNow() []spill.Flow {
	load := func(s *counted) float64 {
		return s.Entry.Sub(s.Awaited).Forecast(2*tuning.FleetPeriod) * cmp.Or(c.outlook.Service, tuning.UnknownService).Seconds()
	}
	capacity := func(s *counted) float64 {
		return s.Capacity * c.fn.Derating() * plan.RelativeSpeed(s.Service, c.outlook.Service)
	}
	_, flows := c.match(load, capacity)
	return flows
}

// planSpill tells each site where its excess should go now. The nearest others
// are listed with next to no weight, so that connections open early.
func (c *census) planSpill() {
	offer := func(from, to *counted, weight float64) {
		listed := func(s route.Site) bool { return s.Nodes[0] == to.Serving[0] }
		if len(to.Serving) > 0 && !slices.ContainsFunc(from.plan.Spill, listed) {
			from.plan.Spill = append(from.plan.Spill, route.Site{
				Nodes: to.Serving, Weight: weight, RoundTrip: c.Map.roundTrips[from.index][to.index], Free: to.Free, Unused: to.Unused,
			})
		}
	}
	for _, flow := range c.spillNow() {
		offer(c.counted[flow.From], c.counted[flow.To], flow.Load)
	}
	byIndex := make([]*counted, len(c.Sites))
	expecting := len(c.imports) > 0
	for _, s := range c.counted {
		byIndex[s.index] = s
		expecting = expecting || len(s.Arriving) > 0
	}
	for _, s := range c.counted {
		s.plan.Expecting = expecting
		left := tuning.StandbySites
		for _, near := range c.Map.nearest[s.index] {
			if to := byIndex[near]; to != nil && len(to.Serving) > 0 {
				offer(s, to, route.Standby)
				if left--; left == 0 {
					break
				}
			}
		}
	}
}
