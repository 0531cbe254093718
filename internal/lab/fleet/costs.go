package fleet

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/lab/sim"
)

// A machine of speed 1 hashes and fills this many megabytes a second.
const unitHashMB, unitFillMB = 5000, 2400

// runCosts are the CPU times of a fleet run on a machine of speed 1. They were
// regressed from the CPU seconds and the counters of rented machines, and not
// from any loss; journal/decisions/simulator.md has the runs.
func runCosts() sim.Costs {
	const us = time.Microsecond
	c := sim.FleetCosts()
	c.FleetRun, c.WakeShare = true, 0.5
	c.BackgroundCores = 0.11 // the checker's watch, and the generator's clock
	c.GatewayCPU = 140 * us  // the generator included
	c.InstanceCPU, c.ForwardCPU = 360*us, 150*us
	c.SendMB, c.ReceiveMB, c.UnpackMB, c.FillMB = 1200*us, 650*us, 160*us, time.Second/unitFillMB
	return c
}

// Costs describes a probed fleet to the simulator. A machine with several
// probes gets their mean, and one with none is like the median machine.
func Costs(probes []Probe) (sim.Costs, error) {
	costs := runCosts()
	probes = slices.DeleteFunc(slices.Clone(probes), func(p Probe) bool {
		return p.HashMB == 0 || p.LocalCalls.Count == 0 || p.SiteCalls.Count == 0 || p.CrowdedCalls.Count == 0 || p.Streams.Mbit() == 0
	})
	if len(probes) == 0 {
		return costs, errors.New("no probe has all its steps; probe the fleet again with this version")
	}
	costs.NodeRTT = fromSeconds(median(column(probes, func(p Probe) float64 { return p.Near.RTTMS / 1000 })))
	byNode := map[string][]Probe{}
	for _, p := range probes {
		byNode[p.Node] = append(byNode[p.Node], p)
	}
	describe := describer(probes, costs.WakeShare)
	costs.Hardware, costs.Machines = describe(probes, median), map[string]sim.Hardware{}
	for node, own := range byNode {
		costs.Machines[node] = describe(own, mean)
	}
	var err error
	costs.SiteRTTs, err = siteRoundTrips(probes, costs.NodeRTT)
	return costs, err
}

// describer returns the function that sums up some of a fleet's probes as one machine.
func describer(fleet []Probe, wakeShare float64) func([]Probe, func([]float64) float64) sim.Hardware {
	// Timers are this coarse even where nothing holds a core back.
	timerMS := slices.Min(column(fleet, func(p Probe) float64 { return p.LocalCalls.LateMS }))
	// A node's streams are paced, like the connection to the next site. They make
	// smaller packets than streams at full speed, which alone tell machines apart.
	paced := max(1, mean(column(fleet, func(p Probe) float64 { return p.Far.CPUMS * p.Far.Mbit }))/
		max(1, mean(column(fleet, func(p Probe) float64 { return p.Far.Mbit })))/
		mean(column(fleet, func(p Probe) float64 { return p.Streams.CPUMSPerMB() })))

	return func(probes []Probe, typical func([]float64) float64) sim.Hardware {
		of := func(figure func(Probe) float64) float64 { return typical(column(probes, figure)) }
		return sim.Hardware{
			Cores:    of(func(p Probe) float64 { return float64(p.Cores) }),
			Speed:    math.Round(100*of(func(p Probe) float64 { return math.Sqrt(p.HashMB / unitHashMB * p.TouchedFillMB / unitFillMB) })) / 100,
			NodeMbit: math.Round(of(func(p Probe) float64 { return 8 * max(p.Streams.SentMB, p.Streams.ReceivedMB) / p.Streams.Elapsed })),
			PeerMbit: math.Round(of(func(p Probe) float64 { return p.Chain.SentMbit() })),
			IdleWake: fromSeconds(of(func(p Probe) float64 { return (p.LocalCalls.LateMS - timerMS) / 1000 })),
			// The queue was passed there and back.
			StandingQueue: fromSeconds(of(func(p Probe) float64 { return (p.CrowdedCalls.MeanMS - p.Near.RTTMS) / 2000 })),
			TunnelMessage: fromSeconds(of(func(p Probe) float64 {
				const messages = 4 // a call and its answer, out and in
				whenIdle := func(c Calls) float64 {
					return c.All / float64(c.Count) / (1 - wakeShare*c.All/c.Elapsed/float64(p.Cores))
				}
				return (whenIdle(p.SiteCalls) - whenIdle(p.LocalCalls)) / messages
			})),
			TunnelMB: fromSeconds(of(func(p Probe) float64 {
				return (paced*p.Streams.All - p.Streams.Own) / (p.Streams.SentMB + p.Streams.ReceivedMB)
			})),
		}
	}
}

// siteRoundTrips takes the median of what was measured in either direction.
func siteRoundTrips(probes []Probe, inSite time.Duration) ([][]time.Duration, error) {
	measured, sites := map[[2]string][]float64{}, map[string]bool{}
	for _, p := range probes {
		sites[p.Site()] = true
		for other, ms := range p.SiteRTTMS {
			sites[other] = true
			measured[[2]string{p.Site(), other}] = append(measured[[2]string{p.Site(), other}], ms/1000)
		}
	}
	trips := make([][]time.Duration, len(sites))
	for i := range trips {
		trips[i] = slices.Repeat([]time.Duration{inSite}, len(sites))
		for j := range i {
			a, b := scenario.SiteName(i), scenario.SiteName(j)
			both := slices.Concat(measured[[2]string{a, b}], measured[[2]string{b, a}])
			if len(both) == 0 {
				return nil, fmt.Errorf("no probe has the round trip between %s and %s", b, a)
			}
			trips[i][j] = fromSeconds(median(both))
			trips[j][i] = trips[i][j]
		}
	}
	return trips, nil
}

func column(probes []Probe, figure func(Probe) float64) []float64 {
	values := make([]float64, len(probes))
	for i, p := range probes {
		values[i] = figure(p)
	}
	return values
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[(len(values)-1)/2] }

func mean(values []float64) (m float64) {
	for _, value := range values {
		m += value / float64(len(values))
	}
	return m
}

// fromSeconds is never zero, which in a machine's entry would mean the fleet's figure.
func fromSeconds(s float64) time.Duration {
	return max(time.Microsecond, time.Duration(s*1e9).Round(time.Microsecond))
}
