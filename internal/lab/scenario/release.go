package scenario

import (
	"math"
	"slices"
)

// A Release is a publish event, and the data that it brings.
type Release struct {
	Event
	Index   int // in the scenario's Events
	Version int // of the function's data; its first deploy has 1
	Turn    int // among all functions' warmed releases, from 1; 0 if it is not warmed
}

// Releases lists a function's, in order of time.
func (s *Scenario) Releases(function string) (releases []Release) {
	warmed := 0
	for i, e := range s.Events {
		r := Release{Event: e, Index: i, Version: len(releases) + 2}
		if e.Warmed {
			warmed++
			r.Turn = warmed
		}
		if e.Do == Publish && e.Function == function {
			releases = append(releases, r)
		}
	}
	return releases
}

// Changes gives the records in a million that get new data, for each of a function's data
// versions that leaves some as they were.
func (s *Scenario) Changes(function string) map[uint64]uint64 {
	changes := map[uint64]uint64{}
	for _, r := range s.Releases(function) {
		if r.Changed != nil && *r.Changed < 1 {
			changes[uint64(r.Version)] = uint64(math.Round(*r.Changed * 1e6))
		}
	}
	return changes
}

// WarmsAhead reports whether any release is warmed.
func (s *Scenario) WarmsAhead() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Warmed })
}
