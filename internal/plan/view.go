package plan

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan/heat"
)

// A View is what a planner is told with each call. It must not change any of it.
type View struct {
	Now        time.Duration // from any fixed moment, on a clock that never goes back
	Self, Site string        // the node that the planner runs on
	Fleet      *Fleet
	Functions  []*Function          // those to plan now
	ByName     map[string]*Function // all that are deployed; nil if those are Functions
	Holds      interface {
		// Current returns the function's newest hold, with no instances if it has ended.
		Current(now time.Duration, function string) Hold
	}
}

// Hold returns the function's newest hold.
func (v View) Hold(function string) Hold { return v.Holds.Current(v.Now, function) }

// Function returns nil if none of that name is deployed.
func (v View) Function(name string) *Function {
	if v.ByName != nil {
		return v.ByName[name]
	}
	for _, fn := range v.Functions {
		if fn.Name == name {
			return fn
		}
	}
	return nil
}

// An Observation is what the node sees of itself.
type Observation struct {
	Heat         *heat.Report // nil if it cannot be had
	Functions    []Local      // may leave out idle ones, which then stand as they were last seen
	StandbyBytes int64        // as in Report
	CacheBytes   int64        // as in Report
	Draining     bool         // the node may be about to exit
	Catalog      CatalogVersion
	Reached      int64 // the revision up to which its catalog lacks no change
	Offline      bool  // it has no session with etcd
}

// Distinct returns the names in order, without repeats and without self. A node
// with no one else to ask is left with itself, and its own disk.
func Distinct(names []string, self string) []string {
	var kept []string
	for _, name := range names {
		if name != self && !slices.Contains(kept, name) {
			kept = append(kept, name)
		}
	}
	if len(kept) == 0 {
		return []string{self}
	}
	return kept
}
