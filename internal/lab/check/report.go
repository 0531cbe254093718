package check

import "github.com/forktree/forktree/internal/lab/report"

// AddTo enters the promises and their violations in what a report is made from.
func (v Verdict) AddTo(o *report.Observations) {
	o.InvalidBecause = append(o.InvalidBecause, v.Unchecked...)
	o.Promises = report.Promises{
		PublishedTwice: v.Counts[PublishedTwice], OneSnapshot: v.Counts[OneSnapshot],
		OneResponse: v.Counts[OneResponse], ScaleOutEnds: v.Counts[ScaleOutEnds],
		Quota: v.Counts[Quota], LinkSlots: v.Counts[LinkSlots],
	}
	for _, violation := range v.Violations {
		o.Violations = append(o.Violations, violation.String())
	}
}
