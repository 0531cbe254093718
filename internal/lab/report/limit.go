package report

import (
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A limit counts the requests of the scored window that any design would lose.
type limit struct {
	offered    float64
	beyondRoom float64 // more than a function's instances can serve
	atOutages  float64 // sent to a node before a balancer can know that it is down
}

func (l limit) lostPct() float64 { return 100 * score.Ratio(l.beyondRoom+l.atOutages, l.offered) }

// mostInstances is what the quota and the given number of nodes allow a function.
func mostInstances(s *scenario.Scenario, f scenario.Function, nodes int) int {
	return min(f.Quota, nodes*s.Fleet.InstancesPerNode)
}

// busyInstances is how many of a function's the traffic of a moment keeps busy, if no request waits or travels.
func busyInstances(s *scenario.Scenario, function int, at time.Duration) (busy float64) {
	for entry, f := range s.Functions {
		busy += f.Traffic.Rate(at) * float64(s.Runs(entry, function))
	}
	return busy * s.OpenTime(function).Seconds() / float64(s.Functions[function].Lanes())
}

// leastCopyTime is 0 for a function whose image no node had to fetch.
func leastCopyTime(s *scenario.Scenario, o Observations, r *Report, name string) time.Duration {
	switch {
	case len(r.Functions[name].copies()) == 0:
		return 0
	case o.Time.LeastCopyTime > 0:
		return o.Time.LeastCopyTime
	}
	return time.Duration(8e3 * float64(o.Functions[name].WireBytes) / s.Fleet.NodeLinkMbit)
}

func countLimit(s *scenario.Scenario, r *Report, o Observations) (l limit) {
	for at := s.Score.From + Step/2; at < s.Score.To; at += Step {
		served := make([]float64, len(s.Functions)) // the share of each function's requests
		for i, f := range s.Functions {
			nodes := s.Fleet.NodeCount()
			if at < s.Score.From+leastCopyTime(s, o, r, f.Name) {
				nodes = r.Functions[f.Name].StagedImages
			}
			served[i] = 1
			if most, busy := float64(mostInstances(s, f, nodes)), busyInstances(s, i, at); busy > most {
				served[i] = most / busy
			}
		}
		for i, f := range s.Functions {
			share, buyers := served[i], f.Traffic.Rate(at)*Step.Seconds()
			for _, call := range s.CallTree(i) {
				share = min(share, served[call.Function])
			}
			l.offered, l.beyondRoom = l.offered+buyers, l.beyondRoom+buyers*(1-share)
		}
	}
	for _, n := range s.Fleet.Nodes() {
		for _, down := range o.Outages[n.Name] {
			for i, f := range s.Functions {
				if s.Score.Contains(down.From) {
					rate := f.Traffic.Rate(down.From) * s.SiteShares(i)[n.SiteIndex] / float64(s.Fleet.Sites[n.SiteIndex])
					l.atOutages += rate * min(scenario.MaxSilence, down.To-down.From).Seconds()
				}
			}
		}
	}
	return l
}
