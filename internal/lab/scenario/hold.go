package scenario

import (
	"slices"
	"time"
)

// Every test bed pins the starting instances with a hold, and makes scale events
// as holds too. A function has one hold at a time, so the newest replaces the rest.
const (
	// ScaleHold is how long a scale event keeps its total.
	ScaleHold = 10 * time.Second
	// ReleaseAt is when the starting instances are given up to the planners. By
	// then they have seen the load, and have their own reason to keep those it needs.
	ReleaseAt = 250 * time.Millisecond
)

// ScaledAtStart reports whether a scale event replaces the function's starting
// hold so soon that a release at ReleaseAt might cancel the event instead.
func (s *Scenario) ScaledAtStart(function string) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool {
		return e.Do == Scale && e.Function == function && e.At < 3*ReleaseAt
	})
}

// HeldAt is the total that a scale event holds the function at, or 0.
func (s *Scenario) HeldAt(function string, at time.Duration) (total int) {
	for _, e := range s.Events {
		if e.Do == Scale && e.Function == function && e.At <= at && at < e.At+ScaleHold {
			total = e.Instances
		}
	}
	return total
}
