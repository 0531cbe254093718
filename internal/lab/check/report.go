package check

import (
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// AddTo enters the verdict in what a report is made from.
func (v Verdict) AddTo(o *report.Observations) {
	o.InvalidBecause = append(o.InvalidBecause, v.Unchecked...)
	o.Promises = report.Promises{
		PublishedTwice: v.Counts[PublishedTwice], OneSnapshot: v.Counts[OneSnapshot],
		OneResponse: v.Counts[OneResponse], ScaleOutEnds: v.Counts[ScaleOutEnds],
		Quota: v.Counts[Quota], LinkSlots: v.Counts[LinkSlots],
	}
	o.AutomaticScaleOuts = report.AutomaticScaleOuts{Count: v.Automatic.Count, Failed: v.Automatic.Failed, LongestS: report.Seconds(v.Automatic.Longest)}
	o.Network.PeakLinks = v.PeakLinks
	for _, violation := range v.Violations {
		o.Violations = append(o.Violations, violation.String())
	}
}

// Outages returns the kills and pauses, with times that count from zero.
func (v Verdict) Outages(zero time.Time) report.Outages {
	outages := report.Outages{}
	for _, f := range v.Faults {
		down := scenario.Window{From: f.Began.Sub(zero), To: report.Forever}
		if !f.Ended.IsZero() {
			down.To = f.Ended.Sub(zero)
		}
		for _, node := range f.Nodes {
			if f.Kind == Kill || f.Kind == Pause {
				outages[node] = append(outages[node], down)
			}
		}
	}
	return outages
}

// OverTime has a sample for every change. It counts a process from
// when the checker first saw it to when it last did.
func (c Census) OverTime(zero time.Time) []report.InstanceSample {
	change := map[time.Duration]int{}
	for _, s := range c.steps() {
		change[s.at.Sub(zero)] += s.change
	}
	var samples []report.InstanceSample
	count := 0
	for _, at := range slices.Sorted(maps.Keys(change)) {
		count += change[at]
		samples = append(samples, report.InstanceSample{At: at, Count: count})
	}
	return samples
}
