package site

import (
	"slices"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/standby"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A node with a cached copy is chosen like any other, by when it would serve. If its disk is the quicker way it joins
// no group, and so takes nothing from the site's parents.

// cached says that the newest snapshot is in the node's disk cache.
func (n *surveyed) cached() bool { return n.current && n.Disk == standby.Idle }

// onlyCached says that the site has the image in disk caches and nowhere else.
func (s *survey) onlyCached() bool {
	has := func(n *surveyed) bool { return n.complete() || n.receiving() }
	return slices.ContainsFunc(s.members, (*surveyed).cached) && !slices.ContainsFunc(s.members, has)
}

// mayLoad is false under a scale request that names a mode, since that asks for remote forks.
func (s *survey) mayLoad(n *surveyed) bool { return n.cached() && s.hold.Mode == "" }

// loads says that the node takes the image from its own disk, or would.
func (s *survey) loads(n *surveyed) bool { return n.cached() && s.predict(n).FromDisk }

func onlyLoads(all []heat.Prediction) []heat.Prediction {
	return slices.DeleteFunc(slices.Clone(all), func(p heat.Prediction) bool { return !p.FromDisk })
}

// orderLoads gives their orders to the joiners that load, and returns the others.
func (s *survey) orderLoads(joiners []joiner) (others []joiner) {
	for _, j := range joiners {
		if !s.loads(j.surveyed) {
			others = append(others, j)
			continue
		}
		feed := s.policy.Feed(s.feedFrom(s.wholeHolders(j.surveyed), j.surveyed), s.fn.Publishers)
		feed.DiskFirst = true
		mode := s.policy.Mode(plan.ModeFacts{NearParent: true, FreeSlots: true, Serving: j.Serving, Unhurried: s.unhurried(j.surveyed)})
		if mode.Lazy {
			feed.Lazy, feed.Eager = feed.Parents()[:1], mode.Eager
		}
		j.pending = &plan.Fetch{Snapshot: s.fn.Snapshot, Feed: feed}
		s.ordered[j.Name] = &ordered{j.pending, s.Now}
		why := &event.Why{Planner: s.Self, Need: j.need, Candidates: j.ratings, Mode: "its own disk is quicker than any parent"}
		s.logPlacement(j.Name, event.ModeLocal, onlyFrom(j.Name), why)
	}
	return others
}
